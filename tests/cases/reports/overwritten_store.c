// A local holder's put gets as far as its first two words. The owner clears the first, as a flag
// that it polls, and the holder dies. The report must still have the second, or refuse its ranges.
// The holder stops where its source ends. With "instant", a watchpoint stops it just after the
// store.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kOwner, kHolder };

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}
static void make_file(const char* name) { close(creat(name, 0600)); }
static void die_once_cleared(int number) { await_file("cleared"), raise(SIGKILL); }

// The address at which this process has mapped the words that have this mark after them.
static long* find_mapped(long mark) {
  FILE* maps = fopen("/proc/self/maps", "r");
  char mode[5];
  for (long *begin, *end; fscanf(maps, "%p-%p %4s%*[^\n]", &begin, &end, mode) == 3;) {
    if (mode[0] == 'r' && mode[3] == 's' && begin[2] == mark) return begin;
  }
  return NULL;
}

static void kill_after_store(long* word) {
  const pid_t holder = getpid();
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  if (fork() != 0) return await_file("watched");
  const long on_a_write_of_8_bytes = 0x90001;
  ptrace(PTRACE_SEIZE, holder, 0, 0), ptrace(PTRACE_INTERRUPT, holder, 0, 0),
      waitpid(holder, NULL, 0);
  ptrace(PTRACE_POKEUSER, holder, offsetof(struct user, u_debugreg[0]), word);
  ptrace(PTRACE_POKEUSER, holder, offsetof(struct user, u_debugreg[7]), on_a_write_of_8_bytes);
  ptrace(PTRACE_CONT, holder, 0, 0), make_file("watched");
  waitpid(holder, NULL, 0), await_file("cleared"), kill(holder, SIGKILL);
  _exit(0);
}

int main(int argc, char** argv) {
  const long mark = 0x7469646573;
  int rank;
  long* base;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4096, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == kHolder) {
    char* pages = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    long* source = (long*)(pages + 4096) - 2;
    source[0] = source[1] = 1;
    mprotect(pages + 4096, 4096, PROT_NONE);
    for (int i = 0; i < 100; ++i) {  // so that it has found the gate
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kOwner, 0, win);
      MPI_Put(&mark, 1, MPI_LONG, kOwner, 2, 1, MPI_LONG, win);
      MPI_Win_unlock(kOwner, win);
    }
    if (argc > 1) kill_after_store(find_mapped(mark));
    signal(SIGSEGV, die_once_cleared);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kOwner, 0, win);
    MPI_Put(source, 3, MPI_LONG, kOwner, 0, 3, MPI_LONG, win);
    return 1;
  }
  volatile long* words = base;
  while (words[0] == 0) usleep(100);
  words[0] = 0, make_file("cleared");
  MPI_Recv(NULL, 0, MPI_INT, kHolder, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Aint offset = 0, length = 0;
  int reports, flags;
  MPIX_Win_reclaim_count(win, kOwner, &reports);
  const int error = MPIX_Win_reclaim_ranges(win, kOwner, 0, 1, &offset, &length, &flags);
  const int ok =
      words[1] == 1 && (error == MPI_ERR_RMA_CONFLICT || (offset <= 8 && offset + length >= 16));
  printf("RESULT name=overwritten_store ok=%d second_word=%ld reported=%ld\n", ok, words[1],
         (long)length);
  return MPI_Finalize();
}
