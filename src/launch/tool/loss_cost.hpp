// The most work that any ranks would have to do again, if they went back to a save. No I/O.
#pragma once

#include <map>

#include "launch/link/json.hpp"

namespace tidelock::launch {

class LossCost {
 public:
  // Takes the "checkpoints" and "mirrored_windows" of a status, and the job's age.
  LossCost(const Json& checkpoints, const Json& mirrors, double job_seconds);

  // Takes what Standing::describe_unsaved() gave for some ranks.
  void add(const std::string& group, const Json& unsaved);
  // `in_memory` and `on_disk` each have `seconds`, `steps`, `saved` and `group`, or are null.
  Json describe() const { return {{"in_memory", in_memory_}, {"on_disk", on_disk_}}; }

 private:
  struct Save {
    int copies = 2;
    std::int64_t disk_step = -1;
    double disk_seconds = 0;
  };

  Save save_of(const std::string& name) const;
  double seconds_of_finished_tasks(const Json& unsaved) const;

  double job_seconds_;
  double results_unwritten_for_ = 0;
  std::map<std::string, Save> saves_;
  Json in_memory_;
  Json on_disk_;
};

// "12.0 s (120 steps) in memory, 5.0 min (no save) on disk".
std::string describe_loss_cost(const Json& cost);

}  // namespace tidelock::launch
