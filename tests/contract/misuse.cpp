// Misuse gets the right error class and a message, changes no byte, and hurts nobody.
#include <sys/mman.h>

#include <algorithm>
#include <climits>

#include "stage.hpp"

using namespace test;

namespace {

// The message must say more than the class's name.
void check_refusal(int line, const char* call, int code, int expected) {
  check_class(__FILE__, line, call, code, expected);
  char message[MPI_MAX_ERROR_STRING];
  int length = 0;
  CHECK_MPI(MPI_Error_string(code, message, &length));
  CHECK_MSG(std::strchr(message, ' ') && length > 20, "%s says only \"%s\"", call, message);
}
#define CHECK_REFUSED(call, expected) check_refusal(__LINE__, #call, (call), (expected))

const Cell kOnes[4] = {1, 1, 1, 1};

// Each rank misuses its right neighbour's window, which must stay blank and go on working.
template <class Misuse>
void misuse_neighbour(Misuse misuse) {
  StagedWindow window;
  const int target = (me + 1) % ranks;
  misuse(window, target);
  barrier();
  CHECK_EQ(std::count(window.base, window.base + window.bytes, 0), window.bytes);
  barrier();
  CHECK_MPI(window.write_epoch(target, 0, 9));
  barrier();
  CHECK_EQ(window.peek(0), 9);
}

}  // namespace

// Only the target knows its size, so the error may come from the call or from the unlock.
CASE(access_outside_the_window) {
  misuse_neighbour([](Window& window, int target) {
    MPI_Datatype far_apart = MPI_DATATYPE_NULL;
    MPI_Datatype backwards = MPI_DATATYPE_NULL;
    MPI_Type_vector(2, 1, 512, MPI_INT64_T, &far_apart);
    MPI_Type_vector(2, 1, -1, MPI_INT64_T, &backwards);
    MPI_Type_commit(&far_apart);
    MPI_Type_commit(&backwards);
    const MPI_Win win = window.win;
    const auto at = [&](MPI_Aint offset) { return window.at(target, offset); };
    const MPI_Aint last = at(window.bytes - kCell);
    Cell got[2] = {kUntouched, kUntouched};
    const auto attempt = [&](auto call, auto... arguments) {
      CHECK_MPI(window.lock(target));
      const int code = call(arguments..., win);
      const int closing = MPI_Win_unlock(target, win);
      return code != MPI_SUCCESS ? code : closing;
    };
    const MPI_Datatype type = MPI_INT64_T;
    CHECK_REFUSED(attempt(MPI_Put, kOnes, 1, type, target, last + 1, 1, type), MPI_ERR_RMA_RANGE);
    CHECK_REFUSED(attempt(MPI_Put, kOnes, 2, type, target, last, 2, type), MPI_ERR_RMA_RANGE);
    CHECK_REFUSED(attempt(MPI_Put, kOnes, 2, type, target, at(0), 1, far_apart), MPI_ERR_RMA_RANGE);
    CHECK_REFUSED(attempt(MPI_Put, kOnes, 2, type, target, at(0), 1, backwards), MPI_ERR_RMA_RANGE);
    CHECK_REFUSED(attempt(MPI_Put, kOnes, 2, type, target, LONG_MAX - 4, 2, type),
                  MPI_ERR_RMA_RANGE);
    CHECK_REFUSED(attempt(MPI_Get, got, 2, type, target, last, 2, type), MPI_ERR_RMA_RANGE);
    CHECK_REFUSED(attempt(MPI_Accumulate, kOnes, 2, type, target, last, 2, type, MPI_SUM),
                  MPI_ERR_RMA_RANGE);
    CHECK_REFUSED(attempt(MPI_Fetch_and_op, kOnes, got, type, target, last + kCell, MPI_SUM),
                  MPI_ERR_RMA_RANGE);
    CHECK_REFUSED(attempt(MPI_Compare_and_swap, kOnes, kOnes, got, type, target, last + kCell),
                  MPI_ERR_RMA_RANGE);
    const int negative = error_class_of(attempt(MPI_Put, kOnes, 1, type, target, -8, 1, type));
    CHECK(negative == MPI_ERR_DISP || negative == MPI_ERR_RMA_RANGE);
    // A long put whose first fragments would fit.
    const std::vector<Cell> many(100000, 1);
    CHECK_REFUSED(attempt(MPI_Put, many.data(), 100000, type, target, at(0), 100000, type),
                  MPI_ERR_RMA_RANGE);
    CHECK(got[0] == kUntouched && got[1] == kUntouched);
    MPI_Type_free(&far_apart);
    MPI_Type_free(&backwards);
  });
}

CASE(access_to_detached_memory) {
  StagedWindow window;
  CHECK_MPI(MPI_Win_detach(window.win, window.base));
  CHECK(MPI_Win_detach(window.win, window.base) != MPI_SUCCESS);
  barrier();
  const int target = (me + 1) % ranks;
  CHECK_MPI(window.lock(target));
  const int code = window.put(target, 0, 1);
  const int closing = window.unlock(target);
  CHECK_CLASS(code != MPI_SUCCESS ? code : closing, MPI_ERR_RMA_RANGE);
  barrier();
  CHECK_EQ(window.peek(0), 0);
}

CASE(calls_outside_their_epoch) {
  misuse_neighbour([](Window& window, int target) {
    const MPI_Win win = window.win;
    Cell got = 0;
    CHECK_REFUSED(window.put(target, 0, 1), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(window.add(target, 0, 1), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(window.get(target, 0, &got), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(window.flush(target), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(window.unlock(target), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(MPI_Win_flush_local(target, win), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(MPI_Win_flush_all(win), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(MPI_Win_unlock_all(win), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(MPI_Win_complete(win), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(MPI_Win_wait(win), MPI_ERR_RMA_SYNC);

    CHECK_MPI(window.lock(target));
    CHECK_REFUSED(window.lock(target), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(window.put(me, 0, 1), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(window.unlock(me), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(MPI_Win_lock_all(0, win), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(MPI_Win_unlock_all(win), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(MPI_Win_fence(0, win), MPI_ERR_RMA_SYNC);
    CHECK_MPI(window.unlock(target));

    CHECK_MPI(MPI_Win_lock_all(0, win));
    CHECK_REFUSED(MPI_Win_lock_all(0, win), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(window.lock(target), MPI_ERR_RMA_SYNC);
    CHECK_REFUSED(window.unlock(target), MPI_ERR_RMA_SYNC);
    CHECK_MPI(MPI_Win_unlock_all(win));
    CHECK_REFUSED(window.put(target, 0, 1), MPI_ERR_RMA_SYNC);
  });
}

static void sum_of_nothing(void*, void*, int*, MPI_Datatype*) {}

CASE(bad_arguments) {
  misuse_neighbour([](Window& window, int target) {
    const MPI_Win win = window.win;
    const MPI_Datatype type = MPI_INT64_T;
    MPI_Datatype uncommitted = MPI_DATATYPE_NULL;
    MPI_Op user_op = MPI_OP_NULL;
    MPI_Type_contiguous(2, type, &uncommitted);
    MPI_Op_create(sum_of_nothing, 1, &user_op);
    Cell got[2] = {};
    CHECK_REFUSED(window.lock(ranks), MPI_ERR_RANK);
    CHECK_REFUSED(window.lock(-77), MPI_ERR_RANK);
    CHECK_REFUSED(window.lock(target, 12345), MPI_ERR_LOCKTYPE);
    CHECK_REFUSED(window.lock(target, MPI_LOCK_SHARED, 1 << 30), MPI_ERR_ASSERT);
    CHECK_REFUSED(MPI_Win_lock(MPI_LOCK_SHARED, target, 0, MPI_WIN_NULL), MPI_ERR_WIN);
    CHECK_MPI(window.lock(target));
    CHECK_REFUSED(MPI_Put(kOnes, 1, type, ranks, 0, 1, type, win), MPI_ERR_RANK);
    CHECK_REFUSED(MPI_Put(kOnes, -1, type, target, 0, -1, type, win), MPI_ERR_COUNT);
    CHECK_REFUSED(MPI_Put(nullptr, 1, type, target, 0, 1, type, win), MPI_ERR_BUFFER);
    CHECK_REFUSED(MPI_Put(kOnes, 1, MPI_DATATYPE_NULL, target, 0, 1, type, win), MPI_ERR_TYPE);
    CHECK_REFUSED(MPI_Put(kOnes, 2, type, target, 0, 1, uncommitted, win), MPI_ERR_TYPE);
    CHECK(MPI_Put(kOnes, 4, type, target, 0, 1, type, win) != MPI_SUCCESS);
    CHECK(MPI_Get(got, 1, type, target, 0, 4, type, win) != MPI_SUCCESS);
    CHECK_REFUSED(MPI_Accumulate(kOnes, 1, type, target, 0, 1, MPI_DOUBLE, MPI_SUM, win),
                  MPI_ERR_TYPE);
    for (MPI_Op op : {MPI_OP_NULL, user_op, MPI_MAXLOC, MPI_NO_OP}) {
      CHECK_REFUSED(MPI_Accumulate(kOnes, 1, type, target, 0, 1, type, op, win), MPI_ERR_OP);
    }
    CHECK_REFUSED(MPI_Fetch_and_op(kOnes, got, MPI_DOUBLE, target, 0, MPI_BXOR, win), MPI_ERR_OP);
    MPI_Type_commit(&uncommitted);
    CHECK_REFUSED(MPI_Fetch_and_op(kOnes, got, uncommitted, target, 0, MPI_SUM, win), MPI_ERR_TYPE);
    CHECK_REFUSED(MPI_Compare_and_swap(kOnes, got, got + 1, MPI_DOUBLE, target, 0, win),
                  MPI_ERR_TYPE);
    int value = 0;
    MPI_Count count = 0;
    CHECK_REFUSED(MPIX_Win_reclaim_count(win, ranks, &value), MPI_ERR_RANK);
    CHECK_REFUSED(MPIX_Win_reclaim_info(win, target, 0, &value, &value, &count), MPI_ERR_ARG);
    CHECK_REFUSED(MPIX_Win_target_error(win, -77, &value), MPI_ERR_RANK);
    CHECK_REFUSED(MPI_Win_attach(win, got, sizeof got), MPI_ERR_RMA_FLAVOR);
    CHECK_MPI(window.unlock(target));
    MPI_Type_free(&uncommitted);
    MPI_Op_free(&user_op);
  });
}

// Only the holder's argument is bad, and every rank must hear of it rather than hang.
CASE(window_that_one_rank_cannot_have) {
  void* base = nullptr;
  MPI_Win win = MPI_WIN_NULL;
  const MPI_Aint petabyte = MPI_Aint{1} << 50;
  const auto allocate = [&](MPI_Aint size, int unit) {
    return MPI_Win_allocate(me == holder ? size : 64, me == holder ? unit : 1, MPI_INFO_NULL,
                            MPI_COMM_WORLD, &base, &win);
  };
  CHECK_REFUSED(allocate(petabyte, 1), MPI_ERR_NO_MEM);
  CHECK_REFUSED(allocate(petabyte >> 8, 1), MPI_ERR_NO_MEM);  // fits the address space
  CHECK_REFUSED(allocate(-1, 1), MPI_ERR_SIZE);
  CHECK_REFUSED(allocate(64, 0), MPI_ERR_DISP);
  CHECK(win == MPI_WIN_NULL);
  CHECK_REFUSED(MPI_Alloc_mem(petabyte, MPI_INFO_NULL, &base), MPI_ERR_NO_MEM);
  CHECK_REFUSED(MPI_Free_mem(&base), MPI_ERR_BASE);
  misuse_neighbour([](Window&, int) {});
}

CASE(shared_window_across_machines) {
  void* base = nullptr;
  MPI_Win win = MPI_WIN_NULL;
  CHECK(MPI_Win_allocate_shared(64, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win) != MPI_SUCCESS);
  misuse_neighbour([](Window&, int) {});
}

// The target takes away all access to memory that its window still names.
CASE(window_memory_that_is_gone) {
  void* memory = mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  MPI_Win win = MPI_WIN_NULL;
  CHECK_MPI(MPI_Win_create(memory, 4096, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win));
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (me == kTarget) CHECK_EQ(mprotect(memory, 4096, PROT_NONE), 0);
  barrier();
  if (me != kTarget) {
    Cell got = kUntouched;
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win));
    MPI_Get(&got, 1, MPI_INT64_T, kTarget, 0, 1, MPI_INT64_T, win);
    // Either result is true, as long as no value is made up.
    const int code = MPI_Win_unlock(kTarget, win);
    CHECK_EQ(got, code == MPI_SUCCESS ? 0 : kUntouched);
  }
  CHECK_MPI(MPI_Win_free(&win));
  misuse_neighbour([](Window&, int) {});
}
