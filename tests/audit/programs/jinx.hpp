// Deaths from inside, a moment after a call has begun. Those from outside seldom meet a short call.
#pragma once

#include <csignal>
#include <random>

#include "audit/programs/notes.hpp"

namespace audit {

class Jinx {
 public:
  Jinx(Settings& settings, const Place& place)
      : place_(place),
        folder_(settings["folder"]),
        percent_(std::stod(settings["jinx"])),
        random_(mask(std::stoi(settings["seed"]), place.rank)) {}

  // Rank 0 is spared, and one death in six takes an odd machine with it.
  void tempt(double weight) {
    if (place_.rank == 0 ||
        std::uniform_real_distribution(0., 100.)(random_) >= weight * percent_) {
      return;
    }
    percent_ = 0;
    const int machine = place_.mates[0] / static_cast<int>(place_.mates.size());
    const bool whole = machine % 2 == 1 && random_() % 3 == 0;
    list_fault(folder_, whole ? "killed machine" : "killed rank", whole ? machine : place_.rank);
    std::thread([whole, delay = random_() % 4000 >> random_() % 4] {
      usleep(delay);
      kill(whole ? 0 : getpid(), SIGKILL);
    }).detach();
  }

 private:
  const Place& place_;
  std::string folder_;
  double percent_;
  std::mt19937_64 random_;
};

}  // namespace audit
