// Preloaded, it answers as a kernel without CONFIG_PROC_CHILDREN and PIDFD_GET_INFO does.
#include <errno.h>
#include <linux/fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open(const char* path, int flags, int mode) {
  if (strncmp(path, "/proc/", 6) == 0 && strstr(path, "/children")) return errno = ENOENT, -1;
  return (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int open64(const char* path, int flags, int mode) { return open(path, flags, mode); }

int ioctl(int fd, unsigned long request, void* argument) {
  enum { kPidfdGetInfo = 0xFF0B };
  if ((request & 0xFFFF) == kPidfdGetInfo) return errno = ENOTTY, -1;
  return (int)syscall(SYS_ioctl, fd, request, argument);
}
