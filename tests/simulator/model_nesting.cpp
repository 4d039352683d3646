// How a model rank holds several locks at once: an MPI_Win_lock_all, or nested exclusive locks.
// It works on one target after another, and then unlocks them all.
#include <numeric>

#include "simulator/model_rank.hpp"
#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using wire::Intent;
using wire::Purpose;
using Nesting = Plan::Nesting;

void ModelRank::introduce_members() {
  std::vector<Rank> members(simulation_.ranks.size());
  std::iota(members.begin(), members.end(), 0);
  post(rank, wire::IntentRecord{.window = kWindow, .step = wire::IntentRecord::Step::kMembers},
       std::as_bytes(std::span(members)));
}

// Writers keep to one order among themselves. A reader has none.
void ModelRank::plan_nest(Rank first, Intent intent) {
  const Plan& plan = simulation_.plan;
  nest_ = {.intent = intent, .targets = {first}};
  if (plan.nesting == Nesting::kNone || intent == Intent::kNone) return;
  for (std::size_t more = simulation_.random.below(3); more > 0; --more) {
    const Rank target = plan.draw_target(simulation_.random, rank);
    if (std::ranges::count(nest_.targets, target) == 0) nest_.targets.push_back(target);
  }
  if (intent == Intent::kExclusive) std::ranges::sort(nest_.targets);
}

Time ModelRank::nested_for() const {
  constexpr Time kLately = 2s;  // for its last records to reach their targets
  const Time now = simulation_.scheduler.now();
  const Time open = nest_.epochs.size() > 1 ? now - nest_.epochs[0]->began_at : 0s;
  return std::max(open, now - longest_nest_ended_ < kLately ? longest_nest_ : 0s);
}

// The hold limit overtakes an intent too. A deadlock that follows lasts until it strikes again.
bool ModelRank::holds_up_other_kind() const {
  if (!is_running() || !blocked_since_ || intent_.intent() == Intent::kNone) return false;
  const Time limit = simulation_.plan.job.hold_limit;
  const Time now = simulation_.scheduler.now();
  const bool limit_can_strike = limit < now && now - *blocked_since_ <= 2 * limit;
  return awaits_slow_first_dial() || (intent_.is_overtaken() && limit_can_strike);
}

void ModelRank::enter_intent() {
  const bool is_left_out = simulation_.plan.nesting > Nesting::kSound;
  nest_.has_entered = nest_.intent != Intent::kNone && !is_left_out;
  if (!nest_.has_entered || intent_.enter(nest_.intent)) return open_epoch();
  simulation_.statistics.count("waits for an intent");
  post(rank, wire::IntentRecord{.window = kWindow, .step = wire::IntentRecord::Step::kLook});
  const auto is_in_vain = [this] {
    const protocol::Outlook seen = outlook(record_->target);
    return nest_.intent == Intent::kAll ? seen.expelled
                                        : seen.obstacle(wire::Mode::kExclusive) != Failure::kNone;
  };
  await([=, this] { return intent_.is_granted() || is_in_vain(); }, &ModelRank::open_epoch);
}

// The work on this target is done. An exclusive lock is granted before the next is asked for.
void ModelRank::finish_target() {
  if (nest_.targets.empty()) {
    const bool is_alone = nest_.aside.empty();
    if (is_alone || simulation_.plan.nesting == Nesting::kEarlyUnlocks)
      return complete(Purpose::kUnlock);
    set_aside();
    return await_grants();
  }
  if (nest_.intent == Intent::kExclusive && !epoch().granted()) return complete(Purpose::kFlush);
  set_aside();
  next(&ModelRank::begin_epoch);
}

void ModelRank::set_aside() { swap_with(nest_.aside.emplace_back()); }

void ModelRank::swap_with(OpenEpoch& other) {
  std::swap(access_, other.access);
  std::swap(record_, other.record);
  std::swap(reads_answered_, other.reads_answered);
}

// Makes each of the open epochs the current one for a moment.
void ModelRank::each_open_epoch(const std::function<void()>& visit) {
  if (record_ != nullptr && epoch().is_open()) visit();
  for (OpenEpoch& other : nest_.aside) {
    swap_with(other);
    visit();
    swap_with(other);
  }
}

void ModelRank::await_grants() {
  each_open_epoch([this] {
    if (epoch().granted()) return;
    announce();
    post_to_target(epoch().sync(Purpose::kProgress));
  });
  take_up_last();
  const auto are_all_granted = [this] {
    bool all = true;
    each_open_epoch([&] { all &= epoch().granted() || epoch().failed(); });
    return all;
  };
  await(are_all_granted, &ModelRank::unlock);
}

void ModelRank::take_up_last() {
  swap_with(nest_.aside.back());
  nest_.aside.pop_back();
}

void ModelRank::unlock() { epoch().failed() ? fail() : complete(Purpose::kUnlock); }

// After an epoch has been closed, with success or not.
void ModelRank::unwind() {
  nest_.targets.clear();
  if (!nest_.aside.empty()) {
    take_up_last();
    return next(&ModelRank::unlock);
  }
  const Time now = simulation_.scheduler.now();
  if (nest_.epochs.size() > 1 && now - nest_.epochs[0]->began_at == nested_for()) {
    longest_nest_ = nested_for();
    longest_nest_ended_ = now;
  }
  simulation_.updates.ended(std::exchange(nest_.epochs, {}));
  if (nest_.has_entered && intent_.leave()) {
    post(rank, wire::IntentRecord{.window = kWindow, .step = wire::IntentRecord::Step::kLook});
    hurry();
  }
  next(&ModelRank::idle);
}

void ModelRank::hear_intent_news(const wire::IntentNews& news) {
  if (news.of != wire::IntentNews::Of::kOvertaking || !intent_.is_overtaken()) return;
  simulation_.statistics.count("overtaken ranks told");
  each_open_epoch([this] { stop_waiting(epoch().hear_overtaking()); });
}

void ModelRank::stop_waiting(const std::optional<wire::Sync>& sync) {
  if (!sync) return;
  record_->stopped_waiting = true;
  intent_.stop_waiting();
  post_to_target(sync);
}

}  // namespace tidelock::simulator
