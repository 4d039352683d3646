#include "engine/local/delegator.hpp"

#include <thread>

#include "base/clock.hpp"
#include "base/mutex.hpp"
#include "data/wide_copy.hpp"
#include "engine/local/core_visit.hpp"
#include "engine/local/thread_state.hpp"
#include "protocol/timing.hpp"

namespace tidelock::engine {
namespace {

using wire::Delegation;
using wire::Gate;
using Result = protocol::Memory::Result;

constexpr Rank kEngine = 0;  // as the only asker of its delegation
// Long waits are counted in naps, so that a pause of the whole machine is no part of them.
constexpr Time kNap = 50us;
constexpr int kNapsBeforeRecall = 20;

}  // namespace

class Delegator::Site final : public protocol::GateSite {
 public:
  Site(Delegator& delegator, std::unique_ptr<GateSite> site)
      : delegator_(delegator), site_(std::move(site)) {}

  Gate& gate() override { return site_->gate(); }
  wire::GateAddress address() const override {
    wire::GateAddress address = site_->address();
    address.window = wire::kAtOwner;
    return address;
  }
  Rank rank_at(std::size_t seat) const override { return site_->rank_at(seat); }
  std::size_t seat_of(Rank rank) const override { return site_->seat_of(rank); }
  const wire::Stage& stage(std::size_t seat) const override { return site_->stage(seat); }

  // A fence costs nothing once a write has its answer.
  void linger() override {
    const auto is_busy = [&] {
      return Gate::Occupant::in(gate().word.load()) != 0 &&
             !(asked_.has(Delegation::kAnswered) && asked_.has(Delegation::kWrites));
    };
    for (const Time began = read_clock(); is_busy() && read_clock() - began < timing::kGateStep;) {
      CoreLender::lend_own();
    }
  }

  void halt(std::size_t /*seat*/) override {}  // no occupant stores by itself

  std::optional<std::int64_t> recall(std::size_t seat) override {
    delegator_.end(asked_, rank_at(seat));
    const std::uint64_t seen = asked_.state.load();
    if (!Delegation::is_asked_by(seen, rank_at(seat))) return stage(seat).progress.load().written;
    return (seen & Delegation::kWrites) != 0 ? Delegation::Moved::in(seen) : 0;
  }

  void forget(std::size_t seat) override {
    if (Delegation::is_asked_by(asked_.state.load(), rank_at(seat))) asked_.release();
  }

 private:
  Delegator& delegator_;
  const std::unique_ptr<GateSite> site_;
  Delegation& asked_ = delegator_.owner_.delegations().of_ranks;
};

std::unique_ptr<protocol::GateSite> Delegator::adapt(std::unique_ptr<protocol::GateSite> site,
                                                     const Stretch& on_disk) {
  if (!site) return nullptr;
  site->gate().disk_begin = on_disk.begin;
  site->gate().disk_end = on_disk.end;
  return std::make_unique<Site>(*this, std::move(site));
}

std::int64_t Delegator::copy(std::span<const Run> runs, std::byte* packed, bool writes) {
  Delegation& asked = owner_.delegations().of_engine;
  const std::int64_t bytes = packed_bytes(runs);
  if (bytes > std::ssize(asked.packed) || runs.size() > asked.stage.runs.size() ||
      !asked.claim(kEngine, writes)) {
    return 0;
  }
  asked.window = window_;
  asked.asker_core = sched_getcpu();
  asked.write = {};  // an element may be split, since the engine itself stores what is left
  asked.stage.clear();
  asked.stage.describe(runs);
  if (writes) copy_cached(asked.packed.data(), packed, bytes);
  asked.post(kEngine);
  owner_.wake_for_delegation();
  for (const Time began = read_clock(); !asked.answer(kEngine); CoreLender::lend_own()) {
    const bool is_near = owner_.is_waiting() || asked.has(Delegation::kTaken);
    if (read_clock() - began <= wire::patience_for(runs, is_near)) continue;
    if (!asked.cancel(kEngine, Delegation::kIgnored)) end(asked, kEngine);
    break;
  }
  const std::int64_t moved = std::min(asked.answer(kEngine).value_or(0), bytes);
  if (!writes) copy_cached(packed, asked.packed.data(), moved);
  asked.release();
  return moved;
}

void Delegator::end(Delegation& asked, Rank asker) {
  const auto is_over = [&] {
    asked.cancel(asker);
    const std::uint64_t seen = asked.state.load();
    return !Delegation::is_asked_by(seen, asker) || (seen & Delegation::kAnswered) != 0;
  };
  for (int naps = 0; naps < kNapsBeforeRecall && !is_over(); ++naps) {
    std::this_thread::sleep_for(kNap);
  }
  if (is_over() || !asked.recall(asker)) return;
  halt_stores(owner_.pid, asked.stage.core.load(), is_over);
  if (!is_over()) asked.settle(asker, count_stores(asked.stage, is_over));
}

// The owner announces each store, makes it, and confirms it by its very next instruction. If it has
// not confirmed one, and another of its threads may have overwritten that, only its place tells.
// A thread that hides its place is about to run, and no time limit may stand in for its word.
// One whose store faulted has left that place for good. If it answers, no count is needed.
std::int64_t Delegator::count_stores(const wire::Stage& stage,
                                     const std::function<bool()>& is_over) {
  for (; !is_over(); std::this_thread::sleep_for(kNap)) {
    const auto write = protocol::Gatekeeper::Interrupted::on(stage, stage.progress.load());
    if (!write) return 0;
    const std::int64_t written = packed_bytes(write->written);
    if (write->next.empty()) return written;
    std::vector<std::byte> found(write->value.size());
    const std::int64_t with_next = written + std::ssize(found);
    if (read_(write->next, found.data()) != Result::kDone) return written;
    if (std::ranges::equal(found, write->value)) return with_next;
    const std::optional<std::uint64_t> place = instruction_of(owner_.pid, stage.stack.load());
    const bool is_made = place == stage.after_store.load();
    const wire::Stage::Progress now = stage.progress.load();
    if (place && now.written == written && now.next != 0) return is_made ? with_next : written;
  }
  return 0;
}

}  // namespace tidelock::engine
