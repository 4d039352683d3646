// Divides the ranks into groups, and the groups into pods.
#pragma once

#include <vector>

#include "options.hpp"
#include "recovery/round.hpp"

namespace ensemble {

// Groups that stand on the same few machines. They share a queue.
struct Pod {
  int first_group;
  int groups;
  int last_machine;
};

// A rank's index in its group is its seat.
class Placement {
 public:
  Placement(const Options& options, const Round::Terms& terms) : options_(options), terms_(terms) {}

  void find_machines();                           // collective; seats all ranks
  void seat_only(const std::vector<int>& ranks);  // which are sorted

  int groups() const { return groups_; }
  const std::vector<int>& mates() const { return mates_; }  // this rank's group, or the spares
  int seat() const { return seat_; }
  const std::vector<Pod>& pods() const { return pods_; }
  int pod() const { return pod_; }  // -1 for a spare
  bool is_spare() const { return pod_ < 0; }
  void join(int pod) { pod_ = pod; }

  int machines() const { return static_cast<int>(ranks_on_.size()); }
  int machine_of(int rank) const { return machine_of_[rank]; }
  bool is_near(int rank) const;  // known to be on this rank's machine
  const std::vector<int>& ranks_on(int machine) const { return ranks_on_[machine]; }

 private:
  const Options& options_;
  const Round::Terms& terms_;
  std::vector<int> machine_of_;
  std::vector<std::vector<int>> ranks_on_;
  int groups_ = 0;
  std::vector<int> mates_;
  int seat_ = 0;
  std::vector<Pod> pods_;
  int pod_ = 0;
};

}  // namespace ensemble
