#include "launch/plan/key.hpp"

#include <sodium.h>
#include <sys/stat.h>

#include "base/format.hpp"
#include "launch/link/json.hpp"
#include "launch/system/files.hpp"
#include "launch/system/user_error.hpp"

namespace tidelock::launch {
namespace {

using SealedKey = std::array<unsigned char, sizeof(Key) + crypto_box_SEALBYTES>;

// A pipe without a name has the mode 0600.
void require_private(const std::string& path) {
  struct stat about {};
  if (stat(path.c_str(), &about) != 0) return;
  const bool holds_key = S_ISREG(about.st_mode) || S_ISFIFO(about.st_mode);
  if (!holds_key || (about.st_mode & (S_IRWXG | S_IRWXO)) == 0) return;
  throw UserError(
      formatted("other users have access to the key file {0}, and could control the job with it; "
                "make a new one with: rm {0}; (umask 077; head -c 32 /dev/urandom > {0})",
                path));
}

}  // namespace

Key random_key() {
  Key key;
  randombytes_buf(key.data(), key.size());
  return key;
}

Key read_key_file(const std::string& path) {
  require_private(path);
  std::string secret = read_file(path, "key file");
  secret.erase(secret.find_last_not_of(" \t\r\n") + 1);
  if (secret.empty()) {
    throw UserError(formatted(
        "the key file {0} is empty; make one with: (umask 077; head -c 32 /dev/urandom > {0})",
        path));
  }
  Key key;
  crypto_generichash(key.data(), key.size(), reinterpret_cast<const unsigned char*>(secret.data()),
                     secret.size(), nullptr, 0);
  return key;
}

KeyBox::KeyBox() { crypto_box_keypair(public_.data(), secret_.data()); }

std::string KeyBox::seal(const Key& key, const Key& public_key) {
  SealedKey sealed{};
  if (crypto_box_seal(sealed.data(), key.data(), key.size(), public_key.data()) != 0)
    throw UserError("cannot seal the job's key for a node", 1);
  return to_text(sealed);
}

Key KeyBox::open(const std::string& sealed) const {
  const SealedKey bytes = Json::parse(sealed);
  Key key{};
  if (crypto_box_seal_open(key.data(), bytes.data(), bytes.size(), public_.data(),
                           secret_.data()) != 0)
    throw UserError("the job's key arrived damaged", 1);
  return key;
}

}  // namespace tidelock::launch
