// What each new attempt of a team or member has cost. One machine tells that: the first that has
// had ranks of the last attempt too, and so knows how far that had come, or else the first of all.
#pragma once

#include <map>

#include "base/directory.hpp"
#include "launch/link/json.hpp"
#include "protocol/observation.hpp"
#include "wire/time_account.hpp"

namespace tidelock::launch {

// How far one world's ranks on this machine have come, and what they could go back to.
struct Standing {
  struct Mark {
    std::int64_t step = -1;
    Time noted_at{};
    Time taken_at{};
  };

  Time since{};  // when they started, or began a task afresh
  std::int64_t step = -1;
  std::uint64_t steps = 0;
  Time stepped_at{};     // about when the last step was made
  Time recovering_at{};  // when one was last seen in a restore, or another call that recovers
  std::string name;
  std::string last_task;  // the name before that, and for how long they worked under it
  Time last_task_took{};
  std::optional<Mark> saved;
  std::optional<Mark> restored;
  std::string restored_name;  // or that of a task soon after

  void update(const wire::TimeAccount& account, Time now);
  // The work that only the ranks have, in `seconds`, and all their work `since_start`. If they make
  // saves, also the last one's `name` and `step`, and the `steps` since. After a task, also
  // `last_task`.
  Json describe_unsaved(Time now) const;
};

class RestartCosts {
 public:
  explicit RestartCosts(MachineId self) : self_(self) {}

  // Every machine hears of every attempt. `whose` has the fields that name it.
  void started(const Directory& directory, WorldId world, Json whose, Time now);
  // `standing` is none if it had no rank here.
  void ended(const Directory& directory, WorldId world, const std::optional<Standing>& standing,
             Time now);
  void machine_changed(MachineId machine, protocol::MachineState state, Time now);
  void look_at(WorldId world, const Standing& standing, Time now);
  std::optional<Time> predecessor_ended(WorldId world) const;
  // The fields of the events since the last call.
  std::vector<Json> take() { return std::exchange(events_, {}); }

 private:
  struct Past {
    WorldId world{};
    Time started{};
    Time halted{};  // when one of its machines fell silent, or else its end
    Time ended{};
    std::optional<Standing> standing;
  };
  struct Attempt {
    std::uint32_t member = 0;
    Time started{};
    std::optional<Past> last;
    std::optional<Json> event;  // that this machine has yet to complete
  };

  void tell(Attempt& attempt, const Standing& standing, Time now);

  MachineId self_;
  std::map<WorldId, Attempt> running_;
  std::map<std::uint32_t, Past> past_;  // by member
  std::map<MachineId, Time> silent_since_;
  std::vector<Json> events_;
};

}  // namespace tidelock::launch
