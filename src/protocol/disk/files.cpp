#include "protocol/disk/files.hpp"

#include <cerrno>
#include <system_error>

namespace tidelock::protocol::disk {
namespace {

std::string describe(int code) {
  if (code == FileError::kDamaged) return " is damaged";
  if (code == FileError::kLaterVersion) return " was written by a later release of Tidelock";
  if (code == FileError::kTakenOver) return " has been taken over by another job";
  if (code == FileError::kUnmatched) return " or its other copy is from another folder";
  if (code == FileError::kReplaced) return " has been replaced by another folder";
  return ": " + std::generic_category().message(code);
}

}  // namespace

FileError::FileError(const std::string& path, int code)
    : std::runtime_error(path + describe(code)), code_(code) {}

bool FileError::is_loss() const {
  return code_ == ENOENT || code_ == kDamaged || code_ == kUnmatched;
}

std::vector<std::byte> read_whole(Files& files, const std::string& name) {
  constexpr std::uint64_t kLargest = std::uint64_t{1} << 31;  // a catalog of 38 million segments
  const auto file = files.open(name);
  const std::uint64_t size = file->size();
  if (size > kLargest) throw FileError(files.path_of(name), FileError::kDamaged);
  std::vector<std::byte> bytes(size);
  file->read(0, bytes);
  return bytes;
}

}  // namespace tidelock::protocol::disk
