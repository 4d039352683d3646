// The queues of members, one for each pod, and the ledgers of their results.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "outcome.hpp"
#include "placement.hpp"
#include "recovery/window.hpp"

namespace ensemble {

class Queue {
 public:
  Queue(const Options& options, const Placement& placement, const Round& round)
      : options_(options), placement_(placement), round_(round) {}

  void open_window();  // collective over the survivors
  // Deals the round's members to the pods. No rank of the job may be at work meanwhile.
  void start();
  std::optional<int> draw();  // from this pod's queue, or else from another's
  // After a loss, so that a queue's new hosts do not deal out this group's member again.
  void remind_hosts(int member);
  void hand_in(const Outcome& outcome);
  // Those handed in from here, and if `with_copies`, those that other ranks handed in here.
  std::vector<Outcome> outcomes(bool with_copies);

 private:
  std::optional<int> member_for(int pod, std::int64_t ticket) const;
  void catch_up(int pod);
  int visit(int pod, int first, const Window::Body& body);

  const Options& options_;
  const Placement& placement_;
  const Round& round_;
  std::size_t results_offset_ = 0;
  std::size_t done_offset_ = 0;
  Window window_{"queue", options_};
  std::vector<std::int64_t> drawn_;  // by pod: at least this many tickets have been
  std::int64_t unused_ = 0;
  std::vector<Outcome> outcomes_;
};

}  // namespace ensemble
