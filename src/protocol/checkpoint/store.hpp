// The part of an engine that keeps checkpoints, with no I/O. There is one for each slot, which
// lasts as long as the machine does. Stores share nothing, so a machine's can all run at once.
//
// A store has four roles. Calls speaks for the rank in that slot, Copies holds copies of anybody's
// segments, a Registrar keeps the list of a name, and Notices what must outlast that. One store of
// a job that has a checkpoint folder is also its Cataloguer, which mirrored windows reach through
// the ImageClerk of their machine's first store.
#pragma once

#include "protocol/checkpoint/cataloguer.hpp"
#include "protocol/checkpoint/copies.hpp"
#include "protocol/checkpoint/fellow_count.hpp"
#include "protocol/checkpoint/image_clerk.hpp"
#include "protocol/checkpoint/notices.hpp"
#include "protocol/checkpoint/registrar.hpp"

namespace tidelock::protocol::checkpoint {

class CheckpointStore {
 public:
  // `now` is the running time, which the host keeps current.
  CheckpointStore(StoreId self, const Directory& directory, Host& host, const Time& now)
      : post_(self, directory, host, now) {}

  // For its own rank. A drop or a sync has no window. After either end, no window of the call is
  // touched.
  void begin_call(Rank rank, const wire::CheckpointCall& call, Window window);
  // Before a save that is offered. False if it is worth putting off: see clearing.cpp.
  bool make_room(const wire::CheckpointCall& turn, const Window& window);
  void end_call(CallId id);
  void rank_ended();
  void ask_cataloguer(const Name& name, const ImageRequest& request, ImageClerk::Then then) {
    if (!expelled()) clerk_.ask(name, request, std::move(then));
  }

  // From another store, or from itself.
  void receive(StoreId from, Bytes body);
  // Any number of these must be followed by spread_news().
  void machine_changed(MachineId machine, MachineState state, Readiness readiness);
  void set_seat_changes(std::uint32_t count) { post_.layout.set_seat_changes(count); }
  void set_established(std::uint32_t seats) { post_.layout.set_established(seats); }
  void set_stuck_pairs(const StuckPairs& pairs) { post_.layout.set_stuck_pairs(pairs); }
  void spread_news();
  void take_folder_if_due();  // as its cataloguer
  void write_off(MachineId machine) { post_.layout.write_off(machine); }
  void write_off_seat_changes(std::uint32_t count) { post_.layout.write_off_seat_changes(count); }
  // Not by the look-up of a name that opening a mirrored window makes.
  bool is_in_use() const {
    return has_saved_or_restored_ || copies_.holds_any() || clerk_.has_asked();
  }
  // Since the last news, some list here has yet to reach those that are now to hold it, or some
  // copy to be claimed by its new registrar.
  bool is_moving_lists() const {
    return (!moving_.empty() || copies_.awaits_registrars()) && !expelled();
  }
  // Its machine is draining, and no checkpoint would be less safe without this store.
  bool is_drained() const;
  void for_each_holding(bool with_lists, const VisitHolding& visit) const {
    for (const auto& [name, registrar] : registrars_) registrar.for_each_holding(with_lists, visit);
  }
  const cluster::Fellows& fellows() const { return fellows_.fellows(); }
  bool wants_tick() const {
    return !due_.empty() || copies_.has_bookings() || (cataloguer_ && cataloguer_->wants_tick());
  }
  void tick();
  // Drops those that the host has retired.
  void review_names();

  // Only work() compares, sends, merges and frees copies, and about `allowance` of that each time.
  bool busy() const { return !expelled() && copies_.busy(); }
  void work(Effort allowance = kSlice);

  void describe(Snapshot& snapshot) const;

 private:
  using Registrars = std::map<Name, Registrar>;

  bool expelled() const { return post_.failed(post_.self); }
  void dispatch(StoreId from, const Envelope& envelope, Bytes body);
  Cataloguer& cataloguer(std::uint32_t term);
  void leave_seat();
  void advance(Registrars::iterator registrar);
  void let_repairs_go();

  Post post_;
  Calls calls_{post_};
  Copies copies_{post_, calls_};
  Notices notices_{post_};
  ImageClerk clerk_{post_};
  Registrars registrars_;
  bool has_saved_or_restored_ = false;
  // Some of their names, so that only news of a machine costs in proportion to all.
  std::set<Name> due_;  // at the next tick
  std::set<Name> held_back_;
  Name last_let_go_;  // of those, which take turns
  std::set<Name> moving_;
  FellowCount fellows_{post_};
  std::unique_ptr<Cataloguer> cataloguer_;
  std::vector<std::unique_ptr<Cataloguer>> former_cataloguers_;  // the disk may yet call them
  std::uint32_t seat_changes_ = 0;                               // that it has followed
};

}  // namespace tidelock::protocol::checkpoint
