// The rounds of orders by which a registrar serves calls, drops and copies again. A round ends
// when each order is answered or its store has failed. The next then orders whatever is still
// lacking.
#include "protocol/checkpoint/registrar.hpp"

#include "base/point.hpp"
#include "protocol/checkpoint/disk.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol::checkpoint {

using Verb = Order::Verb;

void Registrar::advance() {
  give_clearing_up();
  put_repair_off();
  while (leading_ && behind_.empty()) {
    clear_surplus();
    do_without_absentees();
    if (!awaited_.empty() || !behind_.empty() || !finish_recording()) return;
    switch (phase_) {
      case Phase::kIdle:
        if (!start_something()) return;
        break;
      case Phase::kCensus:
        weigh_census();
        break;
      case Phase::kRelisting:
        finish_census();
        break;
      case Phase::kSaving:
        continue_save();
        break;
      case Phase::kChecking:
        // The successors may have been expelled along with it.
        if (!post_.host.is_settled(question_)) return;
        serve_as_member(calls_.at(serving_));
        break;
      case Phase::kDoubting:
        continue_drop();
        break;
      case Phase::kAsking:
        return;
      case Phase::kLoading:
        continue_load();
        break;
      case Phase::kFetching:
        continue_restore();
        break;
      case Phase::kRepairing:
        finish_repair();
        break;
      case Phase::kCommitting:
        conclude(serving_, Outcome::kDone);
        break;
      case Phase::kRefusing:
        conclude(serving_, refusal_);
        break;
      case Phase::kDropping:
        unsettled_.empty() ? conclude(serving_, Outcome::kDone) : settle(Phase::kDropping);
        break;
    }
  }
}

bool Registrar::start_something() {
  if (dropping_) {
    // The folder first, or a restore could bring back what memory has dropped.
    ask(Request::Verb::kDrop);
    phase_ = Phase::kAsking;
    return true;
  }
  if (!list_.blank() && post_.host.is_retired(name_)) {
    commit({});
    return true;
  }
  if (needs_census()) {
    start_census();
    return true;
  }
  if (are_notices_due_) update_notices();
  if (!unsettled_.empty()) {
    settle(Phase::kIdle);
    return true;
  }
  // A save makes all copies anew, so it need not wait for those that are away to be moved.
  const bool save_goes_first = !away_.empty() && !waits_for_review_ &&
                               waiting(Task::kSave) != nullptr && list_.surviving(post_) == 2;
  const bool is_put_off =
      save_goes_first || (!queue_.empty() && queue_.front() == ahead_of_repair_);
  if (review_at_ && *review_at_ <= post_.now && !is_put_off && !is_held_back() && review())
    return true;
  if (follow_up_on_disk()) return true;
  if (waits_for_review_ && !is_put_off) return false;
  // Its own write could not begin before that one has ended.
  const Call* save = waiting(Task::kSave);
  if (save != nullptr && is_for_disk(*save) && asked_ && !asked_->writers.empty()) return false;
  for (; !queue_.empty() && serving_ == 0; queue_.pop_front()) {
    const auto found = calls_.find(queue_.front());
    if (found != calls_.end() && found->second.outcome == Outcome::kNone) serving_ = found->first;
  }
  if (serving_ == 0) return is_put_off || start_clearing();
  serve(calls_.at(serving_));
  return true;
}

void Registrar::serve(Call& call) {
  const auto has_failed = [&](const auto& each) { return post_.host.has_failed(each.second.rank); };
  if (std::ranges::any_of(call.members, has_failed)) {
    // Its Leave may be far behind, and calls that began after its failure may have been served.
    conclude(serving_, Outcome::kAbandoned);
  } else if (call.task == Task::kSave) {
    if (tenure_.discards_save(call.claim)) return conclude(serving_, Outcome::kDiscarded);
    tenure_.note_save(call.claim);  // replicated with the save's list
    start_save(call);
  } else if (call.task == Task::kClaim) {
    serve_claim(call);
  } else if (call.task == Task::kRestore || call.task == Task::kRead ||
             (call.task == Task::kSync && post_.disk != nullptr)) {
    check_membership();
  } else if (tenure_.discards_drop(call.claim)) {
    conclude(serving_, Outcome::kDiscarded);
  } else {
    start_drop();
  }
}

void Registrar::serve_claim(Call& call) {
  if (!tenure_.yields_to(call.claim, list_.edition)) {
    call.facts.rival = tenure_.team;
    call.facts.rival_offers = tenure_.is_offered;
    return conclude(serving_, Outcome::kClaimed);
  }
  point("granting_claim");
  const Tenure last = tenure_;
  tenure_.grant(call.claim, list_.edition);
  if (tenure_ != last) replicate();
  phase_ = Phase::kCommitting;
}

// A successor that has taken over does not answer, so an expelled registrar gets no further.
void Registrar::check_membership() {
  replicate();
  question_ = post_.host.question_membership();
  phase_ = Phase::kChecking;
}

// Once its member has gone, no successor would know whom to tell.
void Registrar::start_drop() {
  const Tenure last = tenure_;
  const Call& call = calls_.at(serving_);
  tenure_.drop(call.claim, post_.disk != nullptr && call.task == Task::kForget);
  if (tenure_ != last) replicate();
  start_round(Phase::kDoubting);
  for (const auto& [store, segment] : holders())
    order(store, {.verb = Verb::kDoubt, .segment = segment});
}

void Registrar::continue_drop() {
  const bool is_on_disk = post_.disk != nullptr && calls_.at(serving_).task != Task::kForget;
  is_on_disk && !drops_.contains(serving_) ? check_membership() : drop_from_memory();
}

// This machine was still one of the job's after the call was made.
void Registrar::serve_as_member(Call& call) {
  if (call.task == Task::kRestore || call.task == Task::kRead) return start_restore(call);
  phase_ = Phase::kIdle;
  if (call.task == Task::kSync) {
    syncs_[std::exchange(serving_, 0)] = {list_.save, post_.next_serial(name_)};
    return;
  }
  dropping_ = {serving_, call.members.at(0).store};
  written_ = {};
  replicate();
}

void Registrar::drop_from_memory() {
  const StoreId dropper = calls_.at(serving_).members.at(0).store;
  if (!list_.blank() && drops_.try_emplace(serving_, dropper).second) commit({});
  phase_ = Phase::kDropping;
}

// Returns whether it has started on something.
bool Registrar::review() {
  review_at_.reset();
  waits_for_review_ = false;
  if (list_.segments.empty()) return false;
  const int copies = list_.surviving(post_);
  if (!is_fresh_from_disk_ || copies == 0) announce(copies);
  if (copies == 0)
    commit({.step = list_.step, .saved_at = list_.saved_at, .lost = true, .save = list_.save});
  const bool repairs = copies > 0 && !writes_first_ && start_repair();
  is_fresh_from_disk_ &= repairs;
  return copies == 0 || repairs;
}

void Registrar::start_round(Phase phase) {
  phase_ = phase;
  round_ = post_.next_serial(name_);
}

void Registrar::order(StoreId store, Order order, Bytes tail) {
  if (post_.failed(store)) return;
  order.serial = round_;
  order.call = serving_;
  order.keep = listed(store, order.segment);
  if (order.keep != 0) {
    const Copy& other = list_.segments[order.segment].other_than(store);
    order.listing = list_.listing(post_.layout.turnover(), other);
  }
  if (phase_ == Phase::kSaving) order.next = next_.listing(post_.layout.turnover());
  order.is_listed = !list_.segments.empty();
  order.is_modest = phase_ == Phase::kSaving || phase_ == Phase::kLoading
                        ? is_modest_
                        : is_clearing() && clearing_.is_modest;
  order.reach = reach_.position;
  order.unwritten = awaited_by(store, order);
  if (order.verb == Verb::kBegin || order.verb == Verb::kCopy || order.verb == Verb::kLoad ||
      order.verb == Verb::kDoubt) {
    unsettled_.emplace(store, order.segment);
  }
  awaited_.emplace(Holder{store, order.segment}, order);
  std::ranges::copy(tail, post_.send(store, name_, order, tail.size()));
}

Serial Registrar::listed(StoreId store, std::uint32_t segment) {
  const Copy* copy =
      segment < list_.segments.size() ? list_.segments[segment].copy_at(store) : nullptr;
  return copy == nullptr ? 0 : copy->serial;
}

std::set<Registrar::Holder> Registrar::holders() const {
  std::set<Holder> all;
  for (std::uint32_t i = 0; i < list_.segments.size(); ++i) {
    for (const Copy& copy : list_.segments[i].copies) {
      if (copy.survives(post_)) all.emplace(copy.store, i);
    }
  }
  return all;
}

// Between calls, the listed holders go first. Until then, a census may need the word of former
// ones.
void Registrar::settle(Phase phase) {
  start_round(phase);
  const auto is_listed = [&](const Holder& each) { return listed(each.first, each.second) != 0; };
  const bool others_wait = phase == Phase::kIdle && std::ranges::any_of(unsettled_, is_listed);
  std::erase_if(unsettled_, [&](const Holder& each) {
    if (others_wait && !is_listed(each)) return false;
    order(each.first, {.verb = Verb::kSettle, .segment = each.second});
    return true;
  });
  pass_over_silent_holders();
}

bool Registrar::has_better_partner(std::uint32_t segment, StoreId first, StoreId second) const {
  const Layout& layout = post_.layout;
  if (layout.is_fittest(first, second)) return false;
  const auto other = layout.partner(name_, first, segment);
  return other && layout.is_prompt(*other) &&
         layout.fitness(first, *other) > layout.fitness(first, second);
}

// It is silent or slow, and the holder of the segment's other copy has shown that it is there.
bool Registrar::can_restore_without(const Holder& holder) const {
  const auto given = awaited_.find(holder);
  if (phase_ != Phase::kFetching || given == awaited_.end() ||
      given->second.verb != Verb::kSettle || given->second.keep == 0 ||
      post_.layout.is_prompt(holder.first)) {
    return false;
  }
  return std::ranges::any_of(list_.segments[holder.second].copies, [&](const Copy& copy) {
    return copy.survives(post_) && post_.layout.is_prompt(copy.store) &&
           !awaited_.contains({copy.store, holder.second});
  });
}

bool Registrar::has_better_source(StoreId member, const Order& fetch) const {
  const auto is_prompt = [&](const Copy& copy) {
    return copy.survives(post_) && post_.layout.is_prompt(copy.store);
  };
  return fetch.source.machine != member.machine && !post_.layout.is_prompt(fetch.source) &&
         std::ranges::any_of(list_.segments[fetch.segment].copies, is_prompt);
}

// A silent or slow machine is not waited for to free a copy, nor to take or send one that another
// can. Should it return, it gets its orders in turn, of which the last frees whatever it has made.
void Registrar::pass_over_silent_holders() {
  std::erase_if(awaited_, [&](const auto& each) {
    const auto& [store, segment] = each.first;
    const Order& order = each.second;
    if (order.is_for_window() && has_better_source(store, order)) {
      done_[segment] = false;
      return true;
    }
    if (post_.layout.is_prompt(store)) return false;
    if (can_restore_without(each.first)) return true;
    if (order.verb == Verb::kDoubt) return order.is_optional != 0;
    if (order.verb == Verb::kSettle) return order.keep == 0 && phase_ != Phase::kDropping;
    if (order.verb != Verb::kCopy ||
        !has_better_partner(segment, next_.segments[segment].copies[0].store, store)) {
      return false;
    }
    next_.segments[segment].copies[1] = {};
    if (phase_ == Phase::kSaving) sure_.insert(each.first);
    return true;
  });
}

// `last` has the second copy so far.
void Registrar::order_copy(std::uint32_t segment, Copy source, StoreId partner,
                           std::optional<StoreId> last, bool is_awaited) {
  auto& [size, copies] = next_.segments[segment];
  copies[1] = {round_, partner};
  order(partner, {.verb = Verb::kCopy,
                  .segment = segment,
                  .size = size,
                  .source_copy = source.serial,
                  .source = source.store,
                  .is_optional = last && last != partner && !post_.layout.must_empty(*last),
                  .changes_only = last == partner,
                  .is_awaited = is_awaited});
}

// The next call to be served, if it has that task.
const Registrar::Call* Registrar::waiting(Task task) {
  std::erase_if(queue_, [&](CallId id) {
    return !calls_.contains(id) || calls_.at(id).outcome != Outcome::kNone;
  });
  const Call* next = queue_.empty() ? nullptr : &calls_.at(queue_.front());
  return next != nullptr && next->task == task ? next : nullptr;
}

// With as many members as there are segments.
const Registrar::Call* Registrar::waiting_restore() {
  const Call* next = waiting(Task::kRestore);
  return next != nullptr && next->size == list_.segments.size() ? next : nullptr;
}

// A lost copy is best made again where a restore is about to need it, so that its bytes cross the
// network once. But it counts as the second copy, so it must be in another domain if any is.
// A large one may be near the first among the hosts, which then moves after the restore.
std::optional<StoreId> Registrar::home_for(const Call* restore, std::uint32_t segment) const {
  const Segment& listed = list_.segments[segment];
  if (restore == nullptr || listed.surviving(post_) != 1) return std::nullopt;
  const StoreId home = restore->members.at(segment).store;
  const StoreId holder = listed.copies[listed.copies[0].survives(post_) ? 0 : 1].store;
  const bool is_apart = post_.host.room().is_large(listed.size)
                            ? post_.layout.is_fit_for_now(holder, home)
                            : post_.layout.is_fittest(holder, home);
  const bool suits = !full_.contains(home.machine) && is_apart && !post_.layout.is_draining(home);
  return suits ? std::optional(home) : std::nullopt;
}

// Makes a lost copy again, or moves one that is draining or away, or could be further from the
// other.
void Registrar::repair(std::uint32_t segment, std::optional<StoreId> home) {
  const Layout& layout = post_.layout;
  auto& [first, second] = next_.segments[segment].copies;
  const bool keeps_second = second.survives(post_) && !layout.is_away(second.store);
  if (!first.survives(post_) || (keeps_second && layout.must_empty(first.store)))
    std::swap(first, second);
  const bool is_move = second.survives(post_);
  if (!is_move) second = {};
  if (layout.is_out_of_reach(first.store)) return;
  if (home) return order_copy(segment, first, *home, std::nullopt, true);
  if (is_move && layout.is_fittest(first.store, second.store)) return;
  const auto partner = layout.draw_partner(name_, first.store, segment + repairs_, full_);
  if (!partner || (is_move && !layout.is_worth_moving(first.store, second.store, *partner))) return;
  const bool takes_second =
      is_move && !layout.is_prompt(first.store) && !layout.is_away(second.store);
  order_copy(segment, takes_second ? second : first, *partner,
             is_move ? std::optional(second.store) : std::nullopt);
}

bool Registrar::start_repair() {
  start_round(Phase::kRepairing);
  next_ = list_;
  sure_ = holders();
  const Call* restore = waiting_restore();
  is_homing_ = restore != nullptr;
  for (std::uint32_t i = 0; i < next_.segments.size(); ++i) repair(i, home_for(restore, i));
  if (awaited_.empty()) {
    ahead_of_repair_ = 0;
    // Those that were passed over may have memory by then.
    if (!std::exchange(full_, {}).empty()) review_at_ = post_.now + timing::kCopyAgainAfter;
    phase_ = Phase::kIdle;
    next_ = {};
    return false;
  }
  ++repairs_;
  review_at_ = post_.now;
  return true;
}

void Registrar::receive(StoreId /*from*/, const Queued& queued) { queued_repair_ = queued.serial; }

// A repair starts again for a restore that it could serve. And after a machine's loss its many
// repairs take turns, so a group would wait for those of others. It waits only for its own bytes.
void Registrar::put_repair_off() {
  if (phase_ != Phase::kRepairing || ahead_of_repair_ != 0 || awaited_.empty()) return;
  const Call* restore = waiting_restore();
  if (restore == nullptr) return;
  const auto goes_astray = [&](const auto& each) {
    const auto& [store, segment] = each.first;
    return each.second.verb == Verb::kCopy &&
           home_for(restore, segment).value_or(store).machine != store.machine;
  };
  if (std::exchange(is_homing_, true) || std::ranges::none_of(awaited_, goes_astray)) {
    if (queued_repair_ != round_) return;
    ahead_of_repair_ = queue_.front();
    std::erase_if(awaited_, [&](const auto& each) {
      if (each.second.verb != Verb::kCopy || each.second.is_awaited != 0) return false;
      next_.segments[each.first.second].copies[1] = {};
      return true;
    });
    return;
  }
  awaited_.clear();
  next_ = {};
  phase_ = Phase::kIdle;
}

// Where a restore's own copy is too near the other, the other is to move, but not ahead of it.
void Registrar::keep_homes() {
  const Call* restore = is_homing_ ? waiting_restore() : nullptr;
  for (std::uint32_t i = 0; restore != nullptr && i < next_.segments.size(); ++i) {
    auto& [first, second] = next_.segments[i].copies;
    if (list_.segments[i].surviving(post_) == 1 && next_.segments[i].surviving(post_) == 2 &&
        second.store == restore->members.at(i).store &&
        !post_.layout.is_fittest(first.store, second.store)) {
      std::swap(first, second);
      ahead_of_repair_ = queue_.front();
    }
  }
}

// A copy that was to be moved stays, if the segment would otherwise be left with fewer.
void Registrar::finish_repair() {
  start_round(Phase::kRepairing);
  for (std::uint32_t i = 0; i < next_.segments.size(); ++i) {
    Segment& segment = next_.segments[i];
    for (const Copy& old : list_.segments[i].copies) {
      const std::size_t gap = segment.copies[0].survives(post_) ? 1 : 0;
      const Copy& kept = segment.copies[1 - gap];
      if (segment.surviving(post_) < 2 && old.survives(post_) &&
          (!kept.survives(post_) || kept.store.machine != old.store.machine)) {
        segment.copies[gap] = old;
      }
    }
  }
  if (doubt_the_rest()) return;
  keep_homes();
  commit(std::exchange(next_, {}));
  is_fresh_from_disk_ = false;
  if (waiting_restore() == nullptr || ahead_of_repair_ != queue_.front()) ahead_of_repair_ = 0;
  phase_ = Phase::kIdle;
}

void Registrar::note_failure(StoreId store, const Order& order, const Answer& answer) {
  if (answer.source_failed != 0) post_.hear_failed(order.source);
  const auto strike = [&](StoreId holder, CopyList& list) {
    if (order.segment >= list.segments.size()) return;
    if (Copy* copy = list.segments[order.segment].copy_at(holder)) *copy = {};
    review_at_ = std::max(review_at_.value_or(post_.now), post_.now);
  };
  const bool source_lacks_it = answer.outcome == Outcome::kMissing;
  if (order.verb == Verb::kCopy && answer.outcome == Outcome::kNoMemory)
    full_.insert(store.machine);
  if (order.verb == Verb::kSettle) {
    strike(store, list_);
  } else if (order.verb == Verb::kWrite || order.verb == Verb::kWriteNow) {
    strike(store, list_);
    asked_.reset();
  } else if (order.verb == Verb::kLoad && answer.outcome == Outcome::kFileError) {
    unreadable_.emplace(loading_.at(order.segment).pack, answer.file_error);
  } else if (order.verb == Verb::kLoad && answer.outcome == Outcome::kNoMemory) {
    note_refused_load(store, answer);
  } else if (phase_ == Phase::kRepairing) {
    strike(store, next_);
    if (source_lacks_it) strike(order.source, next_);
    if (source_lacks_it) strike(order.source, list_);
    // One that is full is passed over next time, so others can be tried at once.
    if (!source_lacks_it && answer.outcome != Outcome::kNoMemory)
      review_at_ = post_.now + timing::kCopyAgainAfter;
  } else if (phase_ == Phase::kFetching && source_lacks_it) {
    strike(order.source, list_);
    done_[order.segment] = false;
  } else if (phase_ == Phase::kSaving && answer.outcome == Outcome::kNoMemory) {
    had_rival_ |= answer.shortage == Shortage::kBesideRivals;
    lack_memory();
  } else if (phase_ == Phase::kSaving && !source_lacks_it &&
             answer.outcome != Outcome::kAbandoned) {
    refuse_save(answer.outcome);
  } else {
    if (order.verb == Verb::kCompare) calls_.at(serving_).facts.misfit = order.segment;
    conclude(serving_, source_lacks_it ? Outcome::kAbandoned : answer.outcome);
  }
}

}  // namespace tidelock::protocol::checkpoint
