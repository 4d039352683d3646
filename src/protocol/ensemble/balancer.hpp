// Finds the machines whose cores set their teams' pace, and gives half of their teams to empty
// ones. Only the leader's is used. See journal/spreading-teams.md.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "protocol/attempt.hpp"
#include "protocol/ensemble/step_rate.hpp"

namespace tidelock::protocol::ensemble {

// What a machine tells the leader each second, while the job has free slots.
struct Load {
  static constexpr std::int64_t kMark = INT64_MIN + 110;  // no lease clock has this value

  std::int64_t mark = kMark;
  std::uint64_t bytes = 0;     // of the state that its ranks offer
  std::int64_t step = 0;       // the mean of theirs
  std::int64_t last_step = 0;  // the highest at which a task has ended here
  std::uint64_t cores = 0;     // these two as in health::Vitals
  std::uint32_t kernel = 0;
  std::uint32_t core_count = 0;
  std::uint32_t offering_ranks = 0;
  std::uint32_t busy = 0;  // thousandths of its cores' time, whatever kept them from idling
};
static_assert(sizeof(Load) == 56);

// The leader's answer. The WorldIds that are to save and leave follow it.
struct MoveOrder {
  static constexpr std::int64_t kMark = INT64_MIN + 111;
  static constexpr std::size_t kMostWorlds = 256;

  std::int64_t mark = kMark;
};

class Balancer {
 public:
  using Teams = std::map<WorldId, std::vector<Place>>;  // that run, with the places of their ranks
  using Targets = std::map<MachineId, MachineId>;       // by the machine that a team leaves

  void note_load(MachineId machine, const Load& load, Time now);
  // Once a second, while no team is between attempts. `is_ending` says that some team is done.
  void plan(const Teams& teams, const std::vector<MachineOffer>& offers, bool is_ending, Time now);
  // Those whose move this machine is to begin.
  std::vector<WorldId> orders_for(MachineId machine) const;
  // Where that attempt's team was to go.
  Targets take_move(WorldId world);

 private:
  struct Sample {
    Load load;
    Time at{};
  };
  struct Record {
    std::deque<Sample> samples;  // the latest, since its teams last changed
    std::vector<WorldId> teams;  // in the order of their slots
    std::uint32_t ranks = 0;
    std::uint32_t largest_share = 0;  // the most ranks that one team has here
    Time lost{};                      // by its teams, while it set their pace
    StepRate rate;
    Time changed_at{};
    std::optional<double> highest_busy;  // that it has ever been: the higher, the slower it is

    double busy() const;
    bool can_share() const;
    double share_kept() const;
  };
  struct Move {
    Targets targets;
    Time lapses_at{};
  };
  // Machines that share teams, and so one pace.
  struct Pod {
    std::vector<MachineId> machines;  // the busiest first
    std::vector<double> gains;        // in speed, by the number of them that are relieved
    Time cost{};
    std::optional<double> seconds_left;
  };

  void note_teams(const Teams& teams, Time now);
  std::vector<Pod> find_pods(const Teams& teams) const;
  bool appraise(Pod& pod, bool is_ending, Time now) const;
  std::vector<MachineId> find_room(const std::vector<MachineOffer>& offers, bool is_ending,
                                   Time now) const;
  bool fits(const Pod& pod, MachineId target, const MachineOffer& offer) const;
  static std::size_t worth_relieving(const Pod& pod, std::size_t fair, std::size_t most);
  static bool pays(const Pod& pod, double gain, Time lost);
  void relieve(MachineId machine, MachineId target, Time lapses_at);

  std::map<MachineId, Record> machines_;
  std::map<WorldId, Move> moves_;
  std::int64_t last_step_ = 0;  // tasks are taken to be as long as the longest that has ended
};

}  // namespace tidelock::protocol::ensemble
