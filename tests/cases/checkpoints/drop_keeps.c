/* 400 checkpoints of 1 MB are saved, and all but the newest are dropped. The engines must give
 * their memory back to the machine. mpiexec -n 2 --machines 2. With "control" there are 100 of 4
 * MiB. */
#include <dirent.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "../lib/noise.h"

/* Of all the processes of this stand-in machine, which is one process group. */
static long private_mib(void) {
  long total = 0, kib;
  char path[300], line[200];
  DIR* all = opendir("/proc");
  for (struct dirent* each; (each = readdir(all));) {
    if (atoi(each->d_name) <= 0 || getpgid(atoi(each->d_name)) != getpgrp()) continue;
    snprintf(path, sizeof path, "/proc/%s/status", each->d_name);
    FILE* status = fopen(path, "r");
    while (status && fgets(line, sizeof line, status))
      total += sscanf(line, "RssAnon: %ld", &kib) == 1 ? kib : 0;
    if (status) fclose(status);
  }
  closedir(all);
  return total / 1024;
}

int main(int argc, char** argv) {
  int ok = 1, rank, control = argc > 1 && !strcmp(argv[1], "control"), names = control ? 100 : 400;
  MPI_Aint bytes = control ? 4 << 20 : 1000000;
  char *state, name[20];
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &state, &win);
  fill_with_noise(state, bytes);
  long before = private_mib();
  for (int n = 0; n < names; n++)
    snprintf(name, sizeof name, "state-%d", n), MPIX_Win_checkpoint(win, name, n);
  if (rank == 0) {
    long saved = private_mib() - before;
    for (int n = 0; n < names - 1; n++)
      snprintf(name, sizeof name, "state-%d", n), MPIX_Checkpoint_drop(name);
    sleep(5);
    long kept = private_mib() - before;
    printf("RESULT name=drop_keeps ok=%d saved=%ld MiB, kept_after_drops=%ld MiB\n",
           ok = kept < saved / 4, saved, kept);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
