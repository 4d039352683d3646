// A node's share of a job whose ranks srun has started. See mpi/port/srun_task.hpp.
#pragma once

#include <string>

namespace tidelock::launch {

// Returns at once. The node's first task leaves a launcher running, as with --self.
int serve_srun_task();
// What a task becomes when its program has ended with `status`.
int stay_for_srun_job(const std::string& status);

}  // namespace tidelock::launch
