// One member's part in a series of agreements, as a state machine that does no I/O.
//
// Ballots merge up a tree and the root's decision comes back down. A member whose parent fails
// votes again to its nearest live ancestor, or to the lowest live member if it has none. A decision
// is only ever sent as a reply, and a member that adopts children asks them first, so a decision
// that any survivor holds is found before another can be made. This needs failure reports that are
// never mistaken, and that no message is delivered from a member already reported as failed.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "protocol/agreement/ballot.hpp"

namespace tidelock::protocol {

struct ConsensusMessage {
  enum class Kind : std::uint32_t { kVote, kAsk, kDecision };
  Kind kind;
  std::uint64_t round;
  const Ballot& ballot;  // empty in a kAsk
};

class Consensus {
 public:
  class Host {
   public:
    virtual bool failed(Member member) const = 0;
    virtual void send(Member to, const ConsensusMessage& message) = 0;
    // Last changes to the merged ballot, made only by the member that decides.
    virtual void seal(Ballot& decision) = 0;
    // A member that has decided may read no more messages. So it leaves the decision with a keeper,
    // and whoever turns to it after a failure asks that too. The answer is a kDecision of its own.
    virtual void leave_with_keeper(std::uint64_t /*round*/, const Ballot& /*decision*/) {}
    virtual void ask_keeper(Member /*of*/, std::uint64_t /*round*/) {}

   protected:
    ~Host() = default;
  };

  explicit Consensus(Host& host) : host_(host) {}

  // Joins the next round as member `me` of `size`. The round before must be decided.
  void vote(Member me, Member size, const Ballot& ballot);
  // Messages may arrive before this member has voted in their round.
  void receive(Member from, const ConsensusMessage& message);
  void on_failures();

  bool voting() const { return voting_; }
  // The children that have yet to vote, or else the parent.
  std::vector<Member> awaited() const;
  std::uint64_t rounds_decided() const { return round_; }
  const Ballot& decision() const { return decision_; }  // of the latest decided round

 private:
  struct Votes {
    Ballot merged;
    std::vector<Member> voters;
    std::vector<Member> askers;
  };

  void advance();
  void decide(Ballot decision);
  void send_decision(Member to, std::uint64_t round);
  void place_in_tree();
  void adopt_below(Member member);

  Host& host_;
  Member me_ = 0;
  Member size_ = 0;
  std::optional<Member> parent_;
  std::vector<Member> children_;
  std::vector<Member> skipped_;  // failed members that the tree goes around here

  std::uint64_t round_ = 0;  // the first undecided one
  bool voting_ = false;
  std::optional<Member> voted_to_;
  std::vector<Member> asked_;
  std::map<std::uint64_t, Votes> votes_;  // of this round, and of the next if others are ahead
  // Kept until the next round is decided, which proves that every live member has this one.
  Ballot decision_;
};

}  // namespace tidelock::protocol
