// Each rank of the second half writes to its own partner in the first half, until a timer kills it
// or, with `signal=stop`, stops it. The partner then compares its memory with the report, byte by
// byte. One host only: the pairs share their progress through the file `board=`.
#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <complex>
#include <random>
#include <span>

#include "scenario.hpp"
#include "timer.hpp"

using namespace test;

namespace {

using Element = std::complex<double>;  // 16 bytes, so that no single store writes it whole

struct Progress {
  std::atomic<int> pid;
  std::atomic<int> started;  // those of the pair that have left the window's barrier
  std::atomic<int> saved;    // the last round that a flush or unlock returned success for
  std::atomic<bool> checked;
  std::atomic<int> last_error;
  std::atomic<bool> finished;
};

// In round r, every element of the footprint goes from value_after(r - 1) to value_after(r).
// The sums are exact.
Element value_after(int round) { return {round * 0x1.010101p0, round * 0x1.030507p1}; }

struct Style {
  explicit Style(std::mt19937& random)
      : adds(random() % 2 == 0),
        fetches(adds && random() % 3 == 0),
        calls(1 + static_cast<int>(random() % 3)),
        count(1 << (random() % 4 == 0 ? random() % 14 : random() % 5)),
        stride(1 + static_cast<int>(random() % 2)),
        rounds_per_epoch(random() % 3 == 0 ? 5 : 1),
        lock(random() % 4 == 0 ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE) {}

  bool writes(int element) const {
    return element % stride == 0 && element < calls * count * stride;
  }

  bool adds;
  bool fetches;
  int calls;
  int count;
  int stride;
  int rounds_per_epoch;
  int lock;
};

void issue_round(const Window& window, int target, const Style& style, MPI_Datatype shape,
                 const Element* values, Element* fetched) {
  const MPI_Datatype type = MPI_C_DOUBLE_COMPLEX;
  for (int call = 0; call < style.calls; ++call) {
    const MPI_Aint at =
        window.at(target, call * style.count * style.stride * MPI_Aint{sizeof(Element)});
    const int n = style.count;
    if (style.fetches) {
      MPI_Get_accumulate(values, n, type, fetched + call * n, n, type, target, at, 1, shape,
                         MPI_SUM, window.win);
    } else if (style.adds) {
      MPI_Accumulate(values, n, type, target, at, 1, shape, MPI_SUM, window.win);
    } else {
      MPI_Put(values, n, type, target, at, 1, shape, window.win);
    }
  }
}

void write_until_struck(Window& window, int target, const Style& style, Progress& progress,
                        long delay) {
  MPI_Datatype shape = MPI_DATATYPE_NULL;
  MPI_Type_vector(style.count, 1, style.stride, MPI_C_DOUBLE_COMPLEX, &shape);
  MPI_Type_commit(&shape);
  std::vector<Element> values(style.count, value_after(1));
  std::vector<Element> fetched(style.count * style.calls);
  int error = MPI_SUCCESS;
  bool open = false;
  for (int round = 1; error == MPI_SUCCESS && !progress.checked; ++round) {
    if (round == 3) signal_after(option("signal", "kill") == "kill" ? SIGKILL : SIGSTOP, delay);
    if (!style.adds) std::ranges::fill(values, value_after(round));
    if (!open) CHECK_MPI(window.lock(target, style.lock));
    issue_round(window, target, style, shape, values.data(), fetched.data());
    open = round % style.rounds_per_epoch != 0;
    error = open ? window.flush(target) : window.unlock(target);
    if (error == MPI_SUCCESS) progress.saved = round;
  }
  if (open) window.unlock(target);
  progress.last_error = error;
  progress.finished = true;
  MPI_Type_free(&shape);
}

bool is_stopped(int pid) {
  std::ifstream stat("/proc/" + std::to_string(pid) + "/stat");
  std::string word;
  stat >> word >> word >> word;
  return word == "T";
}

void check_memory(const Window& window, const Style& style, int saved, const Ranges& ranges) {
  const auto* memory = reinterpret_cast<const Element*>(window.base);
  std::vector<bool> reported(window.bytes);
  for (const Range& range : ranges) {
    CHECK_EQ(range.flags, 0);
    CHECK_MSG(!style.adds || (range.offset % 16 == 0 && range.length % 16 == 0),
              "a split element in %s", describe(ranges).c_str());
    std::fill_n(reported.begin() + range.offset, range.length, true);
  }
  // With no ranges, the round in progress may have been saved just before the signal.
  const bool ahead = ranges.empty() && memory[0] == value_after(saved + 1);
  const Element values[3] = {0, value_after(saved + (ahead ? 1 : 0)), value_after(saved + 1)};
  for (MPI_Aint byte = 0; byte < window.bytes; ++byte) {
    const bool written = style.writes(static_cast<int>(byte / 16));
    const Element& expected = values[!written ? 0 : reported[byte] ? 2 : 1];
    CHECK_MSG((written || !reported[byte]) &&
                  window.base[byte] == reinterpret_cast<const unsigned char*>(&expected)[byte % 16],
              "byte %ld is wrong after %d saved rounds, with ranges %.200s",
              static_cast<long>(byte), saved, describe(ranges).c_str());
  }
}

std::vector<Report> examine(Window& window, int victim, const Style& style, Progress& progress) {
  const bool killed = option("signal", "kill") == "kill";
  if (killed) {
    CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_BYTE, victim, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
                MPIX_ERR_PROC_FAILED);
  }
  while (!killed && !is_stopped(progress.pid)) sleep_for(0.05);
  if (!killed) sleep_for(0.2);  // for a request that it had just made
  if (window.lock(me) == MPIX_ERR_LOCK_RECLAIMED) CHECK_MPI(window.lock(me));
  std::vector<Report> reports = window.reports(me);
  CHECK(reports.size() <= 1);
  const int saved = progress.saved;
  check_memory(window, style, saved, reports.empty() ? Ranges{} : reports[0].ranges);
  CHECK_MPI(MPIX_Win_repaired(window.win, me));
  std::memset(window.base, 0, window.bytes);
  CHECK_MPI(window.unlock(me));
  if (killed) return reports;

  progress.checked = true;
  CHECK_EQ(kill(progress.pid, SIGCONT), 0);
  while (!progress.finished) sleep_for(0.01);
  window.hold(me);
  // Without a report it held no lock, and may since have finished a round in an epoch of its own.
  if (!reports.empty())
    CHECK_EQ(std::count(window.base, window.base + window.bytes, 0), window.bytes);
  if (!reports.empty() && !reports[0].ranges.empty())
    CHECK_CLASS(progress.last_error, MPIX_ERR_LOCK_LOST);
  CHECK_MPI(window.unlock(me));
  return reports;
}

}  // namespace

CASE(instruction) {
  const int pairs = ranks / 2;
  const int pair = me % pairs;
  const int file = open(option("board", "").c_str(), O_RDWR);
  void* board =
      mmap(nullptr, pairs * sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  CHECK(board != MAP_FAILED);
  Progress& progress = static_cast<Progress*>(board)[pair];
  std::mt19937 random(static_cast<unsigned>(number("seed", 1)) * 4096 + pair);
  const Style style(random);
  if (me >= pairs) progress.pid = getpid();
  Window window((style.calls * style.count * style.stride + 8) * MPI_Aint{sizeof(Element)});
  ++progress.started;
  for (const Progress& other : std::span(static_cast<Progress*>(board), pairs)) {
    while (other.started < 2) sleep_for(0.005);
  }
  sleep_for(0.004 * pair);  // few at a time, so that they really run
  std::vector<Report> reports;
  if (me < pairs) {
    reports = examine(window, me + pairs, style, progress);
  } else {
    write_until_struck(window, pair, style, progress, static_cast<long>(random() % 1000000));
  }
  const Survivors survivors;
  const double examined = survivors.reduce(me < pairs, MPI_SUM);
  const double reported = survivors.reduce(!reports.empty(), MPI_SUM);
  const double ranged = survivors.reduce(!reports.empty() && !reports[0].ranges.empty(), MPI_SUM);
  if (me != 0) return;
  verdict("instruction", examined == pairs,
          {{"struck", examined}, {"reports", reported}, {"reports_with_ranges", ranged}});
}
