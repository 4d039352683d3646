// Keeps all of the engine's threads busy at once, so that a sanitizer can see what they share.
#include <random>

#include "harness/window.hpp"

namespace test {
namespace {

constexpr int kCells = 1 << 15;
constexpr int kEpochs = 30;
constexpr int kFaultyRound = 1;

// A call may fail only for a reason that the fault explains.
void attempt(int code) {
  const int error = error_class_of(code);
  CHECK_MSG(error == MPI_SUCCESS || error == MPIX_ERR_PROC_FAILED ||
                error == MPIX_ERR_UNREACHABLE || error == MPIX_ERR_LOCK_LOST ||
                error == MPIX_ERR_LOCK_RECLAIMED,
            "a call gave class %d", error);
}

class Round {
 public:
  Round(const std::string& flavour, MPI_Comm comm)
      : comm_(comm), window_(kCells * kCell, flavour, comm) {
    MPI_Comm_rank(comm, &rank_);
    MPI_Comm_size(comm, &size_);
  }

  void save_and_restore(int step) {
    MPI_Count restored = -1;
    CHECK_MPI(MPIX_Win_checkpoint(window_.win, "field", step));
    CHECK_MPI(MPIX_Win_restore(window_.win, "field", &restored));
    CHECK_EQ(restored, step);
  }

  void pass_messages() {
    for (const int cells : {1, 1000, kCells}) {
      for (int shift = 1; shift < size_; shift += 3) {
        CHECK_MPI(MPI_Sendrecv_replace(cells_.data(), cells, MPI_INT64_T, (rank_ + shift) % size_,
                                       0, (rank_ + size_ - shift) % size_, 0, comm_,
                                       MPI_STATUS_IGNORE));
      }
    }
  }

  void await_fault() {
    const bool victim = rank_ == size_ - 1;
    if (victim) window_.hold(0);
    CHECK_MPI(MPI_Barrier(comm_));
    // Nobody may still be in that barrier when the fault strikes.
    printf("rank %d is in the faulty round\n", me);
    if (victim) {
      do window_.put(0, 0, me);
      while (window_.flush(0) == MPI_SUCCESS);
      attempt(MPI_Win_unlock(0, window_.win));
    } else if (rank_ == 1) {
      visit(0);
    }
  }

  // Goes on until every rank has had its share. Rank 0's lock is left to await_fault().
  void run_epochs() {
    const auto visit_any = [&] { visit(1 + static_cast<int>(random_() % (size_ - 1))); };
    for (int i = 0; i < kEpochs; ++i) visit_any();
    MPI_Request everyone = MPI_REQUEST_NULL;
    attempt(MPI_Ibarrier(comm_, &everyone));
    for (int done = 0; everyone != MPI_REQUEST_NULL; visit_any()) {
      attempt(MPI_Test(&everyone, &done, MPI_STATUS_IGNORE));
    }
  }

 private:
  void visit(int target) {
    const int type = random_() % 2 == 0 ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED;
    const int cells = random_() % 8 == 0 ? kCells : 1 + static_cast<int>(random_() % 64);
    attempt(window_.epoch(
        target, [&] { attempt(operate(target, cells)); }, type));
  }

  int operate(int target, int cells) {
    const MPI_Aint at = window_.at(target, 0);
    MPI_Datatype type = MPI_INT64_T;
    MPI_Win win = window_.win;
    switch (random_() % 5) {
      case 0:
        return MPI_Put(cells_.data(), cells, type, target, at, cells, type, win);
      case 1:
        return MPI_Get(cells_.data(), cells, type, target, at, cells, type, win);
      case 2:
        return MPI_Accumulate(cells_.data(), cells, type, target, at, cells, type, MPI_BXOR, win);
      case 3:
        return scatter_bytes(target, cells);
      default:
        return MPI_Fetch_and_op(cells_.data(), &cells_[1], type, target, at, MPI_BXOR, win);
    }
  }

  // So dear that a worker leaves the rest of a link's input for later, and for any other worker.
  int scatter_bytes(int target, int count) {
    MPI_Datatype column = MPI_DATATYPE_NULL;
    MPI_Type_vector(count, 1, kCell, MPI_BYTE, &column);
    MPI_Type_commit(&column);
    const int code = MPI_Put(cells_.data(), count, MPI_BYTE, target, window_.at(target, 0), 1,
                             column, window_.win);
    MPI_Type_free(&column);
    return code;
  }

  MPI_Comm comm_;
  int rank_ = 0;
  int size_ = 0;
  std::minstd_rand random_{me + 1U};
  std::vector<Cell> cells_ = std::vector<Cell>(kCells, me);
  Window window_;
};

}  // namespace

// In one round the last rank holds rank 0's lock until a fault takes it, and rank 1 waits for it.
CASE(through_a_fault) {
  announce_ready();
  MPI_Comm comm = MPI_COMM_WORLD;
  for (int step = 0; const std::string flavour : {"malloc", "allocate", "dynamic", "allocate"}) {
    {
      Round round(flavour, comm);
      if (flavour != "dynamic") round.save_and_restore(step);
      round.pass_messages();
      if (step++ == kFaultyRound) round.await_fault();
      round.run_epochs();
    }
    const int error = error_class_of(MPIX_Comm_shrink(comm, &comm));
    if (error == MPIX_ERR_UNREACHABLE) {
      printf("rank %d is expelled\n", me);
      return;
    }
    CHECK_MPI(error);
  }
  printf("rank %d is done\n", me);
  while (access(option("until", ".").c_str(), F_OK) != 0) sleep_for(0.01);
}

// Lasts many times as long as rank 0's machine takes to find itself crowded, and to call for
// relays.
CASE(crowd) {
  Window window;
  Cell added = 0;
  for (const double end = now() + 3; now() < end; ++added) {
    CHECK_MPI(window.epoch(
        0, [&] { window.add(0, 0, 1); }, MPI_LOCK_SHARED));
  }
  CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &added, 1, MPI_INT64_T, MPI_SUM, MPI_COMM_WORLD));
  if (me == 0) CHECK_EQ(window.peek(0), added);
}

}  // namespace test

int main(int argc, char** argv) {
  test::join_job(argc, argv);
  test::run_case(argc, argv);
  MPI_Finalize();  // fails on an expelled rank
}
