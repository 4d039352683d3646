// mpiexec -n 3 --machines 3, with no fault. kWriter has the bytes of a nonblocking collective write
// with kMate, who takes the file's lock for both. kWriter holds an unrelated lock, and makes its
// call while kFirst still has the file's. Its bytes must follow kFirst's.
#include <mpi.h>
#include <stdio.h>

enum { kWriter, kMate, kFirst };

static void cue(int peer) { MPI_Send(0, 0, MPI_INT, peer, 0, MPI_COMM_WORLD); }
static void await(int peer) { MPI_Recv(0, 0, MPI_INT, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }

int main(int argc, char** argv) {
  int rank, error, *base;
  char found = 0;
  MPI_Comm pair;
  MPI_File file;
  MPI_Request request;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank == kFirst, rank, &pair);
  MPI_File_open(pair, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  const int target = rank == kWriter ? kMate : kFirst;
  if (rank == kMate) await(kFirst);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
  if (rank == kFirst) {
    cue(kMate), await(kWriter);
    error = MPI_File_write_at(file, 0, "f", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  } else {
    MPI_File_iwrite_at_all(file, 0, "w", rank == kWriter, MPI_CHAR, &request);
    // The write must also go on in a call that has nothing to do with it.
    if (rank == kWriter) cue(kFirst), await(kMate);
    error = MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (rank == kMate) cue(kWriter);
  }
  MPI_Win_unlock(target, win);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_read_at(file, 0, &found, 1, MPI_CHAR, MPI_STATUS_IGNORE);
  printf("RESULT name=early_part ok=%d found=%c error=%d\n", !error && found == 'w', found, error);
  MPI_File_close(&file);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
