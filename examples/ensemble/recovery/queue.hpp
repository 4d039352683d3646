// The queues of members, one for each pod, and the ledgers of their results.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/tile.hpp"
#include "placement.hpp"
#include "recovery/window.hpp"

namespace ensemble {

class Queue {
 public:
  Queue(const Options& options, const Placement& placement);  // collective

  // Deals the members of a round to the pods, which draw until `deadline` unless that is 0.
  // No rank of the job may be at work meanwhile.
  void start(const std::vector<int>& members, double deadline);
  std::optional<int> draw();  // from this pod's queue, or else from another's
  void hand_in(int member, const Result& result);
  // Those computed here, and if `with_copies`, those that other ranks handed in here.
  std::vector<MemberResult> results(bool with_copies);

 private:
  std::optional<int> member_for(int pod, std::int64_t ticket) const;
  int visit(int pod, int first, const Window::Body& body);

  const Options& options_;
  const Placement& placement_;
  const std::size_t results_offset_;
  const std::size_t done_offset_;
  Window window_;
  std::vector<int> members_;
  double deadline_ = 0;
  std::vector<std::int64_t> drawn_;  // by pod: at least this many tickets have been
  std::vector<MemberResult> results_;
};

}  // namespace ensemble
