// A random fault-free RMA program whose result MPI fixes, so that two libraries must print the
// same. Usage: random_rma FIRST_SEED SEEDS. Each seed gives one line.
//
// A window has some blocks for each origin, on each of which an epoch makes at most one operation,
// and one block that all origins accumulate into with the same commutative operator.
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kCells = 1200, kBlocks = 3, kMaxRanks = 8, kEpochs = 20 };
enum Mode { kFence, kPostStart, kExclusive, kShared, kLockAll, kModes };
typedef int64_t Block[kCells];

static int rank, ranks;
static MPI_Win win;
static MPI_Aint bases[kMaxRanks];  // of a dynamic window; otherwise 0
static uint64_t common, own;       // the random states that all ranks share, and that none does
static Block sent[kMaxRanks][kBlocks + 1], fetched[kMaxRanks][kBlocks];

static int draw(uint64_t* state, int bound) {
  *state = *state * 6364136223846793005U + 1442695040888963407U;
  return (int)((*state >> 33) % (uint64_t)bound);
}

static uint64_t digest(uint64_t sum, const void* memory, size_t bytes) {
  const int64_t* cells = memory;
  for (size_t i = 0; i < bytes / sizeof *cells; ++i) sum = (sum << 7 | sum >> 57) * 31 + cells[i];
  return sum;
}

// One item of the result covers `count` cells, spread over at most three times as many.
static MPI_Datatype random_layout(int count) {
  int starts[kCells];
  MPI_Datatype layout;
  switch (draw(&own, 4)) {
    case 0:
      MPI_Type_vector(count, 1, 1 + draw(&own, 3), MPI_INT64_T, &layout);
      break;
    case 1:
      for (int i = 0; i < count; ++i) starts[i] = 3 * (count - 1 - i) + draw(&own, 3);
      MPI_Type_create_indexed_block(count, 1, starts, MPI_INT64_T, &layout);
      break;
    case 2:
      MPI_Type_create_subarray(2, (int[]){3, count}, (int[]){1, count}, (int[]){draw(&own, 3), 0},
                               draw(&own, 2) ? MPI_ORDER_C : MPI_ORDER_FORTRAN, MPI_INT64_T,
                               &layout);
      break;
    default:
      MPI_Type_contiguous(count, MPI_INT64_T, &layout);
  }
  MPI_Type_commit(&layout);
  return layout;
}

// The first five commute. No sequence of them overflows, since operands are small.
static MPI_Op random_operator(uint64_t* state, int choices) {
  const MPI_Op all[] = {MPI_SUM, MPI_MAX, MPI_MIN, MPI_BXOR, MPI_BOR, MPI_REPLACE, MPI_NO_OP};
  return all[draw(state, choices)];
}

static void operate(int target, MPI_Aint at, const int64_t* in, int64_t* out, int passive) {
  const int count = 1 + draw(&own, draw(&own, 2) ? 4 : kCells / 3);
  MPI_Datatype here = random_layout(count);
  MPI_Datatype there = random_layout(count);
  MPI_Request request = MPI_REQUEST_NULL;
  switch (draw(&own, passive ? 9 : 6)) {
    case 0:
      MPI_Put(in, 1, here, target, at, 1, there, win);
      break;
    case 1:
      MPI_Get(out, 1, here, target, at, 1, there, win);
      break;
    case 2:
      MPI_Accumulate(in, 1, here, target, at, 1, there, random_operator(&own, 6), win);
      break;
    case 3:
      MPI_Get_accumulate(in, count, MPI_INT64_T, out, 1, here, target, at, 1, there,
                         random_operator(&own, 7), win);
      break;
    case 4:
      MPI_Fetch_and_op(in, out, MPI_INT64_T, target, at, random_operator(&own, 7), win);
      break;
    case 5:
      MPI_Compare_and_swap(in, in + 1, out, MPI_INT64_T, target, at, win);
      break;
    case 6:
      MPI_Rput(in, count, MPI_INT64_T, target, at, 1, there, win, &request);
      break;
    case 7:
      MPI_Rget(out, count, MPI_INT64_T, target, at, 1, there, win, &request);
      break;
    default:
      MPI_Rget_accumulate(in, 1, here, out, count, MPI_INT64_T, target, at, 1, there, MPI_SUM, win,
                          &request);
  }
  MPI_Type_free(&here);
  MPI_Type_free(&there);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void visit(int target, enum Mode mode, MPI_Op shared_operator) {
  const int locks = mode == kExclusive || mode == kShared;
  const int passive = locks || mode == kLockAll;
  if (locks) MPI_Win_lock(mode == kShared ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, target, 0, win);
  for (int block = 0; block <= kBlocks; ++block) {
    int64_t* in = sent[target][block];
    for (int i = 0; i < kCells; ++i) in[i] = draw(&own, i < 2 ? 3 : 1000);
    if (block == kBlocks) {
      const int count = 1 + draw(&own, kCells);
      MPI_Accumulate(in, count, MPI_INT64_T, target, bases[target], count, MPI_INT64_T,
                     shared_operator, win);
    } else {
      const MPI_Aint at = bases[target] + (1 + rank * kBlocks + block) * (MPI_Aint)sizeof(Block);
      operate(target, at, in, fetched[target][block], passive);
    }
    if (passive && draw(&own, 4) == 0) MPI_Win_flush(target, win);
  }
  if (locks) MPI_Win_unlock(target, win);
}

static void run_epoch(MPI_Group everyone) {
  const enum Mode mode = (enum Mode)draw(&common, kModes);
  MPI_Op shared_operator = random_operator(&common, 5);
  if (mode == kFence) MPI_Win_fence(MPI_MODE_NOPRECEDE, win);
  if (mode == kPostStart) MPI_Win_post(everyone, 0, win);
  if (mode == kPostStart) MPI_Win_start(everyone, 0, win);
  if (mode == kLockAll) MPI_Win_lock_all(0, win);
  for (int i = 0; i < ranks; ++i) {
    if (draw(&own, 4) != 0) visit((rank + i) % ranks, mode, shared_operator);
  }
  if (mode == kLockAll) MPI_Win_unlock_all(win);
  if (mode == kPostStart) MPI_Win_complete(win);
  if (mode == kPostStart) MPI_Win_wait(win);
  if (mode == kFence) MPI_Win_fence(MPI_MODE_NOSUCCEED, win);
  MPI_Barrier(MPI_COMM_WORLD);
}

static void* create_window(int flavor, void* heap, MPI_Aint bytes) {
  void* memory = heap;
  MPI_Aint base = 0;
  if (flavor == 0) {
    MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &win);
  } else if (flavor == 1) {
    MPI_Win_create(heap, bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  } else {
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
    MPI_Win_attach(win, heap, bytes);
    MPI_Get_address(heap, &base);
  }
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, win);
  memset(memory, 0, bytes);
  MPI_Win_unlock(rank, win);
  MPI_Allgather(&base, 1, MPI_AINT, bases, 1, MPI_AINT, MPI_COMM_WORLD);
  return memory;
}

static void run_seed(int seed, MPI_Group everyone) {
  const MPI_Aint bytes = (1 + ranks * kBlocks) * (MPI_Aint)sizeof(Block);
  void* heap = malloc(bytes);
  const void* memory = create_window(seed % 3, heap, bytes);
  uint64_t sum = 0;
  common = seed;
  own = (uint64_t)seed * kMaxRanks + rank + 1000003;
  memset(fetched, 0, sizeof fetched);
  for (int epoch = 0; epoch < kEpochs; ++epoch) {
    run_epoch(everyone);
    sum = digest(sum, fetched, sizeof fetched);
    MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, win);
    sum = digest(sum, memory, bytes);
    MPI_Win_unlock(rank, win);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (seed % 3 == 2) MPI_Win_detach(win, heap);
  MPI_Win_free(&win);
  free(heap);

  uint64_t sums[kMaxRanks];
  MPI_Gather(&sum, 1, MPI_UINT64_T, sums, 1, MPI_UINT64_T, 0, MPI_COMM_WORLD);
  if (rank == 0) printf("seed %d: %016" PRIx64 "\n", seed, digest(0, sums, ranks * sizeof sum));
}

int main(int argc, char** argv) {
  char library[MPI_MAX_LIBRARY_VERSION_STRING];
  int length;
  MPI_Group everyone;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  if (argc != 3 || ranks > kMaxRanks) MPI_Abort(MPI_COMM_WORLD, 2);
  MPI_Get_library_version(library, &length);
  if (rank == 0) printf("%.*s\n", (int)strcspn(library, " "), library);
  MPI_Comm_group(MPI_COMM_WORLD, &everyone);
  for (int i = 0; i < atoi(argv[2]); ++i) run_seed(atoi(argv[1]) + i, everyone);
  MPI_Group_free(&everyone);
  MPI_Finalize();
  return 0;
}
