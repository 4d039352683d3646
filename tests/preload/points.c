// Preloaded, it records and holds the threads that come to the points of base/point.hpp. For each
// point that a test watches, the folder $TEST_POINTS has these files, which harness/points.py
// makes:
//   NAME       the process of each arrival, as a 4-byte number
//   NAME.hold  two such numbers. Arrivals from the first to before the second wait while it exists
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

// Returns how many came before, or -1 if nobody watches.
static long arrive(const char* path) {
  const int file = open(path, O_WRONLY | O_APPEND | O_CLOEXEC);
  if (file < 0) return -1;
  const int32_t process = getpid();
  if (write(file, &process, sizeof process) != sizeof process) abort();
  const long earlier = lseek(file, 0, SEEK_CUR) / (long)sizeof process - 1;
  close(file);
  return earlier;
}

static int is_held(const char* path, long arrival) {
  const int file = open(path, O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  int32_t range[2];
  if (read(file, range, sizeof range) != sizeof range) abort();
  close(file);
  return arrival >= range[0] && arrival < range[1];
}

void tidelock_point(const char* name) {
  const char* folder = getenv("TEST_POINTS");  // NOLINT(concurrency-mt-unsafe)
  if (folder == NULL) return;
  const int error = errno;
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", folder, name);
  const long arrival = arrive(path);
  snprintf(path, sizeof path, "%s/%s.hold", folder, name);
  while (arrival >= 0 && is_held(path, arrival)) usleep(1000);
  errno = error;
}
