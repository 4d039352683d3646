#include "mpi/file/lock_marks.hpp"

#include <linux/limits.h>
#include <sys/xattr.h>

#include <cstring>

#include "base/clock.hpp"
#include "base/job.hpp"
#include "mpi/file/storage.hpp"

namespace tidelock::mpi::file {
namespace {

constexpr std::string_view kPrefix = "user.tidelock.lock-";

std::string name_for(const std::string& folder) {
  return formatted("{}{:x}", kPrefix, std::hash<std::string>()(folder));
}

// A mark's value is this, the time, and then the folder.
std::string job_label() {
  const char* job = std::getenv(kJobVariable);
  return formatted("{} ", job != nullptr ? job : "");
}

// Empty if there is nothing to read, or if this process could not have written it either.
template <class Call>
std::string read_with(const std::string& path, Call call) {
  std::string text(XATTR_SIZE_MAX, '\0');
  const ssize_t size = call(text.data(), text.size());
  if (size < 0 && errno != ENODATA && errno != ENOTSUP && errno != EACCES) {
    throw_errno("read the attributes of", path);
  }
  text.resize(std::max<ssize_t>(size, 0));
  return text;
}

}  // namespace

bool set_lock_mark(int fd, const std::string& folder) {
  const std::string value = formatted("{}{}\n{}", job_label(), read_clock().count(), folder);
  return fsetxattr(fd, name_for(folder).c_str(), value.data(), value.size(), 0) == 0;
}

void remove_lock_mark(int fd, const std::string& folder) {
  fremovexattr(fd, name_for(folder).c_str());
}

std::vector<LockMark> lock_marks(int fd, const std::string& path) {
  const ssize_t listed = flistxattr(fd, nullptr, 0);
  if (listed == 0 || (listed < 0 && errno == ENOTSUP)) return {};
  const std::string names =
      read_with(path, [&](char* into, std::size_t room) { return flistxattr(fd, into, room); });
  std::vector<LockMark> marks;
  for (std::size_t at = 0; at < names.size(); at += std::strlen(&names[at]) + 1) {
    if (!std::string_view(&names[at]).starts_with(kPrefix)) continue;
    const std::string value = read_with(
        path, [&](char* into, std::size_t room) { return fgetxattr(fd, &names[at], into, room); });
    const std::size_t line = value.find('\n');
    if (value.starts_with(job_label()) && line != std::string::npos) {
      marks.push_back({value.substr(line + 1), value.substr(0, line)});
    }
  }
  return marks;
}

}  // namespace tidelock::mpi::file
