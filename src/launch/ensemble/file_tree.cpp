#include "launch/ensemble/file_tree.hpp"

#include <fcntl.h>

#include <array>
#include <filesystem>

#include "launch/system/files.hpp"
#include "protocol/disk/files.hpp"

namespace tidelock::launch {

namespace fs = std::filesystem;

void RealFileTree::insist(const std::string& name, int error) const {
  if (error != 0) throw protocol::disk::FileError(path_of(name), error);
}

std::optional<std::string> RealFileTree::read(const std::string& name) {
  const Fd file(open(path_of(name).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  if (!file) insist(name, errno);
  std::string text;
  std::array<char, 1 << 16> piece{};
  for (;;) {
    const ssize_t count = ::read(file.get(), piece.data(), piece.size());
    if (count == 0) return text;
    if (count > 0) text.append(piece.data(), count);
    if (count < 0 && errno != EINTR) insist(name, errno);
  }
}

std::optional<std::string> RealFileTree::read_link(const std::string& name) {
  std::error_code error;
  const fs::path target = fs::read_symlink(path_of(name), error);
  if (error.value() == ENOENT || error.value() == EINVAL) return std::nullopt;
  insist(name, error.value());
  return target;
}

Strings RealFileTree::list(const std::string& folder) {
  Strings names;
  std::error_code error;
  for (fs::directory_iterator each(path_of(folder), error), end; each != end; each.increment(error))
    names.push_back(each->path().filename());
  if (error.value() != ENOENT) insist(folder, error.value());
  return names;
}

void RealFileTree::append(const std::string& name, std::string_view text) {
  Fd file(open(path_of(name).c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
  insist(name, file ? write_all(file.get(), text) : errno);
  if (close(file.release()) != 0) insist(name, errno);  // where NFS tells of a full disk
}

void RealFileTree::make_folder(const std::string& name) {
  std::error_code error;
  fs::create_directory(path_of(name), error);
  insist(name, error.value());
}

void RealFileTree::make_link(const std::string& name, const std::string& target) {
  if (symlink(target.c_str(), path_of(name).c_str()) != 0) insist(name, errno);
}

void RealFileTree::rename(const std::string& from, const std::string& to) {
  std::error_code error;
  fs::rename(path_of(from), path_of(to), error);
  insist(to, error.value());
}

void RealFileTree::remove(const std::string& name) {
  constexpr int kTries = 100;  // another machine may be adding and removing files just now
  std::error_code error;
  for (int tries = 0; tries < kTries; ++tries) {
    fs::remove_all(path_of(name), error);
    if (error.value() != ENOTEMPTY && error.value() != ENOENT) break;
  }
  insist(name, error.value());
}

void RealFileTree::sync(const std::string& name) {
  const Fd file(open(path_of(name).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  // A model may leave files that nobody can read, and processes that still remove some.
  if (!file && (errno == EACCES || errno == ENOENT)) return;
  if (!file || fsync(file.get()) != 0) insist(name, errno);
}

void RealFileTree::sync_all(const std::string& folder) {
  std::error_code error;
  const std::size_t prefix = root_.size() + 1;
  for (fs::recursive_directory_iterator
           each(path_of(folder), fs::directory_options::skip_permission_denied, error),
       end;
       each != end; each.increment(error)) {
    std::error_code gone;
    const fs::file_status kind = each->symlink_status(gone);
    if (is_regular_file(kind) || is_directory(kind)) sync(each->path().string().substr(prefix));
  }
  if (error.value() != ENOENT) insist(folder, error.value());
  sync(folder);
}

std::string RealFileTree::path_of(const std::string& name) const {
  return name.empty() ? root_ : root_ + "/" + name;
}

}  // namespace tidelock::launch
