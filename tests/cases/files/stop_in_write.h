// Stands in for the C library's pwrite, so that a pause falls just before the system call.
#pragma once
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int stop_in_next_write;

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name,misc-definitions-in-headers)
ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  if (stop_in_next_write) stop_in_next_write = 0, raise(SIGSTOP);
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}
