#!/usr/bin/env bash
# Rank 0 keeps a lock to the end of a network file. Rank 1's write in atomic
# mode must give MPI_ERR_FILE_IN_USE, and must work once that lock is gone.
. "$(dirname "$0")/../lib/common.sh"
cat > model.c <<'END'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int rank, fd = open("field", O_RDWR | O_CREAT, 0600);
  MPI_File file;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_open(MPI_COMM_SELF, "field", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  for (int is_kept = 1; is_kept >= 0; --is_kept) {
    if (rank == 0 && lockf(fd, is_kept ? F_LOCK : F_ULOCK, 0)) return 2;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
      const int error = MPI_File_write_at(file, 0, "1", 1, MPI_CHAR, MPI_STATUS_IGNORE);
      puts(error == MPI_ERR_FILE_IN_USE ? "refused" : error ? "failed" : "written");
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_File_close(&file);
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model && cc -shared -fPIC "$HERE/lustre_locks.c" -o lustre.so || exit 2
job -n 2 env LD_PRELOAD="$PWD/lustre.so" MOUNTED_WITH=flock ./model < /dev/null > out
expect "0 refused written" "$? $(xargs < out)"
