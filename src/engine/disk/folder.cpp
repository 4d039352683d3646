#include "engine/disk/folder.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <ctime>
#include <random>

namespace tidelock::engine {
namespace {

using protocol::disk::FileError;
using protocol::disk::Files;

// Returns what the system call does, or throws.
template <class Call>
auto insist(const std::string& path, Call call) {
  for (;;) {
    if (const auto result = call(); result >= 0) return result;
    if (errno != EINTR) throw FileError(path, errno);
  }
}

struct stat status_of(const Fd& file, const std::string& path) {
  struct stat about {};
  insist(path, [&] { return fstat(file.get(), &about); });
  return about;
}

class FileOutput final : public Files::Output {
 public:
  FileOutput(Fd file, std::string path) : file_(std::move(file)), path_(std::move(path)) {}

  void append(Bytes bytes) override {
    constexpr off_t kWriteBackEvery = 8 << 20;
    while (!bytes.empty()) {
      const ssize_t count =
          insist(path_, [&] { return write(file_.get(), bytes.data(), bytes.size()); });
      bytes = bytes.subspan(count);
      written_ += count;
    }
    if (written_ - written_back_ < kWriteBackEvery) return;
    // Only a hint. The disk then works while the rest is copied, and sync() reports its errors.
    sync_file_range(file_.get(), written_back_, written_ - written_back_, SYNC_FILE_RANGE_WRITE);
    written_back_ = written_;
  }

  void sync() override {
    insist(path_, [&] { return fsync(file_.get()); });
  }

 private:
  Fd file_;
  std::string path_;
  off_t written_ = 0;
  off_t written_back_ = 0;
};

class FileInput final : public Files::Input {
 public:
  FileInput(Fd file, std::string path) : file_(std::move(file)), path_(std::move(path)) {}

  std::uint64_t size() override { return status_of(file_, path_).st_size; }

  void read(std::uint64_t offset, MutableBytes bytes) override {
    while (!bytes.empty()) {
      const ssize_t count = insist(path_, [&] {
        return pread(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      });
      if (count == 0) throw FileError(path_, FileError::kDamaged);
      bytes = bytes.subspan(count);
      offset += count;
    }
  }

 private:
  Fd file_;
  std::string path_;
};

}  // namespace

Folder::Folder(std::string path)
    : path_(std::move(path)), folder_(insist(path_, [&] {
        return ::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
      })) {}

Fd Folder::open_descriptor(const std::string& name, int flags) const {
  return Fd(insist(path_of(name),
                   [&] { return openat(folder_.get(), name.c_str(), flags | O_CLOEXEC, 0666); }));
}

std::uint64_t Folder::inode() const { return status_of(folder_, path_).st_ino; }

std::unique_ptr<Files::Output> Folder::create(const std::string& name) {
  return std::make_unique<FileOutput>(open_descriptor(name, O_WRONLY | O_CREAT | O_EXCL),
                                      path_of(name));
}

void Folder::make_folder(const std::string& name) {
  insist(path_of(name), [&] { return mkdirat(folder_.get(), name.c_str(), 0777); });
}

std::unique_ptr<Files::Input> Folder::open(const std::string& name) {
  return std::make_unique<FileInput>(open_descriptor(name, O_RDONLY), path_of(name));
}

std::vector<std::string> Folder::list() {
  Fd own = open_descriptor(".", O_RDONLY | O_DIRECTORY);  // with a position of its own
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(own.get()), closedir);
  if (!stream) throw FileError(path_, errno);
  own.release();
  std::vector<std::string> names;
  for (;;) {
    errno = 0;
    const dirent* entry = readdir(stream.get());  // NOLINT(concurrency-mt-unsafe)
    if (entry == nullptr && errno != 0) throw FileError(path_, errno);
    if (entry == nullptr) return names;
    if (entry->d_name[0] != '.') names.emplace_back(entry->d_name);
  }
}

void Folder::rename(const std::string& from, const std::string& to) {
  insist(path_of(to),
         [&] { return renameat(folder_.get(), from.c_str(), folder_.get(), to.c_str()); });
}

void Folder::remove(const std::string& name) {
  insist(path_of(name), [&] {
    int result = unlinkat(folder_.get(), name.c_str(), 0);
    if (result < 0 && errno == EISDIR) result = unlinkat(folder_.get(), name.c_str(), AT_REMOVEDIR);
    return result < 0 && errno == ENOENT ? 0 : result;
  });
}

// EINVAL is no failure to write: that file system has no such call, and keeps names by itself.
void Folder::sync_names() {
  insist(path_, [&] { return fsync(folder_.get()) == 0 || errno == EINVAL ? 0 : -1; });
}

// A device's number may change if it is mounted again. Another device could give a copy one of
// these two numbers, but hardly both.
void Folder::require_in_place(const std::string& name) {
  const auto numbers_in = [&](const Folder& each) {
    return std::pair(each.inode(),
                     status_of(each.open_descriptor(name, O_RDONLY), path_of(name)).st_ino);
  };
  const auto own = numbers_in(*this);
  if (access(path_.c_str(), F_OK) != 0) return;  // a folder on the way may have been renamed
  if (own != numbers_in(Folder(path_))) throw FileError(path_, FileError::kReplaced);
}

std::uint64_t Folder::random_number() {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>()(source);
}

std::string Folder::path_of(const std::string& name) const {
  return name.empty() ? path_ : path_ + "/" + name;
}

std::int64_t Folder::seconds_since_1970() const { return std::time(nullptr); }

}  // namespace tidelock::engine
