// One rank's bugs and appetite must not reach the others.
#include <algorithm>
#include <csignal>

#include "harness/window.hpp"
#include "memory/arena_size.hpp"

using namespace test;

namespace {

constexpr MPI_Aint kBytes = 4 << 20;
constexpr std::uintptr_t kTebibyte = std::uintptr_t{1} << 40;

// Maps every other rank's window and mailbox into this one.
void visit_all(Window& window) {
  for (int rank = 0; rank < ranks; ++rank) {
    Cell cell = 0;
    for (int visit = 0; visit < 3; ++visit) CHECK_MPI(window.read_epoch(rank, 0, &cell));
    CHECK_MPI(MPI_Sendrecv_replace(&cell, 1, MPI_INT64_T, (me + rank) % ranks, 0,
                                   (me + ranks - rank) % ranks, 0, MPI_COMM_WORLD,
                                   MPI_STATUS_IGNORE));
  }
  barrier();
}

// Writes until something stops it.
[[gnu::no_sanitize_address]] void run_off(volatile unsigned char* at, long step) {
  std::signal(SIGSEGV, SIG_DFL);
  for (;; at += step) *at = 0;
}

void await_death_of(int rank) {
  CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_BYTE, rank, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
              MPIX_ERR_PROC_FAILED);
}

void check_filled(const unsigned char* base, MPI_Aint bytes) {
  CHECK_EQ(std::count(base, base + bytes, 7), bytes);
}

struct Area {
  std::uintptr_t start = 0;
  std::uintptr_t end = 0;
  bool in_arena = false;
  bool dumped = false;

  bool holds(const void* place) const {
    return reinterpret_cast<std::uintptr_t>(place) - start < end - start;
  }
};

std::vector<Area> list_areas() {
  std::vector<Area> areas;
  std::ifstream maps("/proc/self/smaps");
  for (std::string line; std::getline(maps, line);) {
    if (line.starts_with("VmFlags:")) areas.back().dumped = line.find(" dd") == line.npos;
    if (std::isupper(line[0]) != 0) continue;
    areas.push_back({std::stoull(line, nullptr, 16),
                     std::stoull(line.substr(line.find('-') + 1), nullptr, 16),
                     line.find("memfd:tidelock") != line.npos});
  }
  return areas;
}

long oom_score(int pid) {
  long score = -1;
  std::ifstream("/proc/" + std::to_string(pid) + "/oom_score") >> score;
  CHECK(score >= 0);
  return score;
}

}  // namespace

// The last rank runs off an array, or off its window, by `step=` bytes at a time.
CASE(an_overrun_reaches_no_other_window) {
  Window before(kBytes);
  visit_all(before);
  std::vector<unsigned char> array(kBytes);
  Window after(kBytes);
  visit_all(after);
  for (const Window* window : {&before, &after}) std::memset(window->base, 7, kBytes);
  barrier();
  if (me == ranks - 1) {
    run_off(option("from", "") == "array" ? array.data() : after.base,
            static_cast<long>(number("step", 1)));
  }
  await_death_of(ranks - 1);
  for (const Window* window : {&before, &after}) check_filled(window->base, kBytes);
}

CASE(an_overrun_stops_at_the_end_of_a_noncontiguous_segment) {
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  MPI_Info_set(info, "alloc_shared_noncontig", "true");
  unsigned char* base = nullptr;
  MPI_Win win = MPI_WIN_NULL;
  CHECK_MPI(MPI_Win_allocate_shared(5001, 1, info, MPI_COMM_WORLD, &base, &win));
  MPI_Info_free(&info);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  std::memset(base, 7, 5001);
  barrier();
  if (me == 1) run_off(base, static_cast<long>(number("step", 1)));
  await_death_of(1);
  check_filled(base, 5001);
  CHECK_MPI(MPI_Win_free(&win));
}

CASE(others_memory_is_distant_and_not_in_a_core_file) {
  Window own(kBytes);
  const Window shared(kBytes, "shared");
  visit_all(own);
  int foreign = 0;
  for (const Area& area : list_areas()) {
    if (!area.in_arena) continue;
    CHECK_EQ(area.dumped, area.holds(own.base) || area.holds(shared.base));
    CHECK(!area.dumped || area.end - area.start == kBytes);
    if (area.holds(own.base)) continue;
    ++foreign;
    for (const void* mine : std::initializer_list<const void*>{own.base, &foreign, &me}) {
      const auto address = reinterpret_cast<std::uintptr_t>(mine);
      CHECK(std::max(address, area.start) - std::min(address, area.start) > kTebibyte);
    }
  }
  CHECK(foreign > ranks);
}

// Each rank is on a machine of its own, and its engine has touched a window that the rank has not.
CASE(the_engine_is_the_last_choice_when_memory_runs_out) {
  constexpr int kLarge = 512 << 20;
  Window window(kLarge, "untouched");
  if (me == 0) {
    CHECK_MPI(window.epoch(1, [&] {
      for (int at = 0; at < kLarge; at += 4096) window.put(1, at / kCell, 1);
    }));
  }
  barrier();
  if (me == 1) CHECK(memory_kib(getppid(), "VmRSS") > memory_kib(getpid(), "VmRSS"));
  CHECK(oom_score(getpid()) > oom_score(getppid()));
}

// Killing rank 0 would free none of rank 1's pages, however many of them it has read.
CASE(a_reader_is_not_blamed_for_the_pages_of_others) {
  const MPI_Aint bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / 250;
  const Window window(me == 1 ? bytes : 0, "shared");
  if (me == 0) {
    std::vector<unsigned char> copy(1 << 20);
    for (MPI_Aint at = 0; at + std::ssize(copy) <= bytes; at += std::ssize(copy)) {
      CHECK_EQ(std::memcmp(copy.data(), window.base + at, copy.size()), 0);
    }
    const double deadline = now() + 20;
    for (int points = 1000; points > 997; sleep_for(0.05)) {
      CHECK(now() < deadline);
      std::ifstream("/proc/self/oom_score_adj") >> points;
    }
    CHECK(oom_score(getpid()) > oom_score(getppid()));
  }
  barrier();
}

CASE(a_dead_ranks_memory_is_freed) {
  const Window window(me == 1 ? 256 << 20 : 4096);
  CHECK(arena_mib() >= 256);
  barrier();
  if (me == 1) raise(SIGKILL);
  await_death_of(1);
  const double deadline = now() + 20;
  while (arena_mib() > 64) {
    CHECK(now() < deadline);
    sleep_for(0.01);
  }
}

int main(int argc, char** argv) { return run_program(argc, argv); }
