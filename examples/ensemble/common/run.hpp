// The options that say what to compute and to report, however the ranks recover.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "model/model.hpp"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace ensemble {

struct Run : Model {
  void describe(CLI::App& app, int most_members, int largest_group);
  // The options of the model, as a checkpoint folder records them.
  std::string model_options() const;
  void sleep() const;  // as a step does

  int members = 16;
  double seconds = 0;  // when positive, no new member is begun after this long
  double sleep_ms = 0;

  int strips_per_epoch = 8;
  std::size_t window_mib = 0;
  bool spread = true;
  int ranks_per_machine = 0;  // 0: ask MPI
  bool outside_news = false;
  int nap_us = 100;

  std::vector<std::string> faults;
  int check = 1;
  std::string output;
  double tick = 1;
};

}  // namespace ensemble
