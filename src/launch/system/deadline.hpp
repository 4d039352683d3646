// A time limit for calls that have none of their own, such as those to the resolver and to Slurm.
#pragma once

#include <string>

namespace tidelock::launch {

// Ends the process with `line` and status 1, unless it is destroyed in time. One at a time.
class Deadline {
 public:
  Deadline(double seconds, const std::string& line);
  ~Deadline();
  Deadline(const Deadline&) = delete;
  Deadline& operator=(const Deadline&) = delete;
};

}  // namespace tidelock::launch
