// For shrunk_cpuset.sh and cut_off_free.sh. Rank 1 stops in the middle of a put to rank 0, its
// mate, and writes its pid to "inside". After "go", rank 0 asks for its reports or frees the
// window, and fills its memory. Then rank 1 goes on. Once the window is freed, it must store
// nothing.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kPage = 4096, kBytes = 4 * kPage };
static _Alignas(kPage) char source[kBytes];

static void stop(int number) {
  FILE* file = fopen("pid", "w");
  fprintf(file, "%d\n", getpid());
  fclose(file);
  rename("pid", "inside");
  raise(SIGSTOP);
  mprotect(source, kBytes, PROT_READ);
}

int main(int argc, char** argv) {
  const int frees = strcmp(argv[1], "free") == 0;
  int rank, count, late = 0;
  char* cells;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Alloc_mem(kBytes, MPI_INFO_NULL, &cells);
  memset(cells, 0, kBytes);
  MPI_Win_create(cells, kBytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 1) {
    memset(source, 1, kBytes);
    signal(SIGSEGV, stop);
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
    MPI_Win_flush(0, win);
    mprotect(source + kPage, kPage, PROT_NONE);
    MPI_Put(source, kBytes, MPI_BYTE, 0, 0, kBytes, MPI_BYTE, win);
    MPI_Win_unlock(0, win);
    fclose(fopen("outside", "w"));
  } else if (rank == 0) {
    while (access("go", F_OK) != 0) usleep(10000);
    const int was_inside = cells[0] == 1 && cells[kBytes - 1] == 0;
    frees ? MPI_Win_free(&win) : MPIX_Win_reclaim_count(win, 0, &count);
    if (frees) memset(cells, 2, kBytes);
    fclose(fopen("served", "w"));
    while (access("outside", F_OK) != 0) usleep(10000);
    for (int i = 0; frees && i < kBytes; ++i) late += cells[i] != 2;
    printf("RESULT name=in_gate ok=%d was_inside=%d late_bytes=%d\n", was_inside && !late,
           was_inside, late);
    fflush(stdout);
  }
  MPI_Finalize();
}
