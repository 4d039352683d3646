// Stops and deaths that a rank sets for itself, microseconds ahead, so that they meet a store.
#pragma once

#include <sys/syscall.h>

#include <csignal>
#include <ctime>
#include <random>

#include "audit/programs/notes.hpp"

namespace audit {

// Every rank stops briefly a few times a second. A third stop once for long, and a third die.
class Ambush {
 public:
  Ambush(Settings& settings, int rank)
      : folder_(settings["folder"]), rank_(rank), random_(mask(std::stoi(settings["seed"]), rank)) {
    const double seconds = std::max(1., std::stod(settings["seconds"]) - 5);
    if (rank % 3 != 0) doom_ = now() + random_() % Word(seconds * 1e6);
    std::signal(SIGTSTP, SIG_DFL);
  }

  // To be called just before an operation, by the thread that made this.
  void lay() {
    if (now() < next_) return;
    const bool doomed = now() > doom_, fatal = doomed && rank_ % 3 == 2;
    const Word length = doomed ? 4'000'000 : 2000 + (random_() % 60'000 >> random_() % 3);
    if (doomed) {
      doom_ = kNothing;
      list_fault(folder_, fatal ? "killed rank" : "4 rank", rank_);
    }
    // The rank may lose its core anywhere here. So the stop is one that can be held back until
    // its end is armed too, and that the end discards if it comes first.
    hold_stops(SIG_BLOCK);
    arm(fatal ? kill_ : stop_, 1 + random_() % 100);
    arm(resume_, length);
    next_ = now() + length + 10'000 + random_() % 300'000;
    hold_stops(SIG_UNBLOCK);
  }

 private:
  static timer_t timer_for(int signal) {
    sigevent event{};
    event.sigev_notify = SIGEV_THREAD_ID;
    event._sigev_un._tid = static_cast<pid_t>(syscall(SYS_gettid));
    event.sigev_signo = signal;
    timer_t timer{};
    CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
    return timer;
  }

  static void hold_stops(int how) {
    sigset_t stops;
    sigemptyset(&stops);
    sigaddset(&stops, SIGTSTP);
    pthread_sigmask(how, &stops, nullptr);
  }

  static void arm(timer_t timer, Word microseconds) {
    const timespec delay{time_t(microseconds / 1'000'000), long(microseconds % 1'000'000 * 1000)};
    const itimerspec setting{.it_value = delay};
    CHECK(timer_settime(timer, 0, &setting, nullptr) == 0);
  }

  std::string folder_;
  int rank_;
  std::mt19937_64 random_;
  Word next_ = 0, doom_ = kNothing;
  timer_t stop_ = timer_for(SIGTSTP), resume_ = timer_for(SIGCONT), kill_ = timer_for(SIGKILL);
};

}  // namespace audit
