// mpiexec -n 4 --machines 2. Ranks attach tiles of a shared file, but never the same one at once.
// An origin dies with an unflushed put in the target's tile.
//   handover  Before that, the target had the neighbour's tile. The range must have flags 0
//   remap     The same, but each of the two had the other's tile at the same address
//   redone    After that, the neighbour has the tile for a while and puts the same value there.
//             The range must not have flags 0
//   early     The same, but before the origin dies. The ranges must be refused
//   flushed   As "early", but the origin flushes before the loan, and puts again after it. The
//             range must have flags 0
//   counted   As "early", but the tile is still away when the repairer reads the ranges
//   digested  As "early", but the tile comes back just after the death, and the origin has also
//             written many bytes below it, which the engine reads first
//   between   The origin also wrote below the tile. Between the two, another tile comes and goes,
//             where private memory has been. The range must have flags 0
//   replaced  The put is in private memory, whose address a tile then takes. The ranges must be
//             refused
//   swapped   Once the report is made, a tile in which the neighbour has put the same value takes
//             the address. The ranges must be refused
//   grown     Once it is made, the tile goes, and comes back a page longer. The range must have
//             flags 0
//   overgrown The origin also wrote to a private page above the tile. Once the report is made, the
//             tile grows over that page, and the neighbour has put the same value there. The ranges
//             must be refused. With "control" the new page is attached by itself
//   again     An earlier report is open, on another tile that had the address. Once the second is
//             made, its tile goes and comes back. The range must have flags 0. With "control" the
//             earlier tile had another address
//   returned  Once it is made, the tile goes and comes back, and another comes and goes below it,
//             as in "between". The range must have flags 0
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kTarget, kNeighbour, kOrigin, kRepairer, kPage = 4096 };
static const long kValue = 111;
static int rank, file, control;
static MPI_Win win;
static const char* scene;

static int is(const char* name) { return strcmp(scene, name) == 0; }

static long* take(int tile, long* place) {
  const int flags = MAP_SHARED | (place != NULL ? MAP_FIXED : 0);
  place = mmap(place, kPage, PROT_READ | PROT_WRITE, flags, file, (off_t)tile * kPage);
  MPI_Win_attach(win, place, kPage);
  return place;
}

// An attachment makes the engine read all earlier changes.
static void show_engine(void) { MPI_Win_detach(win, take(2 + rank, NULL)); }

static void lock(int target) {
  int count;
  if (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win) != MPI_SUCCESS)
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
  MPIX_Win_reclaim_count(win, target, &count);
}

static void tell(int other) { MPI_Send(NULL, 0, MPI_INT, other, 0, MPI_COMM_WORLD); }
static void hear(int other) {
  MPI_Recv(NULL, 0, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

// The target ends up with tile 1.
static long* swap_tiles(int both) {
  long* tile = NULL;
  if (rank == kTarget || (rank == kNeighbour && both))
    tile = take(rank, NULL), MPI_Win_detach(win, tile);
  if (rank <= kNeighbour && both) show_engine();
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == kNeighbour) tile = take(0, tile);
  MPI_Barrier(MPI_COMM_WORLD);
  return rank == kTarget ? take(1, tile) : tile;
}

static void save_value_in(int number) {
  long* tile = take(number, NULL);
  lock(rank);
  MPI_Put(&kValue, 1, MPI_LONG, rank, (MPI_Aint)tile, 1, MPI_LONG, win);
  MPI_Win_unlock(rank, win);
  MPI_Win_detach(win, tile);
}

static void lend_and_redo(long* tile) {
  if (rank == kTarget) {
    MPI_Win_detach(win, tile), show_engine();
    tell(kNeighbour), hear(kNeighbour);
    if (!is("counted") && !is("digested")) MPI_Win_attach(win, tile, kPage);
  } else if (rank == kNeighbour) {
    hear(kTarget);
    save_value_in(1), show_engine();
    tell(kTarget);
  }
}

static void put_and_await(const long* tile, MPI_Aint place, int word) {
  const MPI_Aint there = place + word * (MPI_Aint)sizeof(long);
  if (rank == kOrigin) MPI_Put(&kValue, 1, MPI_LONG, kTarget, there, 1, MPI_LONG, win);
  while (rank == kTarget && ((const volatile long*)tile)[word] != kValue) usleep(1000);
}

// Attaches so many private bytes, and tile 1 three pages above them.
static long* take_above(long bytes) {
  char* low =
      mmap(NULL, bytes + 4L * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  MPI_Win_attach(win, low, bytes);
  return take(1, (long*)(low + bytes + 3L * kPage));
}

static void put_below(const long* tile, MPI_Aint place, int bytes) {
  if (rank == kOrigin) {
    const char* ones = memset(malloc(bytes), 1, bytes);
    MPI_Put(ones, bytes, MPI_BYTE, kTarget, place - 3L * kPage - bytes, bytes, MPI_BYTE, win);
  }
  while (rank == kTarget && ((const volatile char*)tile)[-3L * kPage - 1] != 1) usleep(1000);
}

static void come_and_go(long* place) {
  MPI_Win_attach(win, place, kPage), MPI_Win_detach(win, place);
  MPI_Win_detach(win, take(2, place));
}

static long* take_below_private_page(void) {
  char* pages = mmap(NULL, 2L * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  MPI_Win_attach(win, pages + kPage, kPage);
  return take(1, (long*)pages);
}

static void grow_over_private_page(long* tile) {
  long* const above = tile + kPage / sizeof(long);
  MPI_Win_detach(win, tile), MPI_Win_detach(win, above);
  (void)mmap(tile, 2L * kPage, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, kPage);
  MPI_Win_attach(win, tile, control ? kPage : 2L * kPage);
  if (control) MPI_Win_attach(win, above, kPage);
}

static void await_report(int dead) { hear(dead), lock(kTarget), MPI_Win_unlock(kTarget, win); }

// The origin dies with a put in the target's tile.
static void have_reported(long* tile, int origin) {
  MPI_Aint place = (MPI_Aint)tile;
  if (rank == kTarget) {
    MPI_Send(&place, 1, MPI_AINT, origin, 0, MPI_COMM_WORLD);
    while (*(const volatile long*)tile != kValue) usleep(1000);
    tell(origin), await_report(origin);
  } else if (rank == origin) {
    MPI_Recv(&place, 1, MPI_AINT, kTarget, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    lock(kTarget);
    MPI_Put(&kValue, 1, MPI_LONG, kTarget, place, 1, MPI_LONG, win);
    hear(kTarget), raise(SIGKILL);
  }
}

static void return_under_two_reports(void) {
  long* tile = rank == kTarget ? take(0, NULL) : NULL;
  have_reported(tile, kNeighbour);
  if (rank == kTarget) MPI_Win_detach(win, tile), tile = take(1, control ? NULL : tile);
  have_reported(tile, kOrigin);
  if (rank == kTarget) MPI_Win_detach(win, tile), MPI_Win_attach(win, tile, kPage), tell(kRepairer);
  if (rank == kRepairer) hear(kTarget);
}

// The repairer checks the first range of that report.
static int finish(int report, int is_refused, int right_flags) {
  int ok = 1, flags = -1;
  MPI_Aint offset, length;
  if (rank == kRepairer) {
    lock(kTarget);
    int error = MPIX_Win_reclaim_ranges(win, kTarget, report, 1, &offset, &length, &flags);
    MPI_Win_unlock(kTarget, win);
    MPI_Error_class(error, &error);
    ok = is_refused ? error == MPI_ERR_RMA_CONFLICT : error == MPI_SUCCESS && flags == right_flags;
    printf("RESULT name=handed_tile ok=%d error=%d flags=%d\n", ok, error, flags);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}

int main(int argc, char** argv) {
  scene = argv[1];
  control = strcmp(argv[argc - 1], "control") == 0;
  const int is_late = is("counted") || is("digested"), is_early = is("early") || is_late;
  const int is_redone = is("redone"), is_flushed = is("flushed"), is_overgrown = is("overgrown");
  const int below = is("digested") ? 64 << 20 : is("between") || is("returned") ? kPage : 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  file = open("tiles", O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, 4L * kPage) != 0) MPI_Abort(MPI_COMM_WORLD, 2);
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (is("again")) return return_under_two_reports(), finish(1, 0, 0);
  long* tile = NULL;
  if (is("handover") || is("remap")) {
    tile = swap_tiles(is("remap"));
  } else if (rank == kTarget && is("replaced")) {
    tile = mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    MPI_Win_attach(win, tile, kPage);
  } else if (rank == kTarget && is("grown")) {
    tile = mmap(NULL, 2L * kPage, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    MPI_Win_attach(win, tile, kPage);
  } else if (rank == kTarget && is_overgrown) {
    tile = take_below_private_page();
  } else if (rank == kTarget) {
    tile = below != 0 ? take_above(below) : take(1, NULL);
  }
  if (is("swapped") && rank == kNeighbour) save_value_in(0);
  if (is_overgrown && rank == kNeighbour) save_value_in(2);
  MPI_Aint place = (MPI_Aint)tile;
  MPI_Bcast(&place, 1, MPI_AINT, kTarget, MPI_COMM_WORLD);
  if (rank == kOrigin) lock(kTarget);
  if (below != 0) put_below(tile, place, below);
  put_and_await(tile, place, 0);
  if (is_overgrown) put_and_await(tile, place, kPage / sizeof(long));
  if (is("between") && rank == kTarget) come_and_go(tile - 2L * kPage / sizeof(long));
  if (is("replaced") && rank == kTarget) MPI_Win_detach(win, tile), take(1, tile);
  if (is_flushed && rank == kOrigin) MPI_Win_flush(kTarget, win);
  if (is_early || is_flushed) MPI_Barrier(MPI_COMM_WORLD), lend_and_redo(tile);
  if (is_flushed) MPI_Barrier(MPI_COMM_WORLD), put_and_await(tile, place, 1);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == kOrigin) raise(SIGKILL);
  if (is_redone || is("swapped") || is("returned") || is("grown") || is_overgrown) {
    if (rank == kTarget) await_report(kOrigin);
    if (is_redone) {
      lend_and_redo(tile);
    } else if (rank == kTarget && is("grown")) {
      MPI_Win_detach(win, tile), MPI_Win_attach(win, tile, 2L * kPage);
    } else if (rank == kTarget && is_overgrown) {
      grow_over_private_page(tile);
    } else if (rank == kTarget) {
      MPI_Win_detach(win, tile), take(is("swapped") ? 0 : 1, tile);
      if (is("returned")) come_and_go(tile - 2L * kPage / sizeof(long));
    }
    if (rank == kTarget) tell(kRepairer);
    if (rank == kRepairer) hear(kTarget);
  }
  if (is("digested") && rank == kTarget)
    hear(kOrigin), MPI_Win_attach(win, tile, kPage), tell(kRepairer);
  if (is("digested") && rank == kRepairer) hear(kTarget);
  return finish(0, is_early || is("replaced") || is("swapped") || is_overgrown,
                is_redone ? MPIX_RANGE_DIRECT : 0);
}
