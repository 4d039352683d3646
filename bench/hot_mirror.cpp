// One atomic under the lock of a mirrored window, from every rank at once.
// Usage: mpiexec -n N --machines M --events FILE hot_mirror MODE [kill|silence] [FILE or COUNT]
//   rate                   epochs a second, in turn on an ordinary window and on a mirrored one
//   holder FAULT COUNT     the last COUNT ranks, or their machines, are struck with the lock held
//   host FAULT FILE        the window's host is struck while all ranks flush under shared locks
// The faults are signals, so the machines must be stand-ins on one host.
#include <mpi-ext.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <string>
#include <utility>
#include <vector>

namespace {

using Cell = std::int64_t;
enum : MPI_Aint { kCounter, kDraws, kLongestWait, kFinished, kCells };

constexpr double kSecondsOfRate = 3;
constexpr double kStrikeAfter = 1;
constexpr double kSecondsOfFault = 9;
constexpr Cell kOne = 1;

int me = 0;
int ranks = 0;

void check(bool holds) {
  if (!holds) MPI_Abort(MPI_COMM_WORLD, 1);
}

// Repairs whatever a struck holder has left.
template <class Operations>
void epoch(MPI_Win win, int type, Operations operations) {
  for (int count = 0;;) {
    MPI_Win_lock(type, 0, 0, win);
    operations();
    int error = MPI_Win_unlock(0, win);
    if (error == MPI_SUCCESS) return;
    MPI_Error_class(error, &error);
    check(error == MPIX_ERR_LOCK_RECLAIMED);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &count);
    MPIX_Win_repaired(win, 0);
    MPI_Win_unlock(0, win);
  }
}

Cell apply(MPI_Win win, MPI_Aint cell, Cell operand, MPI_Op op, int type = MPI_LOCK_SHARED) {
  Cell before = 0;
  epoch(win, type, [&] { MPI_Fetch_and_op(&operand, &before, MPI_INT64_T, 0, cell, op, win); });
  return before;
}

double rate_on(MPI_Win win) {
  const Cell before = apply(win, kCounter, 0, MPI_NO_OP);
  MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime();
  Cell draws = 0;
  for (; MPI_Wtime() - began < kSecondsOfRate; ++draws) {
    apply(win, kCounter, 1, MPI_SUM, MPI_LOCK_EXCLUSIVE);
  }
  MPI_Allreduce(MPI_IN_PLACE, &draws, 1, MPI_INT64_T, MPI_SUM, MPI_COMM_WORLD);
  const double seconds = MPI_Wtime() - began;
  check(apply(win, kCounter, 0, MPI_NO_OP) == before + draws);
  MPI_Barrier(MPI_COMM_WORLD);
  return static_cast<double>(draws) / seconds;
}

void compare_rates(MPI_Win mirrored) {
  Cell* base = nullptr;
  MPI_Win ordinary = MPI_WIN_NULL;
  MPI_Win_allocate(sizeof(Cell), sizeof(Cell), MPI_INFO_NULL, MPI_COMM_WORLD, &base, &ordinary);
  *base = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  for (int round = 0; round < 3; ++round) {
    const double plain = rate_on(ordinary);
    const double copied = rate_on(mirrored);
    if (me != 0) continue;
    std::printf("ordinary %.0f/s, mirrored %.0f/s, ratio %.2f\n", plain, copied, copied / plain);
  }
  MPI_Win_free(&ordinary);
}

int await_host(const std::string& events) {
  const std::string key = "\"holders\":[";
  for (;; usleep(10'000)) {
    std::ifstream file(events);
    for (std::string line; std::getline(file, line) && !file.eof();) {
      if (const auto at = line.find(key); at != std::string::npos)
        return std::stoi(line.substr(at + key.size()));
    }
  }
}

struct Process {
  int pid;
  int group;
};

// Of those that the fault strikes, by rank. The host takes its ranks with it.
std::vector<int> choose_victims(const std::vector<Process>& all, bool of_host,
                                const std::string& argument) {
  std::vector<int> victims;
  const int host = of_host ? await_host(argument) : 0;
  for (int rank = 0, machine = 0; rank < ranks; ++rank) {
    if (rank > 0 && all[rank].group != all[rank - 1].group) ++machine;
    if (of_host ? machine == host : rank >= ranks - std::stoi(argument)) victims.push_back(rank);
  }
  return victims;
}

// The survivors add their figures up in the window, which waits for no silent machine.
void outlive(MPI_Win win, bool of_host, bool is_silence, const std::string& argument) {
  std::vector<Process> all(ranks);
  const Process own{getpid(), getpgrp()};
  MPI_Allgather(&own, 2, MPI_INT, all.data(), 2, MPI_INT, MPI_COMM_WORLD);
  const std::vector<int> victims = choose_victims(all, of_host, argument);
  const auto strike = [&](int signal) {
    for (const int rank : victims)
      kill(of_host || is_silence ? -all[rank].group : all[rank].pid, signal);
  };
  const bool is_victim = std::ranges::count(victims, me) > 0;
  const bool strikes = me == victims.back();
  MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime();
  double longest = 0;
  Cell draws = 0;
  if (of_host && !is_victim) MPI_Win_lock_all(0, win);
  for (double now = began; now - began < kSecondsOfFault; ++draws) {
    if (strikes && now - began > kStrikeAfter) {
      if (!of_host) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_flush(0, win);
      strike(is_silence ? SIGSTOP : SIGKILL);
    }
    if (Cell drawn = 0; !of_host) {
      apply(win, kCounter, is_victim ? 0 : 1, MPI_SUM, MPI_LOCK_EXCLUSIVE);
    } else if (!is_victim) {
      MPI_Fetch_and_op(&kOne, &drawn, MPI_INT64_T, 0, kCounter, MPI_SUM, win);
      check(MPI_Win_flush(0, win) == MPI_SUCCESS);
    } else {
      usleep(10'000);
    }
    const double called = std::exchange(now, MPI_Wtime());
    longest = std::max(longest, now - called);
  }
  if (of_host) MPI_Win_unlock_all(win);
  apply(win, kDraws, draws, MPI_SUM);
  apply(win, kLongestWait, static_cast<Cell>(longest * 1000), MPI_MAX);
  if (apply(win, kFinished, 1, MPI_SUM) + 1 < ranks - std::ssize(victims)) return;
  check(apply(win, kCounter, 0, MPI_NO_OP) == apply(win, kDraws, 0, MPI_NO_OP));
  std::printf("%zu ranks struck; the longest wait of the others was %ld ms\n", victims.size(),
              apply(win, kLongestWait, 0, MPI_NO_OP));
  if (is_silence) strike(SIGKILL);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const std::vector<std::string> words(argv + 1, argv + argc);
  MPI_Win win = MPI_WIN_NULL;
  MPIX_Win_open("counter", kCells * sizeof(Cell), sizeof(Cell), MPI_INFO_NULL, &win);
  if (words.size() < 3) {
    compare_rates(win);
  } else {
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    outlive(win, words[0] == "host", words[1] == "silence", words[2]);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
}
