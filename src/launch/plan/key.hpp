// Where a job's key comes from.
#pragma once

#include <string>

#include "base/job.hpp"

namespace tidelock::launch {

Key random_key();
// Hashes the file's contents, less any trailing white space. Throws UserError.
Key read_key_file(const std::string& path);
// Throws UserError if other users have access to the key file, and so to a job that used it.
void require_private(const std::string& path);

}  // namespace tidelock::launch
