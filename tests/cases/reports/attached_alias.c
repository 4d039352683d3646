// mpiexec -n 6 --machines 2. An origin puts into rank 0's shared page, and dies with no flush. By
// then rank 1 has stored there, under the lock of a dynamic window of its own. That store must
// outlast a rollback of the ranges with flags 0.
//   local     the origin is on rank 0's machine
//   asserted  it is not, but the window has mpix_assert_no_outside_news
//   dynamic   rank 0 attaches its page too
//   unmapped  rank 1 detaches and unmaps the page after its store
//   sealed    rank 1 makes the page read-only after its store
//   reserved  rank 1 attaches a private page, and only then moves the shared one there
//   replaced  the same, but the first page is shared too, with nobody
//   late      it is rank 0 that moves the shared page into its window's addresses
//   doubled   rank 0's page is from MPI_Alloc_mem. It stores by itself, through a second mapping
//   orphaned  rank 1's main thread ends after it has made that window, and another goes on
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kTarget, kNeighbour, kLocalOrigin, kFarOrigin, kRepairer, kPage = 4096 };
static const long kOriginal = 0, kUnflushed = 111, kSaved = 222;
static char** words;
static int rank, origin, storer;
static long* page;
static MPI_Aint place;
static MPI_Win win, alias;

static int has(const char* word) {
  for (char** each = words; *each; ++each)
    if (strcmp(*each, word) == 0) return 1;
  return 0;
}

static long* map_common_page(void) {
  char name[40];
  int id = getpid();
  MPI_Bcast(&id, 1, MPI_INT, 0, MPI_COMM_WORLD);
  snprintf(name, sizeof name, "/attached_alias.%d", id);
  const int file = shm_open(name, O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, kPage) != 0) MPI_Abort(MPI_COMM_WORLD, 2);
  MPI_Barrier(MPI_COMM_WORLD);
  shm_unlink(name);
  return mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
}

static long* fresh_page(int kind) {
  return mmap(NULL, kPage, PROT_READ | PROT_WRITE, kind | MAP_ANONYMOUS, -1, 0);
}

static long* library_page(void) {
  char* bytes;
  MPI_Alloc_mem(2L * kPage, MPI_INFO_NULL, &bytes);
  return memset(bytes + -(size_t)bytes % kPage, 0, kPage);
}

// A size of 0 leaves the old mapping as it is.
static void move_page(size_t old_size, long* to) {
  page = mremap(page, old_size, kPage, MREMAP_MAYMOVE | MREMAP_FIXED, to);
  if (page == MAP_FAILED) MPI_Abort(MPI_COMM_WORLD, 2);
}

static void attach_and_replace(void) {
  long* reserved = fresh_page(has("replaced") ? MAP_SHARED : MAP_PRIVATE);
  MPI_Win_attach(alias, reserved, sizeof *page);
  // Attaching shared memory makes the engine look at all earlier regions too.
  MPI_Win_attach(alias, fresh_page(MAP_SHARED), kPage);
  move_page(kPage, reserved);
}

static void store_through_alias(void) {
  if (has("doubled")) move_page(0, fresh_page(MAP_PRIVATE));
  if ((has("reserved") || has("replaced")) && !has("control")) {
    attach_and_replace();
  } else {
    MPI_Win_attach(alias, page, sizeof *page);
  }
  while (*(volatile long*)page != kUnflushed) usleep(1000);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, alias);
  *page = kSaved;
  MPI_Win_unlock(0, alias);
  if (has("sealed")) mprotect(page, kPage, PROT_READ);
  if (has("unmapped")) MPI_Win_detach(alias, page), munmap(page, kPage);
}

static int repair(void) {
  int count = 0, flags = -1;
  long value = -1;
  MPI_Aint offset, length;
  if (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win) != MPI_SUCCESS)
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win);
  MPIX_Win_reclaim_count(win, kTarget, &count);
  MPIX_Win_reclaim_ranges(win, kTarget, 0, 1, &offset, &length, &flags);
  if (flags == 0) MPI_Put(&kOriginal, 1, MPI_LONG, kTarget, offset, 1, MPI_LONG, win);
  MPIX_Win_repaired(win, kTarget);
  MPI_Get(&value, 1, MPI_LONG, kTarget, place, 1, MPI_LONG, win);
  MPI_Win_unlock(kTarget, win);
  const int ok = count == 1 && value == kSaved;
  printf("RESULT name=attached_alias ok=%d count=%d flags=%d value=%ld\n", ok, count, flags, value);
  return ok;
}

static void* play(void* unused) {
  char byte;
  // The process's own entry in /proc lists no mappings once its main thread has ended.
  for (ssize_t got = rank == kNeighbour && has("orphaned"); got > 0; usleep(1000)) {
    const int maps = open("/proc/self/maps", O_RDONLY);
    got = read(maps, &byte, 1);
    close(maps);
  }
  if (rank == origin) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win);
    MPI_Put(&kUnflushed, 1, MPI_LONG, kTarget, place, 1, MPI_LONG, win);
  }
  if (rank == storer) store_through_alias();
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == origin) raise(SIGKILL);
  const int ok = rank != kRepairer || repair();
  MPI_Finalize();
  exit(!ok);
}

int main(int argc, char** argv) {
  MPI_Info info;
  pthread_t thread;
  words = argv + 1;
  origin = has("local") && !has("control") ? kLocalOrigin : kFarOrigin;
  storer = has("doubled") ? kTarget : kNeighbour;
  MPI_Init_thread(&argc, &argv, has("orphaned") ? MPI_THREAD_SERIALIZED : MPI_THREAD_SINGLE,
                  &(int){0});
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  page = map_common_page();
  if (has("doubled") && !has("control")) page = library_page();
  long* const exposed = has("late") && !has("control") ? fresh_page(MAP_PRIVATE) : page;
  MPI_Info_create(&info);
  if (has("asserted") && !has("control")) MPI_Info_set(info, "mpix_assert_no_outside_news", "true");
  if (has("dynamic")) {
    MPI_Win_create_dynamic(info, MPI_COMM_WORLD, &win);
    if (rank == kTarget) MPI_Win_attach(win, exposed, sizeof *page);
    MPI_Get_address(exposed, &place);
    MPI_Bcast(&place, 1, MPI_AINT, kTarget, MPI_COMM_WORLD);
  } else {
    MPI_Win_create(exposed, rank == kTarget ? sizeof *page : 0, 1, info, MPI_COMM_WORLD, &win);
  }
  if (rank == kTarget && exposed != page) move_page(kPage, exposed);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == storer) MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_SELF, &alias);
  if (rank != kNeighbour || !has("orphaned")) play(NULL);
  pthread_create(&thread, NULL, play, NULL);
  pthread_exit(NULL);
}
