// What happened to the jobs of a list of events, with each thing told once. No I/O.
#pragma once

#include <map>

#include "launch/report/time_history.hpp"

namespace tidelock::launch {

// All times are Unix seconds.
struct EventHistory {
  struct Job {
    std::string id;
    Strings command;
    Rank size = 0;
    Strings machines;
    std::string folder;  // of an ensemble
    double start = 0;
    double last_record = 0;
    std::optional<Event> end;
  };

  // A loss, or an abort. Ranks of one host that met the same end together share one.
  struct Incident {
    std::size_t job = 0;
    double time = 0;
    std::string event;
    std::string host;
    std::vector<Rank> ranks;
    std::string cause;
    double silent_for = 0;
  };

  // A time in which a machine was slow, or unreachable without being lost.
  struct Spell {
    std::size_t job = 0;
    std::string host;
    double start = 0;
    std::optional<double> end;
    std::string cause;
    std::string reason;
  };

  std::vector<Job> jobs;
  std::vector<Incident> losses;
  std::vector<Incident> aborts;
  std::vector<Spell> slow;
  std::vector<Spell> unreachable;
  TimeHistory time;
  std::map<std::string, std::size_t> other_events;  // how many of each kind
};

EventHistory history_of(const std::vector<Event>& events);

}  // namespace tidelock::launch
