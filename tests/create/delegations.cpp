// Rank 0 waits inside MPI, and so makes the copies for rank 1's operations on its own memory.
#include <fcntl.h>
#include <mpi-ext.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cfenv>
#include <cfloat>
#include <cmath>
#include <csignal>

#include "create/pages.hpp"

using namespace test;

namespace {

constexpr int kOwner = 0;
constexpr int kOrigin = 1;
constexpr int kRows = 1024;

long from_owner(long value, int root = kOwner) {
  CHECK_MPI(MPI_Bcast(&value, 1, MPI_LONG, root, world));
  return value;
}

// One word in each page of the owner's window. The origin maps those pages too, to watch them.
class Column {
 public:
  Column() {
    int file = memfd_create("column", 0);
    CHECK_EQ(ftruncate(file, kRows * kPage), 0);
    const std::string path =
        "/proc/" + std::to_string(owner) + "/fd/" + std::to_string(from_owner(file));
    if (me == kOrigin) file = open(path.c_str(), O_RDWR);
    words = map_pages(kRows, MAP_SHARED, file);
    const MPI_Aint bytes = me == kOwner ? kRows * kPage : 0;
    if (option("window", "create") == "create") {
      CHECK_MPI(MPI_Win_create(words.data(), bytes, 1, MPI_INFO_NULL, world, &win));
    } else {
      CHECK_MPI(MPI_Win_create_dynamic(MPI_INFO_NULL, world, &win));
      CHECK_MPI(MPI_Win_attach(win, words.data(), bytes));
      start = from_owner(reinterpret_cast<MPI_Aint>(words.data()));
    }
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    MPI_Type_vector(kRows, 1, kPageWords, MPI_UINT64_T, &type);
    MPI_Type_commit(&type);
    if (me == kOrigin) {
      CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kOwner, 0, win));
      for (int i = 0; i < 3; ++i) CHECK_MPI(put(0));
    }
    barrier();
  }
  ~Column() {
    if (me == kOrigin) MPI_Win_unlock(kOwner, win);
    MPI_Type_free(&type);
    CHECK_MPI(MPI_Win_free(&win));
  }
  Column(const Column&) = delete;
  Column& operator=(const Column&) = delete;

  std::atomic_ref<std::uint64_t> operator[](int row) const {
    return std::atomic_ref(words[row * kPageWords]);
  }
  int count(std::uint64_t value, int first = 0) const {
    while (first < kRows && (*this)[first] == value) ++first;
    return first;
  }
  void begin_put(std::uint64_t value) {
    std::ranges::fill(values, value);
    CHECK_MPI(MPI_Put(values.data(), kRows, MPI_UINT64_T, kOwner, start, 1, type, win));
  }
  int put(std::uint64_t value) {
    begin_put(value);
    return MPI_Win_flush(kOwner, win);
  }
  // Each of the owner's next stores then takes a page fault.
  void slow_down() const {
    if (me == kOwner) CHECK_EQ(madvise(words.data(), words.size_bytes(), MADV_DONTNEED), 0);
  }

  const pid_t owner = static_cast<pid_t>(from_owner(getpid()));
  Words words;
  MPI_Win win = MPI_WIN_NULL;
  MPI_Aint start = 0;
  MPI_Datatype type = MPI_DATATYPE_NULL;
  std::vector<std::uint64_t> values = std::vector<std::uint64_t>(kRows);
};

#if defined(__x86_64__)

// Holds a process by the processor's breakpoints. Single steps would restart its sequence for ever.
class Debugger {
 public:
  explicit Debugger(pid_t process) : process_(process) {
    CHECK_EQ(ptrace(PTRACE_SEIZE, process, 0, 0), 0);
    interrupt();
  }
  ~Debugger() {
    if (!is_held()) interrupt();
    set(kControl, 0);
    CHECK_EQ(ptrace(PTRACE_DETACH, process_, 0, 0), 0);
  }
  Debugger(const Debugger&) = delete;
  Debugger& operator=(const Debugger&) = delete;

  void run_past_store_to(long address) {
    set(0, address);
    run(0x90001);  // the first, at a write of 8 bytes
  }
  // The store has three to five bytes.
  void run_to_store_before(long instruction) {
    for (int i = 0; i < 3; ++i) set(i, instruction - 3 - i);
    run(0x15);  // the first three, at execution
  }
  // Until `meanwhile` returns, the held thread looks like one that waits for a core: it could run,
  // shows no place, and gets no further.
  void divert_to(long function, const auto& meanwhile) {
    user_regs_struct own{};
    CHECK_EQ(ptrace(PTRACE_GETREGS, process_, 0, &own), 0);
    user_regs_struct other = own;
    other.rip = function;
    other.rsp = ((own.rsp - kPage) & -16) - 8;
    CHECK_EQ(ptrace(PTRACE_SETREGS, process_, 0, &other), 0);
    run(0);
    meanwhile();
    interrupt();
    CHECK_EQ(ptrace(PTRACE_SETREGS, process_, 0, &own), 0);
  }
  bool is_held() { return is_held_ = is_held_ || waitpid(process_, nullptr, __WALL | WNOHANG) > 0; }
  long instruction() const {
    return ptrace(PTRACE_PEEKUSER, process_, offsetof(user, regs.rip), 0);
  }

 private:
  static constexpr int kControl = 7;

  void set(int number, long value) const {
    CHECK_EQ(ptrace(PTRACE_POKEUSER, process_, offsetof(user, u_debugreg) + number * sizeof value,
                    value),
             0);
  }
  void run(long breakpoints) {
    set(kControl, breakpoints);
    is_held_ = false;
    CHECK_EQ(ptrace(PTRACE_CONT, process_, 0, 0), 0);
  }
  void interrupt() {
    CHECK_EQ(ptrace(PTRACE_INTERRUPT, process_, 0, 0), 0);
    CHECK_EQ(waitpid(process_, nullptr, __WALL), process_);
    is_held_ = true;
  }

  pid_t process_;
  bool is_held_ = false;
};

// The owner is held just after a store, whose word is then overwritten as another thread might, or
// just before one. The put must end meanwhile, and each word be stored once, and none late.
CASE(owner_is_held_midway) {
  constexpr int kRow = 300;
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  Column column;
  const long address = from_owner(reinterpret_cast<long>(&column.words[kRow * kPageWords]));
  const double began = now();
  long after_store = 0;
  for (long holds = 0; holds < number("holds", 20); holds = from_owner(holds, kOrigin)) {
    CHECK_MSG(now() - began < 30, "the owner made only %ld of the copies", holds);
    if (me == kOrigin) {
      const bool is_after = holds % 2 == 0;
      std::atomic<int> phase = 0;
      std::thread thread([&] {
        Debugger debugger(column.owner);
        is_after ? debugger.run_past_store_to(address) : debugger.run_to_store_before(after_store);
        for (phase = 1; column[kRow] == 0;) sleep_for(20e-6);
        for (column[kRow] = 2; phase != 2;) sleep_for(200e-6);
        for (int row = 0; row < kRows; ++row)
          CHECK_EQ(column[row].exchange(0), row == kRow ? 2 : 1);
        if (!debugger.is_held()) return;  // the owner came too late, and the engine did it all
        if (is_after) after_store = debugger.instruction();
        ++holds;
      });
      while (phase != 1) sleep_for(100e-6);
      CHECK_MPI(column.put(1));
      phase = 2;
      thread.join();
    }
    barrier();
    barrier();
    if (me == kOrigin) CHECK_EQ(column.count(0), kRows);
  }
}

[[noreturn]] void spin() {
  for (;;) asm volatile("pause");
}

// The owner makes a store and then gets no further for a long time, while the word is overwritten.
CASE(owner_starves_after_a_store) {
  constexpr int kRow = 300;
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  Column column;
  const long address = from_owner(reinterpret_cast<long>(&column.words[kRow * kPageWords]));
  const long function = from_owner(reinterpret_cast<long>(&spin));
  const double began = now();
  for (long waits = 0; waits == 0; waits = from_owner(waits, kOrigin)) {
    CHECK_MSG(now() - began < 30, "no put waited for the owner in %d s", 30);
    if (me != kOrigin) continue;
    std::atomic<int> phase = 0;
    std::thread thread([&] {
      Debugger debugger(column.owner);
      debugger.run_past_store_to(address);
      for (phase = 1; column[kRow] == 0;) sleep_for(20e-6);
      for (column[kRow] = 2; phase != 2 && !debugger.is_held();) sleep_for(20e-6);
      if (phase == 2) return;
      debugger.divert_to(function, [&] {
        sleep_for(0.03);
        if (phase == 2) return;  // the engine had already looked
        sleep_for(0.7);
        ++waits;
      });
    });
    while (phase != 1) sleep_for(100e-6);
    CHECK_MPI(column.put(1));
    phase = 2;
    thread.join();
    for (int row = 0; row < kRows; ++row) CHECK_EQ(column[row].exchange(0), row == kRow ? 2 : 1);
  }
}

#endif

// Each stop lasts until two more sums are complete.
CASE(sums_are_exact_through_stops) {
  Column column;
  if (me == kOrigin) {
    std::atomic<std::uint64_t> sums = 0;
    std::atomic<bool> is_over = false;
    std::thread stopper([&] {
      for (int stop = 0; stop < number("stops", 100); ++stop) {
        sleep_for(500e-6);
        kill(column.owner, SIGSTOP);
        for (const std::uint64_t before = sums; sums < before + 2;) sleep_for(100e-6);
        kill(column.owner, SIGCONT);
      }
      is_over = true;
    });
    const std::vector<std::uint64_t> ones(kRows, 1);
    for (; !is_over; ++sums) {
      CHECK_MPI(MPI_Get_accumulate(ones.data(), kRows, MPI_UINT64_T, column.values.data(), kRows,
                                   MPI_UINT64_T, kOwner, column.start, 1, column.type, MPI_SUM,
                                   column.win));
      CHECK_MPI(MPI_Win_flush(kOwner, column.win));
      CHECK_EQ(std::ranges::count(column.values, sums.load()), kRows);
      CHECK_EQ(column[kRows - 1].load(), sums + 1);
    }
    stopper.join();
  }
  barrier();
}

// Some stops find the owner in its handler, with a store announced that it will never make.
CASE(puts_to_a_protected_page_fail_through_stops) {
  Column column;
  if (me == kOwner) CHECK_EQ(mprotect(&column.words[kPageWords], kPage, PROT_READ), 0);
  barrier();
  if (me == kOrigin) {
    std::atomic<std::uint64_t> puts = 0;
    std::atomic<bool> is_over = false;
    std::thread stopper([&] {
      for (int stop = 0; stop < number("stops", 200); ++stop) {
        sleep_for(500e-6);
        kill(column.owner, SIGSTOP);
        for (const std::uint64_t before = puts; puts < before + 2;) sleep_for(100e-6);
        kill(column.owner, SIGCONT);
      }
      is_over = true;
    });
    while (!is_over) {
      CHECK_CLASS(column.put(puts + 1), MPI_ERR_RMA_RANGE);
      CHECK_EQ(column.count(++puts), 1);
      MPI_Win_unlock(kOwner, column.win);
      CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kOwner, 0, column.win));
    }
    stopper.join();
  }
  barrier();
}

// The origin dies while the owner is storing for it.
CASE(report_has_what_was_stored) {
  Column column;
  const auto origin = static_cast<pid_t>(from_owner(getpid(), kOrigin));
  column.slow_down();
  barrier();
  if (me == kOrigin) {
    column.begin_put(1);
    MPI_Win_flush_local(kOwner, column.win);
    pause();
  }
  std::thread killer([&] {
    while (column[0] == 0) sleep_for(20e-6);
    kill(origin, SIGKILL);
  });
  CHECK(MPI_Barrier(world) != MPI_SUCCESS);
  killer.join();
  CHECK_CLASS(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kOwner, 0, column.win), MPIX_ERR_LOCK_RECLAIMED);
  CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kOwner, 0, column.win));
  int reports = 0;
  CHECK_MPI(MPIX_Win_reclaim_count(column.win, kOwner, &reports));
  CHECK_EQ(reports, 1);
  std::array<MPI_Aint, kRows> offsets{};
  std::array<MPI_Aint, kRows> lengths{};
  std::array<int, kRows> flags{};
  CHECK_MPI(MPIX_Win_reclaim_ranges(column.win, kOwner, 0, kRows, offsets.data(), lengths.data(),
                                    flags.data()));
  for (int row = 0; row < kRows; ++row) {
    CHECK_EQ(lengths[row], 8 * column[row]);
    CHECK_EQ(offsets[row], column[row] * (column.start + row * kPage));
    CHECK_EQ(flags[row], 0);
  }
  CHECK_MPI(MPI_Win_unlock(kOwner, column.win));
}

std::atomic<int> own_faults = 0;

template <int Weight>
void handle_faults() {
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO;
  action.sa_sigaction = [](int, siginfo_t* info, void*) {
    own_faults += Weight;
    mprotect(info->si_addr, kPage, PROT_READ | PROT_WRITE);
  };
  CHECK_EQ(sigaction(SIGSEGV, &action, nullptr), 0);
}

// The program's handler gets its own faults and no others, be it set before the library's or after.
CASE(a_protected_page_is_an_error) {
  constexpr int kProtected = 700;
  handle_faults<1>();
  for (const int expected : {1, 11}) {
    Column column;
    if (me == kOwner)
      CHECK_EQ(mprotect(&column.words[kProtected * kPageWords], kPage, PROT_NONE), 0);
    barrier();
    if (me == kOrigin) {
      if (option("call", "put") == "put") {
        CHECK_CLASS(column.put(1), MPI_ERR_RMA_RANGE);
        CHECK_EQ(column.count(1), kProtected);
      } else {
        CHECK_MPI(MPI_Get(column.values.data(), kRows, MPI_UINT64_T, kOwner, column.start, 1,
                          column.type, column.win));
        CHECK_CLASS(MPI_Win_flush(kOwner, column.win), MPI_ERR_RMA_RANGE);
      }
      CHECK_EQ(column.count(0, kProtected), kRows);
    }
    barrier();
    if (me == kOwner) column[kProtected] = 1;
    CHECK_EQ(own_faults.load(), me == kOwner ? expected : 0);
    handle_faults<10>();
  }
}

// Enough of them that the owner makes some.
void put_often(Column& column) {
  barrier();
  for (int i = 0; i < 20 && me == kOrigin; ++i) CHECK_MPI(column.put(0));
  barrier();
}

void put_onto_protected_page(Column& column) {
  if (me == kOwner) CHECK_EQ(mprotect(&column.words[700 * kPageWords], kPage, PROT_NONE), 0);
  barrier();
  for (int i = 0; i < 20 && me == kOrigin; ++i) {
    CHECK_CLASS(column.put(1), MPI_ERR_RMA_RANGE);
    MPI_Win_unlock(kOwner, column.win);
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kOwner, 0, column.win));
  }
  barrier();
}

CASE(a_handler_is_put_back_by_signal) {
  Column column;
  put_often(column);
  std::signal(SIGSEGV, std::signal(SIGSEGV, SIG_IGN));
  put_onto_protected_page(column);
}

// It keeps the library's as the one to pass faults on to, and the two must not call each other.
CASE(a_handler_that_is_set_again_runs_once) {
  handle_faults<1>();
  struct sigaction own {};
  struct sigaction kept {};
  struct sigaction last {};
  sigaction(SIGSEGV, nullptr, &own);
  Column column;
  put_often(column);
  sigaction(SIGSEGV, &own, &kept);
  put_often(column);
  sigaction(SIGSEGV, nullptr, &last);
  CHECK(last.sa_sigaction == own.sa_sigaction);
  siginfo_t fault{};
  fault.si_code = SEGV_MAPERR;
  if (kept.sa_sigaction != own.sa_sigaction) kept.sa_sigaction(SIGSEGV, &fault, nullptr);
  CHECK_EQ(own_faults.load(), 0);
}

CASE(a_blocked_signal_stays_pending) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGBUS);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::raise(SIGBUS);
  Column column;
  put_often(column);
  put_onto_protected_page(column);
  sigpending(&signals);
  CHECK_EQ(sigismember(&signals, SIGBUS), 1);
}

CASE(the_owners_rounding_and_traps_are_its_own) {
  Column column;
  if (me == kOwner) {
    std::fesetround(FE_UPWARD);
    feenableexcept(FE_OVERFLOW);
  }
  const int traps = fegetexcept();
  MPI_Datatype doubles = MPI_DATATYPE_NULL;
  MPI_Type_vector(kRows, 1, kPageWords, MPI_DOUBLE, &doubles);
  MPI_Type_commit(&doubles);
  barrier();
  for (int i = 0; i < 50 && me == kOrigin; ++i) {
    std::vector<double> terms(kRows, i == 0 ? 1 : DBL_MIN);
    terms[1] = DBL_MAX / 30;
    CHECK_MPI(MPI_Accumulate(terms.data(), kRows, MPI_DOUBLE, kOwner, column.start, 1, doubles,
                             MPI_SUM, column.win));
    CHECK_MPI(MPI_Win_flush(kOwner, column.win));
  }
  MPI_Type_free(&doubles);
  barrier();
  if (me == kOwner) {
    CHECK_EQ(column[0].load(), std::bit_cast<std::uint64_t>(1.0));
    CHECK(std::isinf(std::bit_cast<double>(column[1].load())));
  }
  put_onto_protected_page(column);
  if (me != kOwner) return;
  CHECK_EQ(std::fetestexcept(FE_OVERFLOW), 0);
  CHECK_EQ(std::fegetround(), FE_UPWARD);
  CHECK_EQ(fegetexcept(), traps);
}

// It fits one record, but is several pieces for a gate.
CASE(a_sum_that_ends_outside_changes_nothing) {
  constexpr int kPages = 8;
  const Column column;
  if (me == kOrigin) {
    const std::vector<std::uint64_t> ones(kPages * kPageWords + 1, 1);
    const int count = static_cast<int>(ones.size());
    const int error = MPI_Accumulate(ones.data(), count, MPI_UINT64_T, kOwner,
                                     column.start + (kRows - kPages) * MPI_Aint{kPage}, count,
                                     MPI_UINT64_T, MPI_SUM, column.win);
    CHECK_CLASS(error != MPI_SUCCESS ? error : MPI_Win_flush(kOwner, column.win),
                MPI_ERR_RMA_RANGE);
    CHECK_EQ(column.count(0), kRows);
  }
  barrier();
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
