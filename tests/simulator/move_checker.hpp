// Whether one machine's scheduler keeps the manual's rules for bad hosts: which attempt is excused
// from its budget, and where a member that has failed may start.
#pragma once

#include <map>
#include <set>

#include "protocol/ensemble/history.hpp"

namespace tidelock::simulator {

inline constexpr protocol::ensemble::Budgets kBudgets{.restarts = 3, .retries = 1};

// From its attempts alone.
protocol::ensemble::MemberState state_by_the_rules(const protocol::ensemble::Member& member);

class MoveChecker {
 public:
  void started(const protocol::AttemptStart& start);
  // `member` already has the result.
  void ended(std::uint32_t index, protocol::ensemble::Member member,
             const protocol::AttemptResult& result);
  std::set<MachineId> forbidden(std::uint32_t index, std::uint32_t ranks,
                                const std::vector<protocol::MachineOffer>& offers) const;

 private:
  struct Failure {
    std::set<MachineId> machines;
    MachineId suspect;
    protocol::AttemptCause cause;
    bool is_excused;
    bool leaves_no_budget;
    MachineId to_leave = 0;
  };

  static MachineId to_leave(const std::vector<Failure>& failures);

  std::map<std::uint32_t, std::set<MachineId>> runs_on_;
  std::map<std::uint32_t, std::vector<Failure>> failures_;
  std::map<MachineId, bool> failed_last_;
};

}  // namespace tidelock::simulator
