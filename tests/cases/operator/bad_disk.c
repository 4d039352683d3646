// Preloaded. While the file $BAD_DISK exists and holds "PERCENT ERRNO CALLS", those calls fail that
// often for paths that contain $BAD_PATH. CALLS are letters: s fsync, w write, c create, r rename,
// u unlink, o open to read, p pread, m mkdir. ERRNO 0 only makes them slow, and -1 makes them hang
// until the file is gone.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(char call, int fd, const char* name) {
  char text[64] = "", calls[32] = "", link[40], path[1200] = "";
  const char *flag = getenv("BAD_DISK"), *part = getenv("BAD_PATH");
  int percent, error,
      kept = errno,
      file = flag && part ? syscall(SYS_openat, AT_FDCWD, flag, O_RDONLY | O_CLOEXEC) : -1;
  errno = kept;
  if (file < 0) return 0;
  syscall(SYS_read, file, text, 63), syscall(SYS_close, file);
  if (sscanf(text, "%d %d %31s", &percent, &error, calls) != 3 || !strchr(calls, call)) return 0;
  sprintf(link, "/proc/self/fd/%d", fd);
  if (fd >= 0 && readlink(link, path, 600) < 0) path[0] = 0;
  strcat(path, "/"), strncat(path, name, 500);
  unsigned luck;
  getrandom(&luck, sizeof luck, 0);
  errno = kept;
  if (!strstr(path, part) || luck % 100 >= percent) return 0;
  if (error < 0) {
    while (access(flag, F_OK) == 0) usleep(20000);
    return 0;
  }
  if (error == 0) return usleep(luck / 100 % 1500000), 0;  // only slow
  return errno = error, 1;
}
#define REAL(f) ((__typeof__(&(f)))dlsym(RTLD_NEXT, #f))
int fsync(int fd) { return fails('s', fd, "") ? -1 : REAL(fsync)(fd); }
ssize_t write(int fd, const void* b, size_t n) {
  return fails('w', fd, "") ? -1 : syscall(SYS_write, fd, b, n);
}
ssize_t pread(int fd, void* b, size_t n, off_t at) {
  return fails('p', fd, "") ? -1 : syscall(SYS_pread64, fd, b, n, at);
}
int renameat(int a, const char* b, int c, const char* d) {
  return fails('r', c, d) ? -1 : REAL(renameat)(a, b, c, d);
}
int rename(const char* b, const char* d) { return fails('r', -1, d) ? -1 : REAL(rename)(b, d); }
int unlinkat(int a, const char* b, int c) {
  return fails('u', a, b) ? -1 : REAL(unlinkat)(a, b, c);
}
int openat(int at, const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  return fails(flags & O_CREAT ? 'c' : 'o', at, name) ? -1
                                                      : syscall(SYS_openat, at, name, flags, mode);
}
