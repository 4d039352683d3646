// Preloaded into an engine, it holds up the write of a long put, as a busy core might. That lasts
// until the file "stored" exists, or for HOLD_MS.
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { kRunning, kStopping, kHeld };
static atomic_int state;
static struct timespec held_at;

// The engine's clock stands still meanwhile. Its next tick would wait for the write, and so keep
// it from serving any other rank.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = (int)syscall(SYS_clock_gettime, clock, now);
  while (state == kStopping) sched_yield();  // so that no thread sees the clock go back
  if (clock == CLOCK_BOOTTIME && state == kHeld) *now = held_at;
  return result;
}

static void hold(void) {
  state = kStopping;
  syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &held_at);
  state = kHeld;
  close(creat("writing", 0600));
  const char* limit = getenv("HOLD_MS");
  for (long left = limit ? strtol(limit, NULL, 10) : 0; left > 0 && access("stored", F_OK); --left)
    usleep(1000);
  state = kRunning;
}

// With fewer cores than ranks, one thread of the engine would serve them all. These do not exist.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int sched_getaffinity(pid_t pid, size_t bytes, cpu_set_t* cores) {
  CPU_ZERO_S(bytes, cores);
  if (syscall(SYS_sched_getaffinity, pid, bytes, cores) < 0) return -1;
  for (size_t i = 1; i <= 4; ++i) CPU_SET_S(8 * bytes - i, bytes, cores);
  return 0;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
ssize_t process_vm_writev(pid_t pid, const struct iovec* local, unsigned long locals,
                          const struct iovec* remote, unsigned long remotes, unsigned long flags) {
  const int is_long = remotes > 0 && remote[remotes - 1].iov_len == 1024;
  if (is_long) hold();
  const ssize_t moved = syscall(SYS_process_vm_writev, pid, local, locals, remote, remotes, flags);
  if (is_long) close(creat("written", 0600));
  return moved;
}
