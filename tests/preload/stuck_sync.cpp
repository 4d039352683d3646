// Preloaded, it makes fsync hang while the file $STUCK_WHILE exists. It adds a byte to say so.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" [[gnu::visibility("default")]] int fsync(int file) {
  const char* gate = std::getenv("STUCK_WHILE");  // NOLINT(concurrency-mt-unsafe)
  if (const int mark = gate == nullptr ? -1 : open(gate, O_WRONLY | O_CLOEXEC); mark >= 0) {
    if (write(mark, "x", 1) != 1) std::abort();
    close(mark);
    while (access(gate, F_OK) == 0) usleep(1000);
  }
  return static_cast<int>(syscall(SYS_fsync, file));
}
