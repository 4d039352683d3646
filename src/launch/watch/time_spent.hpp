// Ranks' time by kind, as machines record it, and whom that shows the others to wait for. No I/O.
#pragma once

#include "launch/link/json.hpp"

namespace tidelock::launch {

// Seconds, summed over ranks. The first five are all of their time.
struct Spent {
  double computing = 0;
  double waiting = 0;  // in MPI, for other ranks
  double waiting_for_core = 0;
  double saving = 0;
  double recovering = 0;
  // Parts of `waiting`.
  double for_messages = 0;
  double in_collectives = 0;
  double at_windows = 0;  // for locks, and for targets' answers

  struct Kind {
    const char* name;
    const char* words;
    double Spent::*seconds;
  };
  static constexpr std::array kKinds{
      Kind{"computing", "computing", &Spent::computing},
      Kind{"waiting", "waiting in MPI", &Spent::waiting},
      Kind{"waiting_for_core", "waiting for a core", &Spent::waiting_for_core},
      Kind{"saving", "saving", &Spent::saving},
      Kind{"recovering", "recovering", &Spent::recovering}};
  static constexpr std::array kWaits{
      Kind{"for_messages", "for messages", &Spent::for_messages},
      Kind{"in_collectives", "in collectives", &Spent::in_collectives},
      Kind{"at_windows", "at windows", &Spent::at_windows}};

  double total() const { return computing + waiting + waiting_for_core + saving + recovering; }
  double share(double Spent::*kind) const { return total() > 0 ? this->*kind / total() : 0; }
  Spent& add(const Spent& other, double times = 1);
  friend Spent operator-(Spent all, const Spent& part) { return all.add(part, -1); }
};

void to_json(Json& json, const Spent& spent);
void from_json(const Json& json, Spent& spent);
// The five kinds, each from 0 to 1.
Json shares_of(const Spent& spent);
// The name of the `team` or `member` of a record, or else nothing.
std::string group_of(const Json& record);
// "60% computing, 40% waiting in MPI". It leaves out what rounds to nothing.
std::string describe_shares(const Spent& spent);

std::string describe_duration(double seconds);

// A machine's link, over some span of time.
struct LinkUse {
  double round_trip_ms = 0;  // the geometric mean, which one stall hardly moves
  double mbit = 0;           // a second, in the busier direction
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkUse, round_trip_ms, mbit)

// The ranks that one world has on one machine, over some span of time.
struct Crew {
  std::string host;
  std::string group;  // "team 3" or "member a"; empty in any other job
  std::uint32_t world = 0;
  std::uint32_t ranks = 0;
  Spent spent;
  // The one that spent least in waits and saves.
  Rank busiest = 0;
  Spent of_busiest;
  // The rank of the job that they waited for most, and for how long.
  Rank awaited = 0;
  double awaited_seconds = 0;
  double steps = 0;  // that they offered or saved, divided by the ranks of the world
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Crew, group, world, ranks, spent, busiest, of_busiest, awaited,
                                   awaited_seconds, steps)

}  // namespace tidelock::launch
