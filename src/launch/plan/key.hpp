// Where a job's key comes from.
#pragma once

#include <string>

#include "base/job.hpp"

namespace tidelock::launch {

Key random_key();
// Hashes the file's contents, less any trailing white space. Throws UserError, also if other users
// have access to the file, and so to a job that used it.
Key read_key_file(const std::string& path);

// Receives a key over a channel that others can read.
class KeyBox {
 public:
  KeyBox();

  const Key& public_key() const { return public_; }
  static std::string seal(const Key& key, const Key& public_key);
  Key open(const std::string& sealed) const;  // throws UserError

 private:
  Key public_{};
  Key secret_{};
};

}  // namespace tidelock::launch
