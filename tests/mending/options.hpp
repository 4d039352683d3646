// The ensemble's command line.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace ensemble {

inline constexpr int kMaxGroup = 32;

struct Options {
  bool keeps_groups_whole() const { return save_steps > 0 || save_seconds > 0 || spares > 0; }

  int members = 16;
  double seconds = 0;  // when positive, no new member is drawn after this long
  int steps = 400;
  std::uint64_t seed = 1;

  int group = 4;
  int tile = 64;
  std::vector<int> layers = {1, 1, 4, 16, 60};  // of each tracer
  int strips_per_epoch = 8;
  std::size_t window_mib = 0;

  bool spread = true;
  int ranks_per_machine = 0;  // 0: ask MPI
  bool one_queue = false;
  bool outside_news = false;
  int nap_us = 100;

  int save_steps = 0;  // between two checkpoints
  double save_seconds = 0;
  int spares = 0;

  std::vector<std::string> faults;
  int check = 1;
  std::string output;
  double tick = 1;
};

// Collective. Finalizes and exits after --help or a bad command line.
Options parse_options(int argc, char** argv);

}  // namespace ensemble
