// Stands in for the C library's pwrite, so that a pause falls just before the system call.
#pragma once
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int stop_in_next_write;

static inline int is_stopped(int pid) {
  char name[32], state = 0;
  snprintf(name, sizeof name, "/proc/%d/stat", pid);
  FILE* file = fopen(name, "r");
  if (fscanf(file, "%*d %*s %c", &state) != 1) state = 0;
  fclose(file);
  return state == 'T';
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name,misc-definitions-in-headers)
ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  if (stop_in_next_write) stop_in_next_write = 0, raise(SIGSTOP);
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}
