#include "launch/plan/key.hpp"

#include <sodium.h>

#include "base/format.hpp"
#include "launch/system/files.hpp"
#include "launch/system/user_error.hpp"

namespace tidelock::launch {

Key random_key() {
  Key key;
  randombytes_buf(key.data(), key.size());
  return key;
}

Key read_key_file(const std::string& path) {
  std::string secret = read_file(path, "key file");
  secret.erase(secret.find_last_not_of(" \t\r\n") + 1);
  if (secret.empty()) {
    throw UserError(
        formatted("the key file {0} is empty; make one with: head -c 32 /dev/urandom > {0}", path));
  }
  Key key;
  crypto_generichash(key.data(), key.size(), reinterpret_cast<const unsigned char*>(secret.data()),
                     secret.size(), nullptr, 0);
  return key;
}

}  // namespace tidelock::launch
