// Every operation leaves by itself, even if it is the last call that its origin makes for a while.
#include <functional>
#include <optional>

#include "stage.hpp"

using namespace test;

namespace {

constexpr int kCells = 40'000;     // several records, of which the last is not full
constexpr int kMark = kCells - 1;  // every write ends at this cell
constexpr int kClock = kCells;     // the target keeps the time here, so a read says when it came
constexpr double kFirstSilence = 0.1;

struct Operation {
  const char* name;
  bool writes;
  bool has_request;
  std::function<int()> call;
};

Cell microseconds() { return static_cast<Cell>(now() * 1e6); }
bool has_locks() { return option("lock", "") != "fence" && option("lock", "") != "start"; }

// The holder is the origin, and the target watches its own memory.
class Trials {
 public:
  Trials() {
    MPI_Type_vector(kCells / 2, 1, 2, kType, &every_second_);
    MPI_Type_commit(&every_second_);
  }
  ~Trials() { MPI_Type_free(&every_second_); }

  std::vector<Operation> operations() {
    const Cell* ones = ones_.data();
    const MPI_Win win = window_.win;
    const MPI_Aint mark = kMark * kCell;
    const MPI_Aint clock = kClock * kCell;
    const auto write = [](const char* name, auto call) {
      return Operation{name, true, false, call};
    };
    const auto read = [](const char* name, auto call) {
      return Operation{name, false, false, call};
    };
    const auto requested = [](Operation operation) {
      operation.has_request = true;
      return operation;
    };
    return {
        write("put", [=] { return MPI_Put(ones, 1, kType, kTarget, mark, 1, kType, win); }),
        write("long_put",
              [=] { return MPI_Put(ones, kCells, kType, kTarget, 0, kCells, kType, win); }),
        write("strided_put",
              [=, this] {
                return MPI_Put(ones, kCells / 2, kType, kTarget, kCell, 1, every_second_, win);
              }),
        write(
            "accumulate",
            [=] { return MPI_Accumulate(ones, 1, kType, kTarget, mark, 1, kType, MPI_SUM, win); }),
        write("get_accumulate",
              [=, this] {
                return MPI_Get_accumulate(ones, 1, kType, &result_, 1, kType, kTarget, mark, 1,
                                          kType, MPI_SUM, win);
              }),
        write("fetch_and_op",
              [=, this] {
                return MPI_Fetch_and_op(ones, &result_, kType, kTarget, mark, MPI_SUM, win);
              }),
        write("compare_and_swap",
              [=, this] {
                return MPI_Compare_and_swap(ones, &zero_, &result_, kType, kTarget, mark, win);
              }),
        read("get",
             [=, this] { return MPI_Get(&result_, 1, kType, kTarget, clock, 1, kType, win); }),
        read("fetch",
             [=, this] {
               return MPI_Fetch_and_op(ones, &result_, kType, kTarget, clock, MPI_NO_OP, win);
             }),
        requested(write("rput",
                        [=, this] {
                          return MPI_Rput(ones, 1, kType, kTarget, mark, 1, kType, win, &request_);
                        })),
        requested(write("raccumulate",
                        [=, this] {
                          return MPI_Raccumulate(ones, 1, kType, kTarget, mark, 1, kType, MPI_SUM,
                                                 win, &request_);
                        })),
        requested(write("rget_accumulate",
                        [=, this] {
                          return MPI_Rget_accumulate(ones, 1, kType, &result_, 1, kType, kTarget,
                                                     mark, 1, kType, MPI_SUM, win, &request_);
                        })),
        requested(read("rget",
                       [=, this] {
                         return MPI_Rget(&result_, 1, kType, kTarget, clock, 1, kType, win,
                                         &request_);
                       })),
    };
  }

  // Collective. Returns the seconds from the call's return until the target had the operation, if
  // that was within `silence`, for which the origin makes no call.
  std::optional<double> delay_of(const Operation& operation, double silence) {
    const std::string over = "over" + std::to_string(++trials_);
    volatile Cell* own = reinterpret_cast<Cell*>(window_.base);
    own[kMark] = 0;
    own[kClock] = microseconds();
    barrier();
    open();
    enum { kIssued, kArrived };
    Cell times[2] = {};
    if (me == holder) {
      CHECK_MPI(operation.call());
      times[kIssued] = microseconds();
      sleep_for(silence);
      cue(over);
      await("stopped_" + over);
    } else {
      // The clock stops at 0 before the origin's next call.
      for (bool last = false; !last; sleep_for(0.0005)) {
        last = cued(over);
        if (own[kMark] == 1 && times[kArrived] == 0) times[kArrived] = microseconds();
        own[kClock] = last ? 0 : microseconds();
      }
      cue("stopped_" + over);
    }
    CHECK_MPI(MPI_Wait(&request_, MPI_STATUS_IGNORE));
    close();
    if (me == holder && !operation.writes) times[kArrived] = result_;
    CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, times, 2, kType, MPI_MAX, MPI_COMM_WORLD));
    if (times[kArrived] == 0) return std::nullopt;
    return static_cast<double>(times[kArrived] - times[kIssued]) / 1e6;
  }

 private:
  void open() const {
    if (option("lock", "") == "fence") {
      CHECK_MPI(MPI_Win_fence(0, window_.win));
    } else if (option("lock", "") == "start") {
      MPI_Group other = group_of(me == holder ? kTarget : holder);
      CHECK_MPI((me == holder ? MPI_Win_start : MPI_Win_post)(other, 0, window_.win));
      MPI_Group_free(&other);
    } else if (me == holder) {
      open_epoch(window_);
      if (number("flushed", 0) != 0) CHECK_MPI(window_.flush(kTarget));
    }
  }

  void close() const {
    if (option("lock", "") == "fence") {
      CHECK_MPI(MPI_Win_fence(MPI_MODE_NOSUCCEED, window_.win));
    } else if (option("lock", "") == "start") {
      CHECK_MPI((me == holder ? MPI_Win_complete : MPI_Win_wait)(window_.win));
    } else if (me == holder) {
      CHECK_MPI(close_epoch(window_));
    }
  }

  static inline const MPI_Datatype kType = MPI_INT64_T;
  const StagedWindow window_{(kCells + 1) * kCell};
  const std::vector<Cell> ones_ = std::vector<Cell>(kCells, 1);
  const Cell zero_ = 0;
  Cell result_ = 0;
  MPI_Request request_ = MPI_REQUEST_NULL;
  MPI_Datatype every_second_ = MPI_DATATYPE_NULL;
  int trials_ = 0;
};

}  // namespace

// On two ranks. `lock=` may also be fence or start, and `flushed=1` waits for the grant first.
// A busy host gets longer silences. An operation that needs a further call misses them all.
CASE(every_operation_leaves_without_a_further_call) {
  Trials trials;
  for (const Operation& operation : trials.operations()) {
    if (operation.has_request && !has_locks()) continue;
    std::optional<double> delay;
    for (double silence = kFirstSilence; !delay; silence *= 2) {
      CHECK_MSG(silence < kBound, "%s waited for a further call", operation.name);
      delay = trials.delay_of(operation, silence);
    }
    if (me == holder) printf("%s arrived after %.1f ms\n", operation.name, *delay * 1e3);
  }
}
