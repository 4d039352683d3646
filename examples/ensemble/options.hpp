// The ensemble's command line.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace ensemble {

inline constexpr int kMaxGroup = 32;

struct Options {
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
  double patience = 4.25;     // longer than a rank is kept waiting by a silent machine
  int nap_us = 100;

  std::vector<std::string> faults;
  int check = 1;
  std::string output;
  double tick = 1;
};

// Collective. Finalizes and exits after --help or a bad command line.
Options parse_options(int argc, char** argv);

}  // namespace ensemble
