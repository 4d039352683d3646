// 16 machines in 4 racks of 4 neighbours, and 20 checkpoints of a window with two ranks on each.
// Machine 12 crashes, its copies are made again, and all 20 are restored and saved anew. Then
// machines 4 to 7 crash together. With "control" machine 12 does not crash first. The manual
// promises only one machine at a time, but says that a segment's second copy is half the job away.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, seat, lost = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int machine = rank / 4;
  for (int phase = 0; phase < 3; phase++) {
    MPI_Comm all, workers;
    MPIX_Comm_shrink(MPI_COMM_WORLD, &all);
    // Survivors keep their seats, and idle ranks take those of the dead, as spares would.
    seat = rank % 4 < 2 ? 2 * machine + rank % 4 : -1;
    if (seat < 0 && phase >= 1 && argc == 1 && machine == 0) seat = 24 + rank % 2;
    if (seat < 0 && phase == 2 && machine / 4 == 2) seat = 2 * (machine - 4) + rank % 2;
    MPI_Comm_split(all, seat >= 0, seat, &workers);
    if (seat >= 0) {
      long* word;
      MPI_Win win;
      MPI_Win_allocate(8, 8, MPI_INFO_NULL, workers, &word, &win);
      MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
      for (int i = 0; i < 20; i++) {
        char name[8];
        MPI_Count step;
        sprintf(name, "c%d", i);
        if (phase > 0)
          lost += MPIX_Win_restore(win, name, &step) || *word != 100 * seat + phase - 1;
        *word = 100 * seat + phase;
        if (MPIX_Win_checkpoint(win, name, phase) || (lost && phase < 2))
          MPI_Abort(MPI_COMM_WORLD, 2);
      }
      MPI_Win_free(&win);
    }
    MPI_Barrier(all);
    if (phase == 2) break;
    usleep(300000);
    if (phase == 0 ? argc == 1 && machine == 12 : machine / 4 == 1) kill(0, SIGKILL);
    sleep(2);
  }
  if (rank == 0) printf("RESULT name=rack_after_repair ok=%d lost=%d of 20\n", !lost, lost);
  MPI_Finalize();
  return rank == 0 && lost;
}
