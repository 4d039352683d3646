// One run's job, network and faults, all fixed before it starts.
#pragma once

#include <map>
#include <set>

#include "base/job.hpp"
#include "protocol/cluster/datagram.hpp"
#include "simulator/arrival_plan.hpp"
#include "simulator/later_plan.hpp"
#include "simulator/slowdown.hpp"

namespace tidelock::simulator {

using protocol::cluster::for_each_machine;
using protocol::cluster::MachineSet;

struct Fault {
  enum class Kind : std::uint8_t {
    kRankKill,
    kRankPause,
    kRankHang,   // it runs, but makes no call
    kKill,       // the kernel closes the machine's connections
    kPowerLoss,  // nothing does
    kPause,
    kSuspend,    // of the whole job, with a little skew
    kClockJump,  // forward by `duration`
    kCut,        // between `machines` and the rest
    kCutIn,      // `machines` can be heard, but cannot hear
    kCutOut,
    kLinkCut,    // from `machines` to `others`, and back unless `one_way`
    kStreamCut,  // the same for streams alone
    kReset,      // of every connection of `machines`
    kLoss,       // of a fifth of all packets
    kDelay,      // of every packet, by up to 400 ms
    // The rest leave `machines` heard, but may leave them unable to carry epochs.
    kLatePath,   // their packets take `delay` longer, each way
    kLossyPath,  // the fraction `loss` of their packets is lost, each way
    kThinPath,   // they send `bytes_a_second`, from a queue that holds up to `delay`
  };

  Kind kind{};
  Time at{};
  Time duration{};
  MachineSet machines;
  MachineSet others;
  bool one_way = false;
  bool still_clock = false;  // during a pause or suspension, as under a hypervisor
  std::vector<Rank> ranks;
  Time delay{};
  double loss = 0;
  std::int64_t bytes_a_second = 0;

  Time end() const;
  bool hits_ranks() const { return kind <= Kind::kRankHang; }
  bool is_fatal() const { return kind == Kind::kKill || kind == Kind::kPowerLoss; }
  bool stops() const { return kind == Kind::kPause || kind == Kind::kSuspend; }
  bool is_cut() const { return kind >= Kind::kCut && kind <= Kind::kCutOut; }
  bool hits_links() const { return kind == Kind::kLinkCut || kind == Kind::kStreamCut; }
  bool is_weather() const { return kind == Kind::kLoss || kind == Kind::kDelay; }
  bool is_sickness() const { return kind >= Kind::kLatePath; }
  // The contract says that a program must not notice it.
  bool is_mild() const;
  bool blocks(MachineId from, MachineId to, bool is_stream) const;
  // Whether it keeps `observer` from hearing of any round trip by `subject`.
  bool hides(MachineId subject, MachineId observer) const;
  std::string describe() const;
};

struct Plan {
  enum class Program : std::uint8_t { kTolerant, kFatalErrors, kWithoutMpi };

  Job job;
  Program program = Program::kTolerant;
  // If set, nobody has an error handler on a window until the first origin sets one, at that time.
  std::optional<Time> window_handler_at;
  std::size_t most_machines() const { return job.machines.size() + arrivals.size(); }
  MachineSet nobody() const { return MachineSet(most_machines()); }
  std::vector<Rank> origins;  // the ranks that take locks; the rest only serve and finalize
  std::vector<Rank> targets;
  Time longest_rest = 3s;  // between epochs, except around the start and end of each fault
  Rank grid_width = 0;  // if set, ranks lock their four neighbours on a torus instead of `targets`
  Rank draw_target(Random& random, Rank origin) const;
  // Whether ranks use MPI_Win_lock_all and nest exclusive locks. The last two do it wrongly, to
  // show that the checkers notice.
  enum class Nesting : std::uint8_t { kNone, kSound, kWithoutIntents, kEarlyUnlocks };
  Nesting nesting = Nesting::kNone;

  bool one_core = false;          // so that each machine sends on one link index
  bool bypasses = false;          // short frames travel as datagrams, on any link
  bool waits_are_bounded = true;  // or else the load alone may hold a call up for longer

  // What each machine spends on a packet, whether it sends or receives it.
  struct Bandwidth {
    Time per_packet = 5us;
    Time per_byte = 1ns;
    Time longest_queue = 1s;
  };
  Bandwidth bandwidth;
  // A thin link of one machine, with a queue that the job's own transfers fill. It is no fault.
  struct Bottleneck {
    MachineId machine = 0;
    std::set<MachineId> sharers;  // of its uplink, which they do not cross to reach each other
    int way = Slowdown::kIn;
    std::int64_t bytes_a_second = 0;
    Time longest_queue{};
    std::set<Rank> senders;
    std::optional<Rank> receiver;  // the only target of the senders, and of no other rank
    int messages = 0;              // of the largest size, from each of them before each epoch

    bool serves(MachineId each) const { return each == machine || sharers.contains(each); }
  };
  std::optional<Bottleneck> bottleneck;
  double loss = 0;
  int network_speed = 1;    // over the usual
  bool loaded = false;      // one packet or tick in a hundred is 30 to 70 ms late
  bool cold_links = false;  // the first packet after 30 idle seconds is up to 2 s late

  std::map<MachineId, double> clock_gains;  // 0.1 for a clock that runs 10% fast
  // How soon the fastest of those clocks counts off `limit`.
  Time soonest(Time limit) const;

  // For a while, one machine can send another only what their open connections carry.
  struct Gag {
    std::pair<MachineId, MachineId> path;
    Time from{};
    Time until{};
    bool stops(MachineId sender, MachineId receiver, Time now) const {
      return path == std::pair(sender, receiver) && from <= now && now < until;
    }
  };
  Gag gag;
  // By the ranks of later worlds. Losses that are far apart must lose no checkpoint, and such
  // silences hold up no call elsewhere for 5 s.
  enum class Saves : std::uint8_t { kNone, kAmidAnyFaults, kAmidSingleLosses, kAmidSingleSilences };
  Saves saves = Saves::kNone;
  Saves mirrors = Saves::kNone;  // the same for their epochs on mirrored windows
  // What ranks assert, and whether they keep to it. A false assertion shows that the checker works.
  enum class OutsideNews { kAllowed, kNone, kDenied };
  OutsideNews outside_news = OutsideNews::kAllowed;
  bool late_gets = false;  // are excused, for clocks that differ by more than a lease allows

  std::vector<Fault> faults;
  std::optional<Slowdown> slowdown;
  std::vector<WorldScript> worlds;  // after the first
  std::optional<EnsembleScript> ensemble;
  std::vector<ArrivalScript> arrivals;
  std::vector<DrainScript> drains;
  Time finish{};  // when the ranks finalize
};

// A job of that many machines, with one rank on each, no locks and no faults.
Plan quiet_plan(std::size_t machines);
// The victims are away for under a second, and all others crash as they return. Unless `still` is
// zero, they are paused with their clocks, and for that much longer. Of several victims, one then
// hears only the other victims for a second.
Plan brief_cut_plan(Random& random, std::size_t machines, std::size_t victims, Time still);
// Later worlds use mirrored windows. Amid any faults, some more of those last as long as the job.
void add_mirror_users(Plan& plan, bool amid_single_losses);
// Zero machines means a random number of them.
Plan random_plan(Random& random, std::size_t machines);
// A busy job on a poor network, with one pause or cut of `length` after another.
Plan pause_plan(Random& random, std::size_t machines, int trials, Time length);
// One busy machine is cut off for 2 s again and again, and is back for `gap` in between.
Plan flapping_plan(Random& random, std::size_t machines, int trials, Time gap);
// Four ranks on each machine exchange halos on a poor network, while `victims` machines lose power,
// one after another.
Plan deaths_plan(Random& random, std::size_t machines, std::size_t victims);
// `victims` machines suffer one fault together. They are neighbours, which is the hardest case.
Plan outage_plan(Random& random, std::size_t machines, std::size_t victims, Fault::Kind kind,
                 Time length);
// Four ranks on each machine use one other machine as fast as they can, from the same instant on.
// All have one slow core, and packets can queue for `longest_queue`.
Plan crowd_plan(std::size_t machines, Time longest_queue, Time length);
// The same with faults, once relays have taken up their work.
Plan relay_plan(Random& random, std::size_t machines);
// The path between a rank's machine and its target's is cut, one way or both, and no other is.
Plan pair_plan(Random& random, std::size_t machines, Time length);
// In a program without an error handler, one machine is cut off for good after the other ranks have
// ended, and before its own does.
Plan unheard_end_plan(Random& random, std::size_t machines);
// A busy rank dies, and its machine loses power before its last records can be acknowledged.
Plan unheard_death_plan(Random& random, std::size_t machines);
// A machine cannot be heard. Its clock jumps just as it gives up on the rest, and then the cut
// heals.
Plan jump_plan(Random& random, std::size_t machines, Time jump);
// The same, and the other clocks run slower than that machine's by the fraction `lag`.
Plan rate_plan(Random& random, std::size_t machines, Time jump, double lag);
// A target's machine is paused with its clock, while a request is on its way there. The request
// arrives soon after the machine has woken.
Plan still_plan(Random& random, std::size_t machines, Time length);
// The same, but a third machine is paused with the target's, and for a while the two hear only each
// other. So no clock tells them that time has passed, and only a question to the origin does.
Plan two_still_plan(Random& random, std::size_t machines, Time length);
// One machine's paths are late, lossy or thin for `length`, and nothing else is wrong.
Plan sickness_plan(Random& random, std::size_t machines, Fault::Kind kind, Time length);
// All origins but one send so much that they fill a thin link. If `loses_power`, one of their
// machines does meanwhile.
Plan full_link_plan(Random& random, std::size_t machines, bool loses_power);
// The same link also serves machine 1, which has no part in the bulk.
Plan shared_link_plan(Random& random, std::size_t machines);
// All ranks queue for one lock, while `victims` machines lose power `gap` apart.
Plan in_a_row_plan(std::size_t machines, std::size_t victims, Time gap);
// A target's machine is cut off before anybody has heard it.
Plan silent_start_plan(std::size_t machines);
// One machine runs for only 50 ms after each `stall`.
Plan overload_plan(std::size_t machines, Time stall);
// The same with stops so short that it is never found silent.
Plan stops_plan(Random& random, std::size_t machines, Time stop);
// Gives the machines of any plan clocks whose rates differ by up to the fraction `lag`.
void vary_clocks(Random& random, Plan& plan, double lag);

}  // namespace tidelock::simulator
