/* Preloaded. While the file $SLOW_WHILE exists, each read of a pack takes 4 s longer. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int file, void* bytes, size_t count, off_t offset) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/pack-") &&
      !access(getenv("SLOW_WHILE"), F_OK))
    sleep(4);
  return syscall(SYS_pread64, file, bytes, count, offset);
}
