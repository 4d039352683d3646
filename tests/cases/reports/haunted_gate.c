// Rank 1 dies in a put to its own window, and is respawned in the same slot. Its successor is
// killed in an accumulate to the second of two windows from MPI_Win_create. The report must have
// every word that this accumulate changed. mpiexec -n 2, on at least two cores. With "control" the
// first rank dies just after its put.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { WORDS = 128 };

static void die(int number) { (void)number, raise(SIGKILL); }

// The put's source cannot be read, which places the kill inside the call.
static void die_in_own_window(int control) {
  long *base, *source = mmap(NULL, 4096, control ? PROT_READ : PROT_NONE,
                             MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  MPI_Win own;
  MPI_Win_allocate(4096, 8, MPI_INFO_NULL, MPI_COMM_SELF, &base, &own);
  signal(SIGSEGV, die);
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, own);
  MPI_Put(source, 512, MPI_LONG, 0, 0, 512, MPI_LONG, own);
  die(0);
}

static void stay_in_mpi(MPI_Comm comm, double seconds) {
  int flag;
  for (double end = MPI_Wtime() + seconds; MPI_Wtime() < end;)
    MPI_Iprobe(1, 0, comm, &flag, MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  int rank, pid = getpid();
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm comm;
  MPIX_Comm_get_respawned(&comm);
  if (comm == MPI_COMM_NULL) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) die_in_own_window(argc > 1 && !strcmp(argv[1], "control"));
    if (MPIX_Comm_respawn(MPI_COMM_WORLD, &comm)) MPI_Abort(MPI_COMM_WORLD, 2);
  }
  MPI_Comm_rank(comm, &rank);
  long* first = calloc(1, 8);
  volatile long* second = calloc(2 * WORDS, 8);
  MPI_Win a, b;
  MPI_Win_create(first, 8, 8, MPI_INFO_NULL, comm, &a);
  MPI_Win_create((void*)second, 16 * WORDS, 8, MPI_INFO_NULL, comm, &b);
  MPI_Win_set_errhandler(b, MPI_ERRORS_RETURN);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, a), MPI_Win_unlock(0, a);
  MPI_Bcast(&pid, 1, MPI_INT, 1, comm);
  if (rank == 1) {
    long ones[WORDS];
    for (int i = 0; i < WORDS; i++) ones[i] = 1;
    MPI_Datatype column;
    MPI_Type_vector(WORDS, 1, 2, MPI_LONG, &column), MPI_Type_commit(&column);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, b);
    for (;;)
      MPI_Accumulate(ones, WORDS, MPI_LONG, 0, 0, 1, column, MPI_SUM, b), MPI_Win_flush(0, b);
  }

  // Stops the writer until it is caught inside an accumulate, which shows by landing only once this
  // rank is in MPI again.
  long saved = 0;
  int tries = 0, caught = 0;
  while (!caught && tries++ < 100) {
    kill(pid, SIGCONT), stay_in_mpi(comm, 0.01);
    kill(pid, SIGSTOP), usleep(100000);
    saved = second[0];
    stay_in_mpi(comm, 0.001);
    caught = second[0] != saved;
  }
  kill(pid, SIGKILL);
  while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, b) == MPIX_ERR_LOCK_RECLAIMED) {
  }
  int reports = 0, origin, cause, flags[WORDS], changed = 0, reported = 0;
  MPI_Count ranges = 0;
  MPI_Aint offsets[WORDS], lengths[WORDS];
  MPIX_Win_reclaim_count(b, 0, &reports);
  if (reports)
    MPIX_Win_reclaim_info(b, 0, 0, &origin, &cause, &ranges),
        MPIX_Win_reclaim_ranges(b, 0, 0, WORDS, offsets, lengths, flags);
  for (int i = 0; i < ranges && i < WORDS; i++) reported += lengths[i] / 8;
  for (int i = 0; i < WORDS; i++) changed += second[2 * i] != saved;
  MPI_Win_unlock(0, b);
  printf(
      "RESULT name=haunted_gate ok=%d caught=%d tries=%d reports=%d unsaved_words=%d "
      "reported_words=%d\n",
      caught && changed == reported, caught, tries, reports, changed, reported);
  MPI_Win_free(&a), MPI_Win_free(&b);
  MPI_Finalize();
}
