// Preloaded into an engine, it holds up the write of a long put for a second, as a busy core might.
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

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
  if (is_long) close(creat("writing", 0600)), sleep(1);
  const ssize_t moved = syscall(SYS_process_vm_writev, pid, local, locals, remote, remotes, flags);
  if (is_long) close(creat("written", 0600));
  return moved;
}
