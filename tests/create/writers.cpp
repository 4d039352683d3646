// Everyone else who may write or read a window's pages while they move, in either direction.
#include <sys/time.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "create/pages.hpp"

using namespace test;

namespace {

constexpr std::size_t kPages = 1024;

// Adds 1 to the first word of each page in turn, so that any lost write shows in the sum.
struct Tally {
  void step() {
    volatile std::uint64_t& word = words[steps % kPages * kPageWords];
    word = word + 1;
    steps = steps + 1;
  }
  void check() const {
    std::uint64_t sum = 0;
    for (std::size_t page = 0; page < kPages; ++page) sum += words[page * kPageWords];
    CHECK_EQ(sum, steps);
  }

  Words words = map_pages(kPages);
  std::atomic<std::uint64_t> steps = 0;
};

std::jthread keep_writing(Tally& tally) {
  std::jthread thread([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) tally.step();
  });
  while (tally.steps < kPages) std::this_thread::yield();
  return thread;
}

CASE(a_thread_prevents_the_move) {
  Tally tally;
  {
    const std::jthread writer = keep_writing(tally);
    MPI_Win win = create(tally.words);
    CHECK(!is_adopted(tally.words.data()));
    CHECK_MPI(MPI_Win_free(&win));
  }
  tally.check();
}

CASE(a_later_thread_loses_nothing) {
  Tally tally;
  outlast_cost_of([&] {
    MPI_Win win = create(tally.words);
    CHECK(is_adopted(tally.words.data()));
    const std::jthread writer = keep_writing(tally);
    CHECK_MPI(MPI_Win_free(&win));
    CHECK(!is_adopted(tally.words.data()));
  });
  tally.check();
  live_through(tally.words, false);
  CHECK_EQ(madvise(tally.words.data(), kPage, MADV_DONTNEED), 0);
  CHECK_EQ(tally.words[1], 0);
}

CASE(a_signal_handler_loses_nothing) {
  static Tally tally;
  const auto handler = [](int) { tally.step(); };
  for (std::size_t page = 0; page < kPages; ++page) tally.step();
  signal(SIGALRM, handler);
  const itimerval often{{0, 200}, {0, 200}};
  setitimer(ITIMER_REAL, &often, nullptr);
  MPI_Win win = create(tally.words);
  CHECK(is_adopted(tally.words.data()));
  CHECK_MPI(MPI_Win_free(&win));
  signal(SIGALRM, SIG_IGN);
  tally.check();
}

// Rank 1 streams additions to rank 0's `counter` through `win`, while rank 0 runs `change`.
template <class Change>
void add_during(MPI_Win win, MPI_Aint place, std::uint64_t& counter, Change change) {
  constexpr int kAdditions = 20000;
  static const std::uint64_t one = 1;
  counter = 0;
  CHECK_MPI(MPI_Bcast(&place, 1, MPI_AINT, 0, world));
  if (me == 1) {
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win));
    for (int i = 0; i < kAdditions; ++i) {
      CHECK_MPI(MPI_Accumulate(&one, 1, MPI_UINT64_T, 0, place, 1, MPI_UINT64_T, MPI_SUM, win));
    }
    CHECK_MPI(MPI_Win_unlock(0, win));
  } else {
    while (std::atomic_ref(counter).load() == 0) std::this_thread::yield();
    change();
  }
  CHECK_MPI(MPI_Barrier(world));
  if (me == 0) CHECK_EQ(counter, kAdditions);
}

MPI_Win create_alone(Words words) {
  MPI_Win win = MPI_WIN_NULL;
  CHECK_MPI(
      MPI_Win_create(words.data(), words.size_bytes(), 8, MPI_INFO_NULL, MPI_COMM_SELF, &win));
  return win;
}

CASE(an_older_window_prevents_the_move) {
  const Words words = map_pages(kPages);
  fill(words, 1);
  MPI_Win older = create(words.first(1));
  add_during(older, 0, words[0], [&] {
    MPI_Win newer = create_alone(words.subspan(1));
    CHECK(!is_adopted(&words[1]));
    CHECK_MPI(MPI_Win_free(&newer));
  });
  CHECK_MPI(MPI_Win_free(&older));
}

CASE(a_newer_window_keeps_its_pages) {
  const Words words = map_pages(kPages);
  const Words front = words.first(4 * kPageWords + 9);
  MPI_Win older = create_alone(front);
  const Words back = words.subspan(front.size());
  CHECK_EQ(madvise(&words[(kPages - 1) * kPageWords], kPage, MADV_DONTFORK), 0);  // so it stays
  MPI_Win newer = create(back);
  CHECK(is_adopted(&back.front()) && !is_adopted(&back.back()));
  add_during(newer, 0, back[0], [&] { CHECK_MPI(MPI_Win_free(&older)); });
  CHECK(is_adopted(&back.front()) && is_adopted(&front.front()) == (me == 1));
  if (me == 1) CHECK_MPI(MPI_Win_free(&older));
  exchange(newer, back, 3);
  CHECK_MPI(MPI_Win_free(&newer));
  CHECK(!is_adopted(&back.front()) && holds(back, 3));
}

CASE(a_window_inside_another_outlives_it) {
  const Words words = map_pages(16);
  const Words inner = words.subspan(3 * kPageWords + 5, 4 * kPageWords);
  std::array wins = {create(words), create(inner)};
  exchange(wins[0], words, 2);
  exchange(wins[1], inner, 3);
  CHECK_MPI(MPI_Win_free(wins.data()));
  CHECK(!is_adopted(&words.front()) && is_adopted(inner.data()) && !is_adopted(&words.back()));
  exchange(wins[1], inner, 4);
  CHECK_MPI(MPI_Win_free(&wins[1]));
  CHECK(!is_adopted(inner.data()) && holds(inner, 4) && holds(words.first(3 * kPageWords), 2));
}

CASE(arrays_that_share_edge_pages_all_move) {
  constexpr std::size_t kWords = 3 * kPageWords + 77;
  const Words words = map_pages(16);
  const auto array = [&](int i) { return words.subspan(i * kWords, kWords); };
  std::array<MPI_Win, 5> wins{};
  for (const int i : {2, 3, 1, 4, 0}) {
    fill(array(i), 1);
    wins[i] = create(array(i));
    CHECK(holds(array(i), 1) && is_adopted(&array(i).front()) && is_adopted(&array(i).back()));
  }
  for (const int i : {1, 4, 2, 0, 3}) {
    exchange(wins[i], array(i), 10 + i);
    CHECK_MPI(MPI_Win_free(&wins[i]));
  }
  for (int i = 0; i < 5; ++i) CHECK(holds(array(i), 10 + i) && !is_adopted(array(i).data()));
}

CASE(attached_regions_count_as_windows) {
  const Words words = map_pages(16);
  MPI_Win dynamic;
  CHECK_MPI(MPI_Win_create_dynamic(MPI_INFO_NULL, world, &dynamic));
  CHECK_MPI(MPI_Win_attach(dynamic, words.data(), 8));
  outlast_cost_of([&] { live_through(words, false); });
  CHECK_MPI(MPI_Win_detach(dynamic, words.data()));
  MPI_Win win = create_alone(words);
  CHECK_MPI(MPI_Win_attach(dynamic, words.data(), 8));
  add_during(dynamic, reinterpret_cast<MPI_Aint>(words.data()), words[0],
             [&] { CHECK_MPI(MPI_Win_free(&win)); });
  if (me == 1) CHECK_MPI(MPI_Win_free(&win));
  CHECK(is_adopted(&words.front()) && !is_adopted(&words.back()));
  CHECK_MPI(MPI_Win_detach(dynamic, words.data()));
  CHECK(!is_adopted(&words.front()));
  CHECK_MPI(MPI_Win_free(&dynamic));
}

CASE(messages_leave_moving_pages_intact) {
  constexpr int kMessages = 24;
  const Words words = map_pages(2 * kPages);
  const int count = static_cast<int>(words.size());
  if (me == 1) {
    for (int i = 0; i < kMessages; ++i) {
      CHECK_MPI(MPI_Recv(words.data(), count, MPI_UINT64_T, 0, 0, world, MPI_STATUS_IGNORE));
      CHECK(holds(words, 6));
      std::ranges::fill(words, 0);
    }
    return;
  }
  fill(words, 6);
  std::array<MPI_Request, kMessages> sends{};
  for (MPI_Request& send : sends) {
    CHECK_MPI(MPI_Isend(words.data(), count, MPI_UINT64_T, 1, 0, world, &send));
  }
  MPI_Win win = create_alone(words);
  CHECK(is_adopted(words.data()));
  CHECK_MPI(MPI_Win_free(&win));
  CHECK_MPI(MPI_Waitall(kMessages, sends.data(), MPI_STATUSES_IGNORE));
}

CASE(a_forked_child_has_its_own_copy) {
  std::vector<std::uint64_t> before(100, 1);
  std::vector<std::uint64_t> words(3000);
  MPI_Win win = create(words);
  CHECK(is_adopted(words.data()));
  for (int round = 0; round < 20; ++round) {
    fill(words, 2);
    const pid_t child = fork();
    if (child == 0) {
      const bool whole = holds(words, 2) && !is_adopted(words.data());
      fill(words, 3);
      before = std::vector<std::uint64_t>(200, 3);
      _exit(whole ? 0 : 1);
    }
    fill(words, 4);
    int status = -1;
    CHECK_EQ(waitpid(child, &status, 0), child);
    CHECK_EQ(status, 0);
    CHECK(holds(words, 4) && std::ranges::count(before, 1) == 100);
  }
  CHECK_EQ(system("true"), 0);
  exchange(win, words, 5);
  CHECK_MPI(MPI_Win_free(&win));
}

// The engine frees a dead rank's part of the arena. The child then gives the rank's verdict, and
// rank 0 keeps the job alive until it has.
CASE(a_child_outlives_its_rank) {
  const Words words = map_pages(16);
  MPI_Win win = create(words);
  exchange(win, words, 2);
  CHECK(is_adopted(words.data()));
  sigset_t cue;
  sigemptyset(&cue);
  sigaddset(&cue, SIGUSR1);
  sigprocmask(SIG_BLOCK, &cue, nullptr);
  pid_t survivor = getpid();
  CHECK_MPI(MPI_Bcast(&survivor, 1, MPI_INT, 0, world));
  if (me == 1) {
    const off_t last = arena_offset(&words.back()).value_or(0);
    const auto shared_word = [last, file = arena_file()] {
      std::uint64_t word = 0;
      CHECK_EQ(pread(file, &word, sizeof word, last), sizeof word);
      return word;
    };
    CHECK_EQ(shared_word(), words.back());
    if (fork() != 0) raise(SIGKILL);
    while (shared_word() != 0) sleep_for(0.001);
    dprintf(STDOUT_FILENO, "rank 1 %s\n", holds(words, 2) ? "passed" : "failed");
    _exit(kill(survivor, SIGUSR1));
  }
  CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_BYTE, 1, 0, world, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
  CHECK_EQ(sigwaitinfo(&cue, nullptr), SIGUSR1);
  CHECK_MPI(MPI_Win_free(&win));
  CHECK(holds(words, 2));
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
