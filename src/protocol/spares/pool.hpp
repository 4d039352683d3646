// One rank's waits as a spare in one pool.
//
// A spare is its own lock: it grants itself to one leader at a time, until it learns whether that
// leader's plan was decided. So no machine keeps a list that could be lost. It takes the outcome
// only from the nearest survivor among the spares reserved before it, or else from the group. So
// even if the whole group dies in the telling, either all its spares join or none does.
//
// A rank that sees the whole pool waiting may have stale news. It therefore votes with a digest of
// what it sees, and the pool closes only if all digests are equal. A rank that takes a spare after
// the spare has voted knows so when it votes itself, or is among the failed that the spare did not
// know of.
#pragma once

#include <deque>

#include "protocol/spares/host.hpp"

namespace tidelock::protocol::spares {

class Pool final : Consensus::Host {
 public:
  enum class State : std::uint8_t { kWorking, kWaiting, kTaken, kClosed, kRevoked };

  Pool(spares::Host& host, ContextId id, std::vector<Rank> members);

  void wait();
  // If this rank has been granted, the wait goes on unseen, and a plan that takes it is revoked.
  void give_up();
  State state() const { return state_; }
  const Plan& plan() const { return *plan_; }  // in kTaken

  ContextId id() const { return id_; }
  const std::vector<Rank>& members() const { return members_; }

  void receive(Rank from, const Letter& letter, const Ballot& ballot);
  void on_news();

 private:
  struct Claim {
    Letter request;
    std::vector<Ballot::Entry> informants;  // `second` is not 0 for a spare
  };

  bool failed(Member member) const override;
  void send(Member to, const ConsensusMessage& message) override;
  void seal(Ballot&) override {}

  void queue_claim(Claim claim);
  void follow_outcome(Rank from, const Letter& letter, const Plan& plan);
  void serve_claims();
  void answer_questions();
  void follow_closing();
  void vote_if_all_wait();
  void leave(State state);

  spares::Host& host_;
  const ContextId id_;
  const std::vector<Rank> members_;
  const Member me_;

  State state_ = State::kWorking;
  std::uint32_t version_ = 0;
  bool wanted_ = false;
  std::map<Attempt, Plan> plans_;  // that have taken this rank
  const Plan* plan_ = nullptr;
  std::vector<std::pair<Rank, Letter>> questions_;
  std::deque<Claim> claims_;     // the first is the one that may be granted
  std::optional<Rank> awaited_;  // once it is: who will tell its outcome

  Consensus closing_{*this};
  std::vector<std::uint32_t> voted_on_;  // each member's version; empty between rounds
};

}  // namespace tidelock::protocol::spares
