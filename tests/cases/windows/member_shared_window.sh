#!/usr/bin/env bash
# Eight members run one after another. Each fills a 64 MiB shared window, and finalizes without freeing it. None may leave memory behind.
# control: they free it.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > model.c <<'END'
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char **argv) {
  char *base, path[64], name[64];
  MPI_Win win;
  struct stat about;
  MPI_Init(&argc, &argv);
  FILE *sizes = fopen(argv[1], "a");
  for (int fd = 0; fd < 4096; fd++) {
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd), memset(name, 0, sizeof name);
    if (readlink(path, name, sizeof name - 1) > 0 && strstr(name, "memfd:tidelock ") && !fstat(fd, &about)) fprintf(sizes, "%ld\n", about.st_blocks / 2048);
  }
  fclose(sizes);
  MPI_Win_allocate_shared(32 << 20, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  memset(base, 1, 32 << 20);
  if (argc > 2) MPI_Win_free(&win);
  MPI_Finalize();
}
END
"$BIN/mpicc" -O2 model.c -o model || exit 2
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state state --members 8 -n 2 --slots 2 -- "$PWD/model" "$PWD/sizes" ${control:+free} > out 2>&1 || result 0 "$(tail -n 1 out)"
kept=$(($(tail -n 1 sizes) - $(head -n 1 sizes)))
result $((kept < 100)) "kept_mib=$kept"
