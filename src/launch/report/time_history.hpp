// Where the time of a run has gone, from the records of its machines, saves and restarts. No I/O.
#pragma once

#include <map>

#include "launch/report/event_files.hpp"

namespace tidelock::launch {

// All times are Unix seconds. `job` is a place in EventHistory::jobs.
struct TimeHistory {
  struct Sample {
    double time = 0;
    Spent spent;  // so far
  };
  struct Machine {
    std::size_t job = 0;
    std::string host;
    std::vector<Sample> samples;  // the first is its start
    Event last;

    Spent spent_until(double time) const;
  };
  // An attempt of a team.
  struct Attempt {
    std::size_t job = 0;
    double start = 0;
    std::optional<Event> end;
  };
  struct Entry {
    std::size_t job = 0;
    Event event;
  };

  // Returns whether the event is of a kind that belongs here.
  bool take(std::size_t job, const Event& event);

  Spent spent() const;
  std::vector<Crew> crews_of(std::optional<std::size_t> job) const;
  // The computing that restarts have thrown away, in seconds over all ranks.
  double computed_in_vain() const;
  // Of all ranks' time: computing whose result was kept.
  double useful_share() const;
  // As LossCost gives it, when the job's machines last recorded it.
  Json loss_cost(std::size_t job, double start, double now) const;

  std::map<std::pair<std::size_t, MachineId>, Machine> machines;
  // By job, machine and world.
  std::map<std::tuple<std::size_t, MachineId, std::uint32_t>, Crew> crews;
  std::vector<Entry> saves;
  std::vector<Entry> restarts;
  std::map<std::tuple<std::uint32_t, std::size_t, std::uint32_t>, Attempt>
      attempts;  // team, job, number
};

}  // namespace tidelock::launch
