// How a registrar does without a machine that the job has set aside. For lists that has failed.
// Its copies still count, but while it is away they are made again elsewhere, and no round waits
// for it to settle or doubt them. A census does not take its word for what it held before.
//
// One that is away for a stuck link may still reach most machines. So the calls of its ranks are
// served, and a last copy is fetched from it, unless this machine cannot reach it.
#include "protocol/checkpoint/registrar.hpp"

namespace tidelock::protocol::checkpoint {

using Verb = Order::Verb;

void Registrar::follow_absences() {
  const Layout& layout = post_.layout;
  const std::uint32_t followed = std::exchange(seat_changes_, layout.seat_changes());
  if (followed != seat_changes_) {
    for (std::set<StoreId>* stores : {&successors_, &surplus_, &behind_, &unsent_, &known_})
      std::erase_if(*stores, [&](StoreId each) { return layout.was_aside_since(each, followed); });
  }
  const std::set<MachineId> before = std::exchange(away_, layout.away());
  std::vector<MachineId> changed;
  std::ranges::set_symmetric_difference(before, away_, std::back_inserter(changed));
  queue_.insert(queue_.begin(), parked_.begin(), parked_.end());
  if (!std::exchange(parked_, {}).empty()) ahead_of_repair_ = 0;
  for (const MachineId machine : changed) {
    if (is_writing_at(machine)) asked_.reset();
    if (before.contains(machine)) follow_return(machine);
  }
  if (phase_ != Phase::kRepairing && phase_ != Phase::kSaving) return;
  std::erase_if(awaited_, [&](const auto& each) {
    const auto& [holder, order] = each;
    if (order.verb != Verb::kCopy) return false;
    const bool has_just_left =
        layout.is_away(order.source) && !before.contains(order.source.machine);
    if (!has_just_left && !layout.is_out_of_reach(order.source) &&
        !layout.are_stuck(order.source, holder.first)) {
      return false;
    }
    next_.segments[holder.second].copies[1] = {};
    if (phase_ == Phase::kSaving) sure_.insert(holder);
    return true;
  });
}

// Or its failure. A copy there may have yet to settle, and is no base for a save until then.
void Registrar::follow_return(MachineId machine) {
  ahead_of_repair_ = 0;
  for (const Holder& holder : holders()) {
    if (holder.first.machine != machine) continue;
    unsettled_.insert(holder);
    if (phase_ == Phase::kSaving) put_call_back();
  }
}

// It starts again, as it would at a successor.
void Registrar::put_call_back() {
  queue_.push_front(serving_);
  ahead_of_repair_ = 0;
  stop_serving();
}

void Registrar::do_without_absentees() {
  if (away_.empty()) return;
  const auto is_away = [&](StoreId store) { return away_.contains(store.machine); };
  const auto needs_one = [&](CallId id) {
    const auto call = calls_.find(id);
    return call != calls_.end() && std::ranges::any_of(away_, [&](MachineId machine) {
             const auto member = call->second.present.lower_bound({machine});
             return member != call->second.present.end() && member->machine == machine &&
                    post_.layout.is_out_of_reach(*member);
           });
  };
  const bool needs_members =
      phase_ == Phase::kSaving || phase_ == Phase::kFetching || phase_ == Phase::kLoading;
  if (needs_members && needs_one(serving_)) put_call_back();
  std::erase_if(queue_, [&](CallId id) {
    if (!needs_one(id)) return false;
    parked_.push_back(id);
    if (ahead_of_repair_ == id) ahead_of_repair_ = 0;
    return true;
  });

  if (phase_ == Phase::kLoading) load_elsewhere();

  // What they would report could only complete what another has reported.
  const auto may_prove = [](const auto& found) {
    return found.second.is_sure != 0 || found.second.drafted != 0;
  };
  const bool are_last_to_report =
      std::ranges::all_of(awaited_, [&](const auto& each) { return is_away(each.first.first); }) &&
      std::ranges::none_of(found_, may_prove);
  for (const MachineId machine : away_) {
    auto each = awaited_.lower_bound({{machine}, 0});
    while (each != awaited_.end() && each->first.first.machine == machine) {
      const Order& order = each->second;
      const bool is_needless =
          order.verb == Verb::kDoubt || order.verb == Verb::kWrite ||
          order.verb == Verb::kWriteNow ||
          (order.verb == Verb::kSettle && (phase_ != Phase::kFetching || order.keep == 0)) ||
          (order.verb == Verb::kReport && are_last_to_report);
      each = is_needless ? awaited_.erase(each) : std::next(each);
    }
  }
}

void Registrar::for_each_holding(bool with_list, const VisitHolding& visit) const {
  if (!is_in_memory()) return;
  std::vector<MachineId> machines;
  for (const Segment& segment : list_.segments) {
    machines.clear();
    for (const Copy& copy : segment.copies) {
      if (copy.survives(post_)) machines.push_back(copy.store.machine);
    }
    visit(machines);
  }
  if (!with_list) return;
  machines.clear();
  for (const StoreId store : post_.layout.within(name_, reach_)) machines.push_back(store.machine);
  visit(machines);
}

}  // namespace tidelock::protocol::checkpoint
