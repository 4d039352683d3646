// A node's share of a job whose ranks srun has started. See mpi/port/srun_task.hpp.
#pragma once

#include <string>

namespace tidelock::launch {

// For the node's first task it runs a launcher, as with --self. As the task's own child, it leaves
// its work to an orphan and returns at once.
int serve_srun_task();
// What a task becomes when its program has ended with `status`.
int stay_for_srun_job(const std::string& status);

}  // namespace tidelock::launch
