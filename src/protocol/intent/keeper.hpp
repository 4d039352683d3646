// Holds one rank's intent on one window, so that the rank need not be in the library to give it up.
// It follows the arbiter from term to term, and is the arbiter in its own. It outlives its rank.
#pragma once

#include "protocol/intent/arbiter.hpp"

namespace tidelock::protocol::intent {

class Keeper {
 public:
  // Every member of a new window holds the exclusive intent.
  Keeper(Member self, wire::IntentSlot& slot);
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;

  void add_members(Bytes ranks);
  void hear(Rank source, const wire::IntentRecord& record);
  void set_condition(wire::Condition condition) {
    if (condition_ != wire::Condition::kFailed) condition_ = condition;
    if (condition == wire::Condition::kFailed) slot_ = &spare_slot_;  // the mailbox will go
    count_as_writer(held_);
  }
  void tick();
  // Whether it needs ticks.
  bool is_busy() const {
    return recalled_at_ || wanted_ != wire::Intent::kNone || question_ ||
           (read_use() & wire::IntentSlot::kWaiting) != 0 || (arbiter_ && arbiter_->is_busy());
  }
  // The window is freed here, so another member must arbitrate.
  void leave();

 private:
  void hear_peer(Rank source, const wire::IntentRecord& record);
  void begin_term(std::uint64_t term, std::uint8_t detours = 0);
  void make_detour(Rank stuck);
  void follow_arbiter();
  void judge_link();
  void follow_question();
  void follow_rank();
  std::uint8_t read_use() const;
  void judge_use();
  void take_wanted(bool overtaken, bool has_passed_over);
  void take(wire::Intent intent, bool overtaken);
  void answer_dispute(std::uint32_t question);
  void count_as_writer(wire::Intent held);
  void admit();
  void recall();
  void overtake(bool for_a_fault);
  void publish();
  void send_status();
  void send_ping();
  void hear_pong(Rank source, std::uint32_t number);
  void depend_on(Rank member) const;
  void tell_rank(wire::IntentNews::Of of, std::uint32_t number = 0);

  Member self_;
  LocalWriters::Member among_writers_{self_.host.local_writers(), self_.window};
  wire::IntentSlot* slot_;
  wire::IntentSlot spare_slot_{};
  wire::Condition condition_ = wire::Condition::kRunning;

  wire::Intent held_ = wire::Intent::kExclusive;
  std::optional<Time> recalled_at_;
  bool is_named_ = false;  // as holding it for long since then
  bool is_overtaken_ = false;
  bool is_writer_ = false;          // among the LocalWriters
  std::optional<Time> noticed_at_;  // if a fault was the cause: when the rank was last told

  wire::Intent wanted_ = wire::Intent::kNone;
  std::uint32_t requests_ = 0;
  std::optional<std::uint32_t> question_;   // the rank's latest, until it is answered
  std::vector<Rank> pinged_;                // and yet to answer
  Time frozen_ = self_.host.time_frozen();  // before every machine was last asked
  std::optional<Time> asks_all_;            // since it had been frozen for so long
  Time asked_at_{};
  bool owes_status_ = false;
  bool has_warned_ = false;  // the arbiter's successor

  std::optional<Arbiter> arbiter_;
};

}  // namespace tidelock::protocol::intent
