// Writes the files of --output.
#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <random>
#include <string>

namespace ensemble {

// By name. False, with a message, if it cannot. A rank that was expelled may still be writing the
// same files, so each is written under a name of its own and then renamed.
inline bool write_files(const std::filesystem::path& folder,
                        const std::map<std::string, std::string>& texts) {
  try {
    std::filesystem::create_directories(folder);
    for (const auto& [name, text] : texts) {
      const auto draft = folder / fmt::format(".{}.{:x}", name, std::random_device()());
      std::ofstream file(draft);
      file.exceptions(std::ios::failbit | std::ios::badbit);
      file << text << std::flush;
      std::filesystem::rename(draft, folder / name);
    }
    return true;
  } catch (const std::exception& error) {
    fmt::print(stderr, "cannot write to {}: {}\n", folder.string(), error.what());
    return false;
  }
}

}  // namespace ensemble
