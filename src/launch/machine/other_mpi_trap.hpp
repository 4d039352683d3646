// Ends the job if a rank starts another MPI library. See wire/other_mpis.hpp.
#pragma once

#include "engine/engine.hpp"
#include "launch/plan/plan.hpp"

namespace tidelock::launch {

class OtherMpiTrap {
 public:
  OtherMpiTrap(const Plan& plan, engine::Engine& engine);

  // Adds what a rank must inherit.
  void set_for(std::vector<int>& descriptors, Strings& settings) const;

 private:
  std::pair<Fd, Fd> ends_;  // the engine's and the ranks'
};

}  // namespace tidelock::launch
