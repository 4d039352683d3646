// One store's view of the job's machines, and where lists and copies belong among them. A machine
// has a store for each of its slots, whether or not a rank is in it.
#pragma once

#include <set>

#include "base/directory.hpp"
#include "protocol/checkpoint/line.hpp"
#include "protocol/cluster/membership.hpp"

namespace tidelock::protocol::checkpoint {

inline std::uint32_t stores_on(const MachineEntry& machine) { return std::max(machine.slots, 1U); }

// How ready a machine is to take copies.
enum class Readiness : std::uint8_t { kReady, kSlow, kDraining, kJoining };

class Layout {
 public:
  // With two, a list is no likelier to be lost than the copies that it lists.
  static constexpr std::uint32_t kSuccessors = 2;
  static constexpr std::uint32_t kMostRecorders = 63;

  struct Head {
    Term term;
    StoreId registrar;
  };
  struct Holders {
    Reach reach;
    std::set<StoreId> stores;
  };

  explicit Layout(const Directory& directory);

  // A machine that has joined is known from the first of these calls that names it.
  void set_state(MachineId machine, MachineState state);
  void set_readiness(MachineId machine, Readiness readiness);
  void set_stuck_pairs(const StuckPairs& pairs);
  // It takes in so many of the directory's.
  void set_seat_changes(std::uint32_t count);
  // That many seats are: see Line.
  void set_established(std::uint32_t count);
  // It has failed, and every name with a copy left has since been given a whole list.
  void write_off(MachineId machine) { machines_[machine].is_written_off = true; }
  void write_off_seat_changes(std::uint32_t count) { written_off_changes_ = count; }
  // Another store knew it first. What it shows is final and never mistaken, so hearsay will do.
  void hear_term(const Name& name, Term heard);
  // Whether one of them has changed anything since news was last taken.
  bool has_news() const { return news_; }
  bool take_news() { return std::exchange(news_, false); }

  std::uint32_t machines() const { return static_cast<std::uint32_t>(machines_.size()); }
  std::size_t ranks() const { return directory_.ranks(); }
  // Those that take lists and second copies. The store of an extra slot serves only its own rank.
  std::uint32_t planned_on(MachineId id) const {
    return std::max(directory_.machine(id).planned_slots(), 1U);
  }
  bool has(StoreId store) const {
    return store.machine < machines() &&
           number_of(store.slot) < stores_on(directory_.machine(store.machine));
  }
  bool failed(StoreId store) const { return is_final(machines_[store.machine].state); }
  // Neither silent, slow nor away.
  bool is_prompt(StoreId store) const {
    return machines_[store.machine].state == MachineState::kLive &&
           !is(store.machine, Readiness::kSlow) && !is_away(store);
  }
  std::uint32_t seat_changes() const { return seat_changes_; }
  // It keeps no lists, and its copies may be replaced without its knowledge.
  bool is_aside(StoreId store) const { return absentees_.contains(store.machine); }
  // Or has been, since there had been so many changes of seats.
  bool was_aside_since(StoreId store, std::uint64_t changes) const {
    return is_aside(store) || machines_[store.machine].seated_at > changes;
  }
  // It is aside, and this machine cannot reach it.
  bool is_out_of_reach(StoreId store) const {
    return is_aside(store) && machines_[store.machine].state != MachineState::kLive;
  }
  // Or it is aside, and some link with it is stuck. Nobody waits for it who has a choice.
  bool is_away(StoreId store) const {
    return is_out_of_reach(store) || (is_aside(store) && has_stuck_link(store.machine));
  }
  std::set<MachineId> away() const;
  bool are_stuck(StoreId one, StoreId other) const {
    return stuck_pairs_.contains(std::minmax(one.machine, other.machine));
  }
  bool is_draining(StoreId store) const { return is(store.machine, Readiness::kDraining); }
  std::set<MachineId> failed_machines() const;
  std::vector<StoreId> all_stores() const;

  // The first in the name's line whose seat is not vacant.
  Head head(const Name& name) const;
  // See Line::at().
  StoreId in_line(const Name& name, std::uint32_t index) const;
  bool is_vacant_in_line(const Name& name, std::uint32_t index) const {
    return index < seats() && is_vacant(line_.at(name, index));
  }
  // Those that must hold the name's list, so that no failure domain has all of them, even once the
  // draining ones have left or those that have joined are established.
  Holders holders(const Name& name) const;
  // Those that have their seats, in the order of their positions.
  std::vector<StoreId> within(const Name& name, const Reach& reach) const;
  // Whether the name may have had a list whose holders have all failed.
  bool may_have_lost_list(const Name& name) const { return may_have_lost_list(name, true); }
  // The same, and that list may have yet to be made again.
  bool may_lack_list(const Name& name) const { return may_have_lost_list(name, false); }
  // Whether these machines may have been the only holders of some name's list.
  bool may_have_listed_alone(const std::vector<MachineId>& lost) const;

  // A store on each of the job's machines. Of a large job's it takes the same few for every name,
  // so that not all need links to all.
  std::set<StoreId> recorders(const Name& name) const;
  Turnover turnover() const;
  // Whether some recorder is left of every majority that there has been since then.
  bool has_every_record_since(Turnover then) const;
  // Whether an unwritten save may have gone with these, the last machines to fail, and left no
  // trace.
  bool may_have_known_alone(const std::vector<MachineId>& lost) const;

  // How well `second` suits as the holder of a segment's other copy. Zero if it cannot be.
  int fitness(StoreId first, StoreId second) const;
  bool is_fittest(StoreId first, StoreId second) const;
  // The same, but for its distance in the list of hosts.
  bool is_fit_for_now(StoreId first, StoreId second) const;
  // Whether the copy at `second` should go to `partner`, while the one at `first` stays.
  bool is_worth_moving(StoreId first, StoreId second, StoreId partner) const;
  // It is draining or away, and two other machines can take its copies.
  bool must_empty(StoreId store) const {
    return (is_draining(store) || is_away(store)) && ring().staying >= 2;
  }
  // One of the fittest, if there is another machine: the store half the job away, or a drawn one.
  // `lead` is the group's lowest slot on the first machine.
  std::optional<StoreId> partner(const Name& name, StoreId first, std::uint64_t draw,
                                 SlotId lead = {}) const;
  // Consecutive draws are spread evenly.
  std::optional<StoreId> draw_partner(const Name& name, StoreId first, std::uint64_t draw,
                                      const std::set<MachineId>& passed_over = {}) const;
  // The next of the fittest, in an order that starts from the place of `from`. Members on `span`
  // neighbouring machines thus try neighbours too, and hold up few other groups between them.
  std::optional<StoreId> partner_in_step(const Name& name, StoreId first, StoreId from,
                                         std::size_t span,
                                         const std::set<MachineId>& passed_over) const;

 private:
  using SeatId = MachineId;  // they are the same until a machine returns

  struct Machine {
    std::uint32_t host = 0;  // in the order of the hosts. One that joins again keeps its number
    MachineState state = MachineState::kLive;
    Readiness readiness = Readiness::kReady;
    bool is_written_off = false;
    SeatId seat = 0;              // its latest
    std::uint32_t seated_at = 0;  // as a value of seat_changes_
  };

  struct Seat {
    MachineId machine = 0;
    std::uint32_t left_at = 0;  // likewise, if that machine was set aside
  };

  // The machines that have not failed, in the order of their hosts.
  struct Ring {
    std::vector<MachineId> machines;
    std::vector<std::uint32_t> stores_before;  // each of them, and then their end
    std::vector<std::uint32_t> index;          // by machine
    std::uint32_t staying = 0;                 // those that are not draining, joining or aside
    int widest = 0;                            // the best separation that two of those may have
  };

  bool is(MachineId id, Readiness readiness) const { return machines_[id].readiness == readiness; }
  bool stays(MachineId id) const {
    return machines_[id].readiness < Readiness::kDraining && !is_aside({id});
  }
  SeatId seats() const { return static_cast<SeatId>(seats_.size()); }
  bool is_vacant(SeatId id) const {
    return seats_[id].left_at != 0 || failed({seats_[id].machine});
  }
  bool has_stuck_link(MachineId id) const;
  void learn_of(MachineId machine);
  void take_seat_change();
  bool may_have_lost_list(const Name& name, bool ever) const;
  StoreId store_for(const Name& name, MachineId machine) const;
  const Ring& ring() const;
  std::vector<MachineId> fittest_for(StoreId first, const std::set<MachineId>& passed_over) const;
  int separation(MachineId one, MachineId other) const;

  const Directory& directory_;
  const std::uint32_t at_start_;  // machines
  const Line line_{at_start_};
  std::uint32_t established_ = at_start_;  // seats
  std::uint32_t established_machines_ = at_start_;
  std::vector<Machine> machines_;
  std::vector<Seat> seats_;
  std::uint32_t seat_changes_ = 0;
  std::uint32_t written_off_changes_ = 0;
  std::set<MachineId> absentees_;  // that have not failed
  StuckPairs stuck_pairs_;
  std::uint32_t hosts_ = 0;
  bool news_ = false;
  mutable std::optional<Ring> ring_;                  // made when it is needed
  mutable std::vector<std::pair<Name, Head>> heads_;  // of the last few names
};

}  // namespace tidelock::protocol::checkpoint
