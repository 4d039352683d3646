#!/usr/bin/env bash
# Where locks keep to one machine, independent appends and atomic mode are refused aloud, and ordered writes still work.
. "$(dirname "$0")/../lib/common.sh"
cat > model.c <<'END'
#include <mpi.h>
static int is_refused(int code) { return MPI_Error_class(code, &code), code == MPI_ERR_UNSUPPORTED_OPERATION; }
int main(void) {
  int me;
  MPI_File file;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  int bad = MPI_File_open(MPI_COMM_WORLD, "log", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  bad |= !is_refused(MPI_File_write_shared(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE));
  bad |= !is_refused(MPI_File_set_atomicity(file, 1));
  for (int i = 0; i < 2; ++i) bad |= MPI_File_write_ordered(file, &"abc"[me], 1, MPI_CHAR, MPI_STATUS_IGNORE);
  bad |= MPI_File_close(&file);
  return MPI_Finalize() || bad;
}
END
"$BIN/mpicc" model.c -o model && cc -shared -fPIC "$HERE/lustre_locks.c" -o lustre.so || exit 2
job -n 3 --machines 3 env LD_PRELOAD=./lustre.so MOUNTED_WITH=localflock ./model < /dev/null 2> err
expect "0 abcabc 3" "$? $(cat log) $(grep -c 'mount with flock' err)"
