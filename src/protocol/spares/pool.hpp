// One rank's waits as a spare in one pool.
//
// A spare is its own lock: it grants itself to one leader at a time, until it learns whether that
// leader's plan was decided. So no machine keeps a list that could be lost. It takes the outcome
// only from the nearest survivor among the spares reserved before it, or else from the group. So
// even if the whole group dies in the telling, either all its spares join or none does.
//
// Nobody sees the whole pool. A rank votes whenever it waits, and says whether it has waited ever
// since its last vote. If all say so, and no more have failed than in the last round, then all were
// waiting when that round was decided. Nobody was left to take a spare, so the pool closes.
#pragma once

#include <deque>
#include <functional>

#include "protocol/spares/host.hpp"

namespace tidelock::protocol::spares {

class Pool final : Consensus::Host {
 public:
  enum class State : std::uint8_t { kWorking, kWaiting, kTaken, kClosed, kRevoked };

  // In the pool's order. A list would cost every rank memory for each of the others.
  struct Members {
    Member size = 0;
    std::function<Rank(Member)> rank_of;
    std::function<Member(Rank)> member_of;
  };

  Pool(spares::Host& host, ContextId id) : host_(host), id_(id) {}
  // Only letters may come before this.
  void set_members(Members members) { members_ = std::move(members); }

  void wait();
  // If this rank has been granted, the wait goes on unseen, and a plan that takes it is revoked.
  void give_up();
  State state() const { return state_; }
  const Plan& plan() const { return plan_; }  // in kTaken
  // This rank will not wait here again.
  void note_freed();
  void note_all_joined(ContextId made) { forget_plan(plans_, made); }

  ContextId id() const { return id_; }
  Member member_of(Rank rank) const { return members_.member_of(rank); }
  // Whether a member with that version waits. Waits that a closing has ended are not announced.
  bool is_current_wait(std::uint32_t version) const {
    return is_waiting(version) && version > closed_up_to_;
  }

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
  void leave_with_keeper(std::uint64_t round, const Ballot& decision) override;
  void ask_keeper(Member of, std::uint64_t round) override;
  Letter letter_for(const ConsensusMessage& message) const;

  void queue_claim(Claim claim);
  void follow_outcome(Rank from, const Letter& letter, const Plan& plan);
  void grant(Letter request);
  void serve_claims();
  void answer_questions();
  void follow_closing();
  void vote_if_waiting();
  void leave(State state);

  spares::Host& host_;
  const ContextId id_;
  Members members_;

  State state_ = State::kWorking;
  std::uint32_t version_ = 0;
  bool wanted_ = false;
  std::map<Attempt, Plan> plans_;  // that have taken this rank
  Plan plan_;
  std::vector<std::pair<Rank, Letter>> questions_;
  std::deque<Claim> claims_;             // the first is the one that may be granted
  std::optional<Rank> awaited_;          // once it is: who will tell its outcome
  std::optional<ContextId> granted_to_;  // most lately. The keeper has a series of its commits

  Consensus closing_{*this};
  bool has_voted_ = false;             // in a round whose decision it has yet to follow
  std::uint32_t version_voted_ = 0;    // its own, at its latest vote
  std::vector<Member> failed_before_;  // in the latest decision
  std::uint32_t closed_up_to_ = 0;     // an even version above those of all closed waits
};

}  // namespace tidelock::protocol::spares
