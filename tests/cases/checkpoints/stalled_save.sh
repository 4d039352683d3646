#!/bin/bash
# A rank saves a window on a mapped file, whose server takes 10 s over one read. Its engine waits, and must not be expelled after 5 s.
# Needs /dev/fuse. With "control" the server is quick.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
cat > program.c <<'END'
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, error, errors = -1;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int file = open("window", O_RDONLY);
  char* base = mmap(0, lseek(file, 0, SEEK_END), PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  MPI_Win_create(base, rank == 1 ? 1 << 20 : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  close(creat("stalled", 0600));
  error = MPIX_Win_checkpoint(win, "state", 1);
  error |= MPI_Allreduce(&error, &errors, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("RESULT name=stalled_save ok=%d error=%d\n", !error && !errors, error);
  MPI_Win_free(&win);
  MPI_Finalize();
}
END
"$BIN/mpicc" program.c -o program && cc -w "$here/../windows/slow_file.c" -o slow_file && touch window || exit 2
[ "$2" = control ] && seconds=0 || seconds=10
./slow_file window $seconds &
await_file mounted || exit 2
began=$SECONDS
"$BIN/mpiexec" -n "${3:-3}" --machines "${3:-3}" --expel-after 5 --timeout 25 ./program && ((SECONDS - began >= seconds))
