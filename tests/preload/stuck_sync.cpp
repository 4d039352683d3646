// Preloaded, it makes fsync hang while the file $STUCK_WHILE exists. It adds a byte to say so.
// Likewise mkdirat hangs, after making its folder, while $STUCK_AFTER_MKDIR_WHILE exists.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

namespace {

void wait_at(const char* variable) {
  const char* gate = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe)
  if (const int mark = gate == nullptr ? -1 : open(gate, O_WRONLY | O_CLOEXEC); mark >= 0) {
    if (write(mark, "x", 1) != 1) std::abort();
    close(mark);
    while (access(gate, F_OK) == 0) usleep(1000);
  }
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" [[gnu::visibility("default")]] int fsync(int file) {
  wait_at("STUCK_WHILE");
  return static_cast<int>(syscall(SYS_fsync, file));
}

extern "C" [[gnu::visibility("default")]] int mkdirat(int parent, const char* name, mode_t mode) {
  const auto result = static_cast<int>(syscall(SYS_mkdirat, parent, name, mode));
  if (result == 0) wait_at("STUCK_AFTER_MKDIR_WHILE");
  return result;
}
