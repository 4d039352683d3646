// A preloaded stand-in for what file systems are documented to do. $FAULT chooses:
//   write_back  the first fsync of a file "result" gives EIO, and its pages are dropped. Later ones
//               succeed, as on Linux.
//   vanish      a subfolder "scratch..." of an attempt is removed just before it is opened, as by a
//               rank on another host.
//   held        the first fsync of a file "result" waits until $STRUCK is removed.
//   no_dir_sync fsync of a folder gives EINVAL.
//   old_absence a name "saves" that stat() once missed stays missing for 30 s, as on NFS
//   (acdirmin),
//               unless its parent is opened or the name is made here.
// Each file that is flushed is named in $FLUSHED.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&(name)))dlsym(RTLD_NEXT, #name))

static time_t missed_at;

static int is(const char* fault) { return getenv("FAULT") && !strcmp(getenv("FAULT"), fault); }
static const char* last_part(const char* path) {
  return strrchr(path, '/') ? strrchr(path, '/') + 1 : path;
}
static int is_first(void) { return REAL(mkdir)(getenv("STRUCK"), 0777) == 0; }

int fsync(int fd) {
  char link[64], path[4096] = "";
  struct stat about;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || fstat(fd, &about)) return REAL(fsync)(fd);
  if (is("no_dir_sync") && S_ISDIR(about.st_mode)) return errno = EINVAL, -1;
  if (is("write_back") && !strcmp(last_part(path), "result") && is_first()) {
    if (truncate(path, 0) || truncate(path, about.st_size)) abort();
    return errno = EIO, -1;
  }
  if (is("held") && !strcmp(last_part(path), "result") && is_first()) {
    while (access(getenv("STRUCK"), F_OK) == 0) usleep(10000);
  }
  FILE* log = getenv("FLUSHED") ? fopen(getenv("FLUSHED"), "ae") : NULL;
  if (log) fprintf(log, "%s\n", path), fclose(log);
  return REAL(fsync)(fd);
}

int openat(int folder, const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  if (is("vanish") && (flags & O_DIRECTORY) && !strncmp(last_part(path), "scratch", 7) &&
      is_first())
    unlinkat(folder, path, AT_REMOVEDIR);
  if (flags & O_DIRECTORY) missed_at = 0;
  return REAL(openat)(folder, path, flags, va_arg(rest, int));
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  return openat(AT_FDCWD, path, flags, va_arg(rest, int));
}

int mkdir(const char* path, mode_t mode) {
  if (!strcmp(last_part(path), "saves")) missed_at = 0;
  return REAL(mkdir)(path, mode);
}

int stat(const char* path, struct stat* about) {
  if (!is("old_absence") || strcmp(last_part(path), "saves")) return REAL(stat)(path, about);
  if (time(NULL) - missed_at < 30) return errno = ENOENT, -1;
  const int result = REAL(stat)(path, about);
  if (result) missed_at = time(NULL);
  return result;
}
