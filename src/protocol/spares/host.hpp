// What the spares' protocol needs from the rank that runs it, and what ranks send each other.
#pragma once

#include <algorithm>

#include "protocol/agreement/consensus.hpp"
#include "wire/kept_result.hpp"

namespace tidelock::protocol::spares {

// One leader's try at a plan, in one round of a communicator's replacements.
struct Attempt {
  auto operator<=>(const Attempt&) const = default;

  ContextId comm = 0;
  std::uint64_t round = 0;
  std::uint64_t leader = 0;
};

struct Letter {
  enum class Kind : std::uint16_t {
    kPlanning,   // a step of the consensus among a communicator's members
    kClosing,    // a step of the consensus among a pool's members
    kReserve,    // leader to spare; the ballot's entries are whom to ask for the outcome, in order
    kGrant,      // spare to leader
    kHeld,       // spare to leader: it must wait behind another
    kAskMember,  // a spare wants the outcome
    kAskSpare,
    kRelease,  // to a spare
    kCommit,   // to a spare; the ballot is the plan
  };

  Kind kind{};
  std::uint16_t step = 0;     // a ConsensusMessage::Kind
  std::uint32_t number = 0;   // in a consensus, the sender's; otherwise the reservation's
  std::uint64_t version = 0;  // of the spare, in a kReserve
  ContextId pool = 0;
  Attempt attempt;
};

// A rank's version in a pool rises each time that it begins or ceases to wait there.
inline bool is_waiting(std::uint32_t version) { return version % 2 == 1; }

// A rank is away while it is paused or its machine is silent.
enum class Presence : std::uint8_t { kLive, kAway, kFinalized, kFailed };

// A decided ballot as a plan: its `context` and `name` are the new communicator's, and it has an
// entry for each member, whose `first` is the rank. For a spare, `second` is its version.
using Plan = Ballot;

class Host {
 public:
  virtual Rank self() const = 0;
  // The last two are final and never mistaken.
  virtual Presence presence(Rank rank) const = 0;
  // Letters arrive in order, and none from a rank that its receiver knows to have failed.
  virtual void send(Rank to, const Letter& letter, const Ballot& ballot) = 0;

  // A rank that has returned may read no more letters. So it leaves what it would answer with a
  // keeper, which has the latest letter of each open series. Whoever turns to that rank after a
  // failure asks its keeper too, and gets that letter once it is of the round that was asked for.
  virtual void note_series(wire::SeriesName series, bool is_open) = 0;
  virtual void leave_with_keeper(wire::SeriesName series, const Letter& letter,
                                 const Ballot& ballot) = 0;
  virtual void ask_keeper(Rank of, wire::SeriesName series, std::uint64_t round) = 0;

  // While a pool is followed, this rank hears its members' versions. The calls nest.
  virtual void follow(ContextId pool) = 0;
  virtual void stop_following(ContextId pool) = 0;
  // The highest of each member that has waited. Null until what was known before has been heard.
  virtual const std::map<Rank, std::uint32_t>* versions(ContextId pool) const = 0;
  // Lets every rank that follows the pool hear of this rank's own in the end, in no set order.
  virtual void announce_version(ContextId pool, std::uint32_t version) = 0;

  virtual ContextId fresh_context() = 0;
  virtual bool revoked(ContextId context) const = 0;
  virtual void revoke(const Plan& plan) = 0;

  bool failed(Rank rank) const { return presence(rank) == Presence::kFailed; }

 protected:
  ~Host() = default;
};

// A context's series. Those below these are its agreements'.
inline wire::SeriesName planning_of(ContextId comm) { return {comm, 2}; }
inline wire::SeriesName commits_of(ContextId comm) { return {comm, 3}; }
inline wire::SeriesName closing_of(ContextId pool) { return {pool, 4}; }
inline bool is_series_of_letters(wire::SeriesName name) {
  return name >= planning_of(name.context) && name <= closing_of(name.context);
}

// Tells the plan's first spare from this place on.
inline void commit_next(Host& host, Letter letter, const Plan& plan, std::size_t from) {
  const auto rest = std::span(plan.entries).subspan(from);
  const auto next = std::ranges::find_if(rest, &Ballot::Entry::second);
  letter.kind = Letter::Kind::kCommit;
  if (next != rest.end()) host.send(next->first, letter, plan);
}

// Answers a spare's question about an attempt that has ended. `plans` are those that stand.
inline void tell_outcome(Host& host, Rank spare, Letter question,
                         const std::map<Attempt, Plan>& plans) {
  const auto found = plans.find(question.attempt);
  const bool is_taken = found != plans.end() && std::ranges::count(found->second.entries, spare,
                                                                   &Ballot::Entry::first) != 0;
  question.kind = is_taken ? Letter::Kind::kCommit : Letter::Kind::kRelease;
  host.send(spare, question, is_taken ? found->second : Ballot{});
}

// Drops the plan that made a communicator.
inline void forget_plan(std::map<Attempt, Plan>& plans, ContextId made) {
  std::erase_if(plans, [&](const auto& each) { return each.second.context == made; });
}

}  // namespace tidelock::protocol::spares
