// mpiexec -n 4 --machines 2. The target maps and attaches a shared page just as a far get makes its
// engine survey its many mappings. Each window tries another delay. The origin puts there with no
// flush, the neighbour then puts through its own window and unlocks, and the origin dies. No report
// may call the range safe to roll back.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kTarget, kNeighbour, kOrigin, kRepairer };
enum { kWindows = 60, kMappings = 20000, kPage = 4096, kWritable = PROT_READ | PROT_WRITE };
static const long kUnflushed = 111, kSaved = 222;
static int rank, file;

static MPI_Aint attach_during_get(MPI_Win win, int page, double delay) {
  static long private_word, got;
  MPI_Aint place;
  if (rank == kTarget) {
    MPI_Win_attach(win, &private_word, sizeof(long));
    MPI_Get_address(&private_word, &place);
    MPI_Send(&place, 1, MPI_AINT, kOrigin, 0, MPI_COMM_WORLD);
    for (const double end = MPI_Wtime() + delay; MPI_Wtime() < end;) continue;
    void* shared = mmap(NULL, kPage, kWritable, MAP_SHARED, file, page * kPage);
    MPI_Win_attach(win, shared, sizeof(long));
    MPI_Get_address(shared, &place);
  } else if (rank == kOrigin) {
    MPI_Recv(&place, 1, MPI_AINT, kTarget, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_lock(MPI_LOCK_SHARED, kTarget, 0, win);
    MPI_Get(&got, 1, MPI_LONG, kTarget, place, 1, MPI_LONG, win);
    MPI_Win_unlock(kTarget, win);
  }
  MPI_Bcast(&place, 1, MPI_AINT, kTarget, MPI_COMM_WORLD);
  return place;
}

static int is_reported_as_direct(MPI_Win win) {
  int count = 0, flags = 0;
  MPI_Aint offset, length;
  if (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win) != MPI_SUCCESS)
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win);
  MPIX_Win_reclaim_count(win, kTarget, &count);
  MPIX_Win_reclaim_ranges(win, kTarget, 0, 1, &offset, &length, &flags);
  MPI_Win_unlock(kTarget, win);
  return count == 1 && flags == MPIX_RANGE_DIRECT;
}

int main(int argc, char** argv) {
  int id = getpid(), unmarked = 0;
  char name[40];
  volatile long* all = NULL;
  MPI_Win wins[kWindows], alias;
  MPI_Aint places[kWindows];
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&id, 1, MPI_INT, kTarget, MPI_COMM_WORLD);
  snprintf(name, sizeof name, "/alias_in_survey.%d", id);
  file = shm_open(name, O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, kWindows * kPage) != 0) MPI_Abort(MPI_COMM_WORLD, 2);
  MPI_Barrier(MPI_COMM_WORLD);
  shm_unlink(name);
  if (rank == kNeighbour) {
    all = mmap(NULL, kWindows * kPage, kWritable, MAP_SHARED, file, 0);
    MPI_Win_create((void*)all, kWindows * kPage, kPage, MPI_INFO_NULL, MPI_COMM_SELF, &alias);
  }
  for (int i = 0; rank == kTarget && i < kMappings; ++i)
    (void)mmap(NULL, kPage, i % 2 ? kWritable : PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  double delay = 10e-6;
  for (int i = 0; i < kWindows; ++i, delay *= 1.12) {
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &wins[i]);
    MPI_Win_set_errhandler(wins[i], MPI_ERRORS_RETURN);
    places[i] = attach_during_get(wins[i], i, delay);
  }
  for (int i = 0; i < kWindows; ++i) {
    if (rank == kOrigin) {
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, wins[i]);
      MPI_Put(&kUnflushed, 1, MPI_LONG, kTarget, places[i], 1, MPI_LONG, wins[i]);
    } else if (rank == kNeighbour) {
      while (all[i * kPage / sizeof(long)] != kUnflushed) usleep(1000);
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, alias);
      MPI_Put(&kSaved, 1, MPI_LONG, 0, i, 1, MPI_LONG, alias);
      MPI_Win_unlock(0, alias);
    }
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == kOrigin) raise(SIGKILL);
  if (rank == kRepairer) {
    for (int i = 0; i < kWindows; ++i) unmarked += !is_reported_as_direct(wins[i]);
    printf("RESULT name=alias_in_survey ok=%d unmarked=%d\n", unmarked == 0, unmarked);
  }
  MPI_Finalize();
  return unmarked != 0;
}
