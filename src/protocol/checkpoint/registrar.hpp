// The keeper of one name: the first store in the name's line whose machine has not failed. It
// serves one call at a time, in rounds of orders, and acts on a list only once its successors
// have it. So a successor can go on from what it has, and calls that it finds unfinished start
// again, except for drops that have been decided. A machine that is established ahead of a living
// registrar has been its successor, and takes over in the same way.
//
// registrar.cpp follows calls, failures and successors. rounds.cpp drops and copies again.
// saves.cpp saves. restores.cpp restores and reads. disk_rounds.cpp writes and syncs. loads.cpp
// loads. clearing.cpp makes room for captures. census.cpp makes a lost list again. recording.cpp
// tells the recorders. absences.cpp does without a machine that is aside.
#pragma once

#include "protocol/checkpoint/term_state.hpp"

namespace tidelock::protocol::checkpoint {

class Registrar : TermState {
 public:
  // Until it is first in line, it only keeps the replica that it is sent.
  Registrar(Post& post, const Name& name);

  void receive(StoreId from, const Join& join);
  void receive(StoreId from, const Leave& leave);
  void receive(StoreId from, const Answer& answer);
  void receive(StoreId from, const Queued& queued);
  void receive(StoreId from, const Due& due);
  void receive(StoreId from, const Booked& booked);
  void receive(StoreId from, const Holding& holding);
  void receive(StoreId from, const ListHeld& held);
  void receive(StoreId from, const Replica& replica, Bytes part);
  void receive(StoreId from, const Replicated& replicated);
  void receive(StoreId from, const Reply& reply, Bytes locations);
  void receive(StoreId from, const Noticed& noticed);
  void receive(StoreId from, const NoticeHeld& held);
  void machines_changed();
  // Before it is destroyed with a list.
  void give_up_list();
  // Does whatever the last input, or the time, has made possible.
  void advance();

  bool wants_tick() const {
    if (!awaited_.empty() || !behind_.empty()) return false;
    return (review_at_ && !is_held_back()) || recording_ || phase_ == Phase::kChecking ||
           (leading_ && counted_ && !asked_);
  }
  bool is_repairing() const { return phase_ == Phase::kRepairing; }
  // Its review waits until the store has fewer repairs under way. That keeps no rank waiting.
  bool is_held_back() const {
    return phase_ == Phase::kIdle && review_at_ && *review_at_ <= post_.now &&
           !post_.may_repair_more() && calls_.empty() && clearing_.members.empty() &&
           is_in_memory();
  }
  // Whether it has nothing to keep and nothing to do.
  bool unneeded() const;
  // Whether the list is safe without this store.
  bool may_leave() const;
  // Of each segment in its list, which may be a replica. Then perhaps of the list itself.
  void for_each_holding(bool with_list, const VisitHolding& visit) const;
  std::optional<Reach> reach_of_list() const {
    return is_in_memory() ? std::optional(reach_) : std::nullopt;
  }
  bool is_moving_list() const { return (is_moving_ || is_short_) && has_list(); }
  void describe(Snapshot& snapshot) const;

 private:
  // registrar.cpp
  bool has_list() const {
    return !list_.blank() || !drops_.empty() || dropping_ || !tenure_.blank();
  }
  void begin_term();
  void take_over();
  bool update_successors();
  bool may_keep_list(StoreId store) const {
    return !post_.failed(store) && !post_.layout.is_aside(store);
  }
  void stop_serving();
  void conclude(CallId id, Outcome outcome);
  void depart(CallId id, StoreId store);
  bool forget_lost_drops();
  void set_list(CopyList list);
  void commit(CopyList list);
  void replicate();
  void send_next_replica();
  void send_replica(StoreId store);
  void clear_surplus();
  void announce(int copies);

  // rounds.cpp
  bool start_something();
  void serve(Call& call);
  void serve_claim(Call& call);
  void check_membership();
  void start_drop();
  void continue_drop();
  void serve_as_member(Call& call);
  void drop_from_memory();
  bool review();
  void start_round(Phase phase);
  void order(StoreId store, Order order, Bytes tail = {});
  Serial listed(StoreId store, std::uint32_t segment);
  std::set<Holder> holders() const;
  void unsettle_all() { unsettled_.merge(holders()); }
  void settle(Phase phase);
  void order_copy(std::uint32_t segment, Copy source, StoreId partner, std::optional<StoreId> last,
                  bool is_awaited = false);
  bool has_better_source(StoreId member, const Order& fetch) const;
  bool can_restore_without(const Holder& holder) const;
  void pass_over_silent_holders();
  bool has_better_partner(std::uint32_t segment, StoreId first, StoreId second) const;
  const Call* waiting(Task task);
  const Call* waiting_restore();
  std::optional<StoreId> home_for(const Call* restore, std::uint32_t segment) const;
  void repair(std::uint32_t segment, std::optional<StoreId> home);
  bool start_repair();
  void put_repair_off();
  void keep_homes();
  void finish_repair();
  void note_failure(StoreId store, const Order& order, const Answer& answer);

  // saves.cpp
  bool is_for_disk(const Call& call) const;
  void start_save(const Call& call);
  void refuse_save(Outcome outcome);
  std::optional<StoreId> holder_of_base(std::uint32_t segment);
  std::optional<StoreId> partner_with_room(StoreId first, std::uint32_t segment) const;
  bool place_copy(std::uint32_t segment);
  bool note_saved_copy(StoreId store, const Order& order, const Answer& answer);
  void lack_memory();
  void start_save_again(Time wait);
  void continue_save();

  // clearing.cpp
  static bool ends_clearing(Task task) {
    return task != Task::kRead && task != Task::kSync && task != Task::kClaim;
  }
  bool is_clearing() const { return phase_ == Phase::kRepairing && clearing_.round == round_; }
  void book(std::uint32_t segment);
  std::optional<StoreId> booked_partner(std::uint32_t segment, StoreId first) const;
  void cancel_bookings();
  const Copy* copy_in_the_way(std::uint32_t segment) const;
  void move_away(std::uint32_t segment);
  bool start_clearing();
  void note_refused_move(StoreId store, const Answer& answer);
  void give_clearing_up();

  // restores.cpp
  void note_facts(Call& call) const;
  bool fits(Call& call, const std::function<std::int64_t(std::size_t)>& size, std::size_t segments);
  void conclude_missing();
  void start_restore(Call& call);
  void want_segments(const Call& call);
  void continue_restore();
  void order_fetch(const Call& call, std::uint32_t segment, const Member& member);

  // census.cpp
  bool may_be_witness(std::uint32_t segment) const;
  bool doubt_the_rest();
  void note_trace(StoreId from, const Holding& holding);
  bool is_beyond_reach(const Holding& holding) const;
  bool needs_census() const;
  void start_census();
  void weigh_census();
  void finish_census();
  void note_lost(const Holding& holding);

  // absences.cpp
  void follow_absences();
  void follow_return(MachineId machine);
  void put_call_back();
  void do_without_absentees();

  // recording.cpp
  Notice current_notice() const;
  void send_notice(StoreId recorder, const Notice& notice);
  void record(Serial doubted);
  bool finish_recording();
  void update_notices();

  // disk_rounds.cpp
  bool is_unwritten() const { return list_.save && list_.save != written_; }
  bool is_in_memory() const { return !list_.segments.empty() && list_.surviving(post_) > 0; }
  OnDisk on_disk() const;
  void count_unwritten();
  SaveId awaited_by(StoreId store, const Order& order);
  void set_written(SaveId save);
  bool follow_up_on_disk();
  void ask(Request::Verb verb);
  void start_write();
  void forget_request_to_the_failed();
  bool is_writing_at(MachineId machine) const;
  void answer_syncs(const Asked& asked, const Reply& reply);
  void finish_drop(Outcome outcome);

  // loads.cpp
  void look_up();
  void start_load(const Reply& reply, const std::vector<disk::Location>& locations);
  std::set<MachineId> shunned_by_load() const;
  void load_elsewhere();
  std::optional<StoreId> loader_of(std::uint32_t segment,
                                   const std::set<MachineId>& passed_over) const;
  void continue_load();
  void note_refused_load(StoreId store, const Answer& answer);
  void finish_load();

  Post& post_;
  const Name name_;
  Term term_;

  CopyList list_;
  std::map<CallId, StoreId> drops_;  // replicated with it: see Drop
  SaveId written_;                   // likewise
  Reach reach_;                      // likewise
  Reach farthest_;                   // likewise
  Tenure tenure_;                    // likewise
  // Likewise. The folder may lose the name at any moment, so this drop is finished before any other
  // call, whoever fails. Its call is 0 once the member has left.
  std::optional<Drop> dropping_;
  std::set<Holder> dropped_;  // of the copies that those drops may have yet to free
  bool counted_ = false;      // in Disk::unwritten
  int announced_ = 2;
  Moment last_written_;  // as far as this store knows
};

}  // namespace tidelock::protocol::checkpoint
