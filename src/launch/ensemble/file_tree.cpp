#include "launch/ensemble/file_tree.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>

#include "engine/disk/folder.hpp"
#include "launch/system/files.hpp"

namespace tidelock::launch {

namespace fs = std::filesystem;
using protocol::disk::FileError;

void RealFileTree::insist(const std::string& name, int error) const {
  if (error != 0) throw FileError(path_of(name), error);
}

Fd RealFileTree::open(const std::string& name, int flags) const {
  return engine::Folder(root_).open_descriptor(name, flags);
}

std::optional<std::string> RealFileTree::read(const std::string& name) {
  const Fd file(::open(path_of(name).c_str(), O_RDONLY | O_CLOEXEC));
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

// What cannot be read may hold anything.
bool RealFileTree::holds_data(const std::string& name) {
  const auto is_data = [](const fs::path& path) {
    std::error_code unknown;
    const fs::file_status kind = fs::symlink_status(path, unknown);
    return is_regular_file(kind) ? fs::file_size(path, unknown) != 0 : !is_directory(kind);
  };
  if (is_data(path_of(name))) return true;
  std::error_code error;
  for (fs::recursive_directory_iterator each(path_of(name), error), end; each != end;
       each.increment(error)) {
    if (is_data(*each)) return true;
  }
  return error && error.value() != ENOTDIR;
}

void RealFileTree::append(const std::string& name, std::string_view text) {
  Fd file = open(name, O_WRONLY | O_CREAT | O_APPEND);
  insist(name, write_all(file.get(), text));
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
  // The device's number may change if the folder is mounted again.
  if (struct stat was{}, is{}; present_ && fstat(present_.get(), &was) == 0 &&
                               stat(root_.c_str(), &is) == 0 && was.st_ino != is.st_ino)
    insist("", FileError::kTakenOver);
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

void RealFileTree::sync(const std::string& name) try {
  std::error_code unknown;
  if (fs::is_directory(path_of(name), unknown)) {
    engine::Folder(path_of(name)).sync_names();
  } else if (const Fd file = open(name, O_RDONLY | O_NONBLOCK); fsync(file.get()) != 0) {
    insist(name, errno);
  }
  ++syncs_done_;
} catch (const FileError& error) {
  excuse(name, error);
}

// Whatever has been removed meanwhile, on this host or another, needs no syncing.
void RealFileTree::excuse(const std::string& name, const FileError& error) const {
  std::error_code unknown;
  if (error.code() == EACCES) {  // a model may leave what nobody can open
    if (const Fd root = open(".", O_RDONLY); syncfs(root.get()) != 0) insist(name, errno);
  } else if (error.code() != ENOENT &&
             (error.code() != ESTALE || fs::exists(path_of(name), unknown))) {
    throw error;
  }
}

void RealFileTree::sync_all(const std::string& folder) {
  for (Strings left{folder}; !left.empty();) {
    const std::string name = std::move(left.back());
    left.pop_back();
    try {
      std::error_code error;
      const fs::file_status kind = fs::symlink_status(path_of(name), error);
      insist(name, error.value());
      if (is_regular_file(kind) || is_directory(kind)) sync(name);
      if (!is_directory(kind)) continue;
      for (const std::string& each : list(name)) left.push_back(fs::path(name) / each);
    } catch (const FileError& error) {
      excuse(name, error);
    }
  }
}

std::string RealFileTree::path_of(const std::string& name) const {
  return name.empty() ? root_ : root_ + "/" + name;
}

}  // namespace tidelock::launch
