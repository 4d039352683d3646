// Ranks write strips into their two neighbours, as a model does, and check every word.
// They go on until the file `stop=` exists, or until a neighbour has gone.
#include <array>

#include <cmath>
#include <filesystem>
#include <random>

#include "harness/window.hpp"

using namespace test;

namespace {

using Strip = std::vector<double>;

// It ends with its step. It is smooth in space and time. With `leaps=1` it is so only in space,
// with `rough=1` only in time, and with `noise=1` it cannot be compressed at all.
Strip strip_of(int origin, int step) {
  Strip strip(static_cast<std::size_t>(number("words", 4000)));
  const bool is_rough = number("rough", 0) != 0;
  const bool is_noise = number("noise", 0) != 0;
  const int exponent = number("leaps", 0) != 0 ? step % 100 : 0;
  std::mt19937_64 random(origin * 1000003 + (is_rough ? 0 : step));
  for (double place = 0; double& word : strip) {
    word = is_noise   ? static_cast<double>(random())
           : is_rough ? static_cast<double>(random()) * (1 + step * 1e-6)
                      : std::ldexp(1000 + origin + step + place++ / 64, exponent);
  }
  strip.back() = step;
  return strip;
}

class Halo {
 public:
  Halo() {
    for (const char* key : kAssertions) CHECK_MPI(set_hint(window_.win, key, "true"));
  }

  // Returns the first error.
  int step(int step) {
    const Strip own = strip_of(me, step);
    for (int side = 0; side < 2; ++side) {
      if (window_.lock(neighbours_[side]) != MPI_SUCCESS) continue;
      MPI_Put(own.data(), words_, MPI_DOUBLE, neighbours_[side], slot(side, step) * kCell, words_,
              MPI_DOUBLE, window_.win);
      MPIX_Win_unlock_begin(neighbours_[side], window_.win);
    }
    int error = receive(step);
    for (const double end = now() + number("work", 0); now() < end;) continue;
    for (const int neighbour : neighbours_) {
      const int result = window_.unlock(neighbour);
      if (error == MPI_SUCCESS) error = result;
    }
    return error;
  }

  MPI_Win win() const { return window_.win; }

 private:
  int slot(int side, int step) const { return (2 * side + step % 2) * words_; }

  int receive(int step) {
    const auto* words = reinterpret_cast<const volatile double*>(window_.base);
    for (std::vector<int> late;; late.clear()) {
      for (int side = 0; side < 2; ++side) {
        if (words[slot(side, step) + words_ - 1] != step) late.push_back(neighbours_[side]);
      }
      if (late.empty()) break;
      const auto count = static_cast<int>(late.size());
      if (const int error = MPIX_Win_await_origins(window_.win, count, late.data(), &events_))
        return error;
    }
    return window_.epoch(me, [&] {
      for (int side = 0; side < 2; ++side) {
        const Strip expected = strip_of(neighbours_[side], step);
        CHECK(std::equal(expected.begin(), expected.end(), words + slot(side, step)));
      }
    });
  }

  const int words_ = static_cast<int>(number("words", 4000));
  // With two machines, one is on each. This rank has the same side for them.
  const std::array<int, 2> neighbours_{me ^ 1, (me + ranks / 2) % ranks};
  Window window_{4 * kCell * words_};
  MPI_Count events_ = 0;
};

}  // namespace

CASE(strips_go_round) {
  Halo halo;
  announce_ready();
  int stops = 0;
  for (int step = 1; stops == 0; ++step) {
    CHECK_MPI(halo.step(step));
    if (number("offers", 0) != 0) CHECK_MPI(MPIX_State_offer(MPI_COMM_WORLD, "strips", step));
    if (step % 20 != 0) continue;
    stops = std::filesystem::exists(option("stop", "")) ? 1 : 0;
    CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD));
    if (stops != 0 && me == 0) printf("steps %d\n", step);
  }
}

CASE(strips_go_round_until_a_death) {
  Halo halo;
  announce_ready();
  int error = MPI_SUCCESS;
  for (int step = 1; error == MPI_SUCCESS; ++step) error = halo.step(step);
  CHECK(error == MPIX_ERR_PROC_FAILED || error == MPIX_ERR_REVOKED ||
        error == MPIX_ERR_LOCK_RECLAIMED);
  CHECK_MPI(MPIX_Win_revoke(halo.win()));
}

// Each of two threads waits for the writes of another rank, and answers them.
CASE(threads_wait_for_different_origins) {
  Window window;
  const auto play = [&](int other, bool begins) {
    MPI_Count events = 0;
    for (Cell round = 1; round <= 300; ++round) {
      const auto write = [&] {
        CHECK_MPI(window.epoch(other, [&] {
          MPI_Put(&round, 1, MPI_INT64_T, other, me * kCell, 1, MPI_INT64_T, window.win);
        }));
      };
      if (begins) write();
      while (window.peek(other) < round)
        CHECK_MPI(MPIX_Win_await_origins(window.win, 1, &other, &events));
      if (!begins) write();
      if (!begins && round % 5 == 0) sleep_for(0.004);  // so that the other falls asleep
    }
  };
  if (me != 0) return play(0, false);
  std::thread second(play, 2, true);
  play(1, true);
  second.join();
}

int main(int argc, char** argv) { return run_program(argc, argv); }
