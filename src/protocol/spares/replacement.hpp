// One member's part in replacing the failed ranks of one communicator, in rounds of consensus.
//
// The first round finds who has failed. The lowest of the others reserves spares, and puts its plan
// into the next round; if it dies, that round finds so, and the next lowest tries. A last round
// proves that every survivor has the plan, and only then are its spares told.
//
// Leaders reserve in the pool's order, and wait their turn at each spare. So they never deadlock,
// and two never both fail for want of what the other holds. A spare that another leader holds is
// passed over if enough others wait, since that leader's group may be stopped. A leader that loses
// its first choice to a rival goes on from a random place, so that many do not move in step.
#pragma once

#include <set>
#include <string>

#include "protocol/spares/pool.hpp"

namespace tidelock::protocol::spares {

class Replacement final : Consensus::Host {
 public:
  Replacement(spares::Host& host, ContextId comm) : host_(host), comm_(comm) {}

  // Letters may arrive before this. If a call was given up and is still running, resumes that one.
  void start(const Pool& pool, std::vector<Rank> members, std::string name);
  // The others still count on this member, so it goes on, but revokes what comes of it.
  void give_up() { wanted_ = false; }
  bool running() const { return stage_ != Stage::kIdle; }
  std::vector<Member> awaited() const { return consensus_.awaited(); }
  const std::optional<Plan>& plan() const { return plan_; }  // afterwards; none if too few waited

  void note_freed() { is_freed_ = true; }
  // Every survivor of a plan has its new communicator, so none will ask about that plan again.
  void note_all_joined(ContextId made);
  bool is_spent() const { return is_freed_ && all_joined_ && plans_.empty(); }
  void note_series(bool are_open);

  void receive(Rank from, const Letter& letter, const Ballot& ballot);
  void on_news();

 private:
  enum class Stage : std::uint8_t { kIdle, kReserving, kPlanning, kConfirming };
  static constexpr std::uint64_t kPlanned =
      1;  // as the flags of a ballot, which has all by default
  static constexpr std::uint64_t kTooFew = 0;

  struct Spare {
    bool operator==(const Spare& other) const {
      return rank == other.rank && version == other.version;
    }
    Rank rank;
    std::uint32_t version;
    std::uint32_t reservation;
  };

  bool failed(Member member) const override { return host_.failed(members_[member]); }
  void send(Member to, const ConsensusMessage& message) override;
  void seal(Ballot& decision) override;
  void leave_with_keeper(std::uint64_t round, const Ballot& decision) override;
  void ask_keeper(Member of, std::uint64_t round) override;
  Letter letter_for(const ConsensusMessage& message) const;

  void advance();
  void vote(Stage stage, Ballot ballot = {});
  void follow_decision();
  void finish();
  void reserve();
  void propose(Ballot ballot);
  std::vector<Spare> waiting(Presence worst, bool held_too) const;
  std::vector<Spare> choose() const;
  void scatter_if_beaten();
  Ballot listing() const;
  void answer_questions();
  Letter letter(Letter::Kind kind) const;

  spares::Host& host_;
  const ContextId comm_;
  const Pool* pool_ = nullptr;
  std::vector<Rank> members_;
  Member me_ = 0;
  std::string name_;
  bool wanted_ = false;
  bool is_freed_ = false;    // the communicator
  bool all_joined_ = false;  // the plan of the latest call

  Stage stage_ = Stage::kIdle;
  Consensus consensus_{*this};
  std::optional<Plan> plan_;
  Member planner_ = 0;             // the leader of the latest round
  std::map<Attempt, Plan> plans_;  // that stand, and have spares
  std::vector<std::pair<Rank, Letter>> questions_;

  // The leader's.
  std::vector<Member> vacancies_;
  std::vector<Spare> asked_;  // all but the last have granted
  bool last_granted_ = false;
  std::set<Rank> held_;  // by other leaders, when they were asked
  std::uint32_t reservations_ = 0;
  Member choose_from_ = 0;  // in the pool
};

}  // namespace tidelock::protocol::spares
