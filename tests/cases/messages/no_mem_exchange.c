// Rank 0 has no memory for other messages during its MPI_Sendrecv, whose send has left at once. It
// repeats the call if that fails. Each message must arrive once, and whole. Run with -n 2.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>

enum { kNotes = 100, kTask = 1, kNote, kEnd };

int main(int argc, char** argv) {
  static char note[16000], wanted[sizeof note];
  int rank, task = 7, answer = 0, ok = 1;
  MPI_Status status;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Sendrecv_replace(note, sizeof note, MPI_BYTE, !rank, 0, !rank, 0, MPI_COMM_WORLD, &status);
  if (rank == 0) {
    struct rlimit ample;
    getrlimit(RLIMIT_AS, &ample);
    setrlimit(RLIMIT_AS, &(struct rlimit){1, ample.rlim_max});
    while (MPI_Sendrecv(&task, 1, MPI_INT, 1, kTask, &answer, 1, MPI_INT, 1, kTask, MPI_COMM_WORLD,
                        &status))
      setrlimit(RLIMIT_AS, &ample);
    setrlimit(RLIMIT_AS, &ample);
    for (int i = 0; i < kNotes; ++i) {
      MPI_Recv(note, sizeof note, MPI_BYTE, 1, kNote, MPI_COMM_WORLD, &status);
      ok &= answer == task && !memcmp(note, memset(wanted, i, sizeof note), sizeof note);
    }
    MPI_Send(NULL, 0, MPI_INT, 1, kEnd, MPI_COMM_WORLD);
  } else {
    MPI_Recv(&answer, 1, MPI_INT, 0, kTask, MPI_COMM_WORLD, &status);
    for (int i = 0; i < kNotes; ++i)
      MPI_Send(memset(note, i, sizeof note), sizeof note, MPI_BYTE, 0, kNote, MPI_COMM_WORLD);
    MPI_Send(&answer, 1, MPI_INT, 0, kTask, MPI_COMM_WORLD);
    MPI_Recv(&answer, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    ok = status.MPI_TAG == kEnd;
  }
  printf("RESULT name=no_mem_exchange ok=%d rank=%d\n", ok, rank);
  MPI_Finalize();
}
