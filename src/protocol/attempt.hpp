// An attempt of a team, or at a member of an ensemble, is a world that begins a family of its own.
// This is what the machines agree on about it, and what they ask of the scheduling. See
// docs/internals/ensemble-design.md.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/attempt_id.hpp"
#include "base/directory.hpp"

namespace tidelock::protocol {

using tidelock::AttemptId;

// Why an attempt did not finish its member. Of several, the last in this list counts.
enum class AttemptCause : std::uint8_t {
  kNone,
  kCheck,  // for a team, that of its background steps
  kProgram,
  kPrepare,
  kKilled,
  kStalled,  // or out of time
  kSlow,
  kMachine,
  kDrained,
  kStopped,
  kUnrunnable,  // a machine could not start the program, which no member can help
};

struct AttemptStart {
  AttemptId id;
  std::vector<SlotRun> slots;  // in the order of its ranks
};

struct AttemptResult {
  // None if the member is done. A team with none is over, and fails the job if it has a status.
  AttemptCause cause = AttemptCause::kNone;
  bool prepared = false;  // its prepare command succeeded, or there is none
  int status = 0;         // of the program, or of the command that failed
  std::string reason;     // for people; may be empty
  // Where it failed. The agreed result has this only if that may be why, and the other machines
  // have room for it.
  std::optional<MachineId> suspect;
  bool progressed = false;  // it has finished a task, or saved at a higher step

  // For a team's count of restarts in a row.
  bool is_excused() const { return cause >= AttemptCause::kSlow; }
  bool forgives_earlier() const { return progressed || cause == AttemptCause::kMachine; }

  friend auto operator<=>(const AttemptResult&, const AttemptResult&) = default;
};

// What an attempt's machines tell each other. Two of these merge to the same in either order.
struct AttemptProgress {
  static constexpr std::size_t kLongestReason = 600;
  enum Flag : std::uint8_t {
    kWarned = 1,    // its ranks get SIGTERM
    kDoomed = 2,    // all of it is killed at once
    kPassed = 4,    // its first machine has found the member done, which overrules any cause
    kFlawed = 8,    // it may run to its end, but cannot make the member done
    kInDoubt = 16,  // a signal may have cut it short, so only a check can find it done
  };

  AttemptResult result;
  std::uint8_t flags = 0;

  bool has(Flag flag) const { return (flags & flag) != 0; }
  AttemptResult outcome() const {
    if (has(kPassed)) return {.prepared = true};
    AttemptResult failure = result;
    if (has(kInDoubt)) failure.cause = std::max(failure.cause, AttemptCause::kKilled);
    return failure;
  }
  void merge(const AttemptProgress& other) {
    AttemptResult its = other.result;
    its.reason = its.reason.substr(0, kLongestReason);
    its.prepared = result.prepared = its.prepared || result.prepared;
    its.progressed = result.progressed = its.progressed || result.progressed;
    result = std::max(result, its);
    flags |= other.flags;
  }

  friend bool operator==(const AttemptProgress&, const AttemptProgress&) = default;
};

// What a machine can do for new attempts, as far as the one that asks knows.
struct MachineOffer {
  enum class State : std::uint8_t {
    kOpen,
    kSlow,
    kAway,  // silent or still joining: it takes no attempt now, but may later
    kGone,  // lost, draining or retired, or its host has had SIGTERM
  };
  State state = State::kOpen;
  std::uint32_t slots = 0;
  std::vector<SlotRun> free;  // empty unless it is open or slow
  bool was_slow = false;

  std::uint32_t free_slots() const {
    std::uint32_t sum = 0;
    for (const SlotRun& run : free) sum += run.count;
    return sum;
  }
  bool is_empty() const { return state == State::kOpen && free_slots() == slots; }
};

// Every machine has one. All calls come from the control plane's thread, and none may block.
class AttemptScheduler {
 public:
  struct Ending {
    int status = 0;
    std::string reason;
  };

  // Every machine is told the same, in the same order. One that joins is first told all so far.
  virtual void started(const AttemptStart& start) = 0;
  virtual void ended(AttemptId id, const AttemptResult& result) = 0;
  // See ensemble::Holds.
  virtual void member_ordered(std::uint32_t /*member*/, std::uint32_t /*order*/) {}

  // The lowest live machine of a majority leads: it is asked the questions below, and records the
  // results. Its predecessor may have left any of them unrecorded. Two may lead for a moment.
  virtual void set_leading(bool leading) = 0;
  // `offers` is by machine. An attempt that is not granted is simply never `started`. This is not
  // asked again until that is settled for each, so it need not remember its answer. With
  // teams, machines that do not lead ask too, to see which must wait.
  virtual std::vector<AttemptStart> next(const std::vector<MachineOffer>& offers) = 0;
  // Asked each tick while no attempt runs and next() gives none. An answer ends the job, so it must
  // wait until every result is recorded.
  virtual std::optional<Ending> ending(const std::vector<MachineOffer>& offers) = 0;
  // The ranks that this team had on one machine are to start on the other, if it has room by then.
  virtual void rehome(std::uint32_t /*team*/, MachineId /*from*/, MachineId /*to*/) {}
  // Asked of every machine after each end. An answer aborts the job.
  virtual std::optional<Ending> failure() const { return std::nullopt; }

 protected:
  ~AttemptScheduler() = default;
};

}  // namespace tidelock::protocol
