#include "launch/system/files.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <array>
#include <filesystem>

#include "base/format.hpp"
#include "launch/system/user_error.hpp"

namespace tidelock::launch {
namespace {

const rlimit kOriginalLimit = [] {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit;
}();

}  // namespace

Pipe make_pipe() {
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC), "pipe");
  return {Fd(ends[0]), Fd(ends[1])};
}

std::size_t unread_bytes(const Fd& pipe) {
  int unread = 0;
  return ioctl(pipe.get(), FIONREAD, &unread) == 0 ? unread : 0;
}

void set_nonblocking(int fd) {
  checked(fcntl(fd, F_SETFL, fcntl(fd, F_GETFL) | O_NONBLOCK), "fcntl");
}

std::string read_to_end(int fd) {
  constexpr std::size_t kMostBytes = 64 << 20;  // in case somebody names /dev/urandom
  std::string text;
  std::array<char, 65536> buffer;
  while (const auto count = checked(read(fd, buffer.data(), buffer.size()), "read")) {
    text.append(buffer.data(), count);
    if (text.size() > kMostBytes) throw std::system_error(EFBIG, std::generic_category(), "read");
  }
  return text;
}

std::string read_file(const std::string& path, std::string_view what) {
  try {
    return read_to_end(Fd(checked(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open")).get());
  } catch (const std::system_error& error) {
    throw UserError(formatted("cannot read the {} {}: {}", what, path, error.code().message()));
  }
}

int write_all(int fd, std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = write(fd, text.data(), text.size());
    if (count >= 0) {
      text.remove_prefix(count);
    } else if (errno == EAGAIN) {  // whoever shares the descriptor made it non-blocking
      pollfd writable{.fd = fd, .events = POLLOUT};
      poll(&writable, 1, -1);
    } else if (errno != EINTR) {
      return errno;
    }
  }
  return 0;
}

Fd file_holding(std::string_view text) {
  Fd file(checked(memfd_create("tidelock", MFD_CLOEXEC), "memfd_create"));
  if (const int error = write_all(file.get(), text)) {
    throw std::system_error(error, std::generic_category(), "write");
  }
  lseek(file.get(), 0, SEEK_SET);
  return file;
}

Fd open_null() { return Fd(checked(open("/dev/null", O_RDWR | O_CLOEXEC), "/dev/null")); }

void fill_standard_descriptors() {
  for (int fd = 0; fd <= STDERR_FILENO; ++fd) {
    if (fcntl(fd, F_GETFD) < 0) checked(open("/dev/null", O_RDWR), "/dev/null");
  }
}

void occupy_descriptors_below(int floor) {
  for (Fd null = open_null(); null.get() < floor; null = open_null()) null.release();
}

std::vector<int> open_descriptors() {
  std::vector<int> open;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    open.push_back(std::stoi(entry.path().filename()));
  }
  return open;
}

void require_descriptors(std::size_t count, std::string_view purpose) {
  constexpr std::size_t kOddsAndEnds = 24;
  const std::size_t needed = open_descriptors().size() + count + kOddsAndEnds;
  if (needed <= kOriginalLimit.rlim_max) return;
  throw UserError(formatted("{} need up to {} open files, but the limit is {}; raise ulimit -Hn",
                            purpose, needed, kOriginalLimit.rlim_max),
                  1);
}

void raise_descriptor_limit() {
  const rlimit raised{kOriginalLimit.rlim_max, kOriginalLimit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &raised);
}

void restore_descriptor_limit() { setrlimit(RLIMIT_NOFILE, &kOriginalLimit); }

}  // namespace tidelock::launch
