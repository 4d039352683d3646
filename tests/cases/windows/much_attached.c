// mpiexec --machines 3. With no fault, the last rank's puts to rank 0 must succeed.
//   pieces   rank 0 has attached 100,000 pieces of one shared segment to a window
//   windows  it has 2,500 dynamic windows, and each gets a put
//   idle     it has as many, and the only put goes to a window over shared memory
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kPieces = 100000, kWindows = 2500 };

int main(int argc, char** argv) {
  static MPI_Win wins[kWindows];
  const int pieces = strcmp(argv[1], "pieces") == 0, idle = strcmp(argv[1], "idle") == 0;
  const int used = pieces || idle ? 1 : kWindows;
  int rank, size, errors = 0;
  long* segment;
  MPI_Aint place;
  MPI_Win shared;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate_shared(16L * kPieces, 1, MPI_INFO_NULL, MPI_COMM_SELF, &segment, &shared);
  long* words = pieces ? segment : calloc(1, sizeof *words);
  for (int i = 0; i < (pieces ? 1 : kWindows); ++i) {
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &wins[i]);
    for (long piece = 0; rank == 0 && piece < (pieces ? kPieces : 1); ++piece)
      MPI_Win_attach(wins[i], words + 2 * piece, 8);
  }
  MPI_Get_address(words, &place);
  if (idle) MPI_Win_create(segment, 8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &wins[0]), place = 0;
  for (int i = 0; i < used; ++i) MPI_Win_set_errhandler(wins[i], MPI_ERRORS_RETURN);
  MPI_Bcast(&place, 1, MPI_AINT, 0, MPI_COMM_WORLD);
  if (rank == size - 1) {
    const double began = MPI_Wtime();
    for (int i = 0; i < used; ++i) MPI_Win_lock_all(MPI_MODE_NOCHECK, wins[i]);
    for (int i = 0; i < used; ++i) MPI_Put(&rank, 1, MPI_INT, 0, place, 1, MPI_INT, wins[i]);
    for (int i = 0; i < used; ++i) errors += MPI_Win_unlock_all(wins[i]) != MPI_SUCCESS;
    printf("RESULT name=much_attached ok=%d took=%.2fs\n", errors == 0, MPI_Wtime() - began);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  return errors != 0;
}
