#include "mpi/rma/delegator.hpp"

#include "mpi/port/listeners.hpp"
#include "mpi/port/patience.hpp"
#include "mpi/port/watch.hpp"

namespace tidelock::mpi::rma {
namespace {

using port::channel;
using wire::Delegation;

constexpr int kLooksPerClock = 32;
constexpr std::int64_t kShortBytes = 256;
constexpr Time kYieldAfter = 20us;
// Giving up costs this besides the system calls, and wakes a worker that delays the next answers.
constexpr Time kTripToEngine = 8us;
// Only the engine can stop an owner that has begun a write, and it is asked to after this long.
constexpr Time kOverdueAfter = 2ms;

}  // namespace

Delegator::Delegator(const wire::Gate& gate, ContextId window, Rank owner)
    : gate_(gate), window_(window), owner_(owner), mailbox_(port::mailbox_of(owner)) {}

bool Delegator::claim(std::span<const Run> runs, bool writes) {
  const Stretch on_disk{gate_.disk_begin.load(), gate_.disk_end.load()};
  if (!on_disk.empty() && on_disk.meets(stretch_of(runs))) return false;
  for (std::optional<Time> began; !asked_.claim(channel.rank, writes); port::serve_delegations()) {
    if (!began) began = read_clock();
    if (!is_worth_asking() || read_clock() - *began > wire::patience_for(runs, false)) return false;
  }
  if (runs.size() == 1 && runs[0].bytes() <= kShortBytes) ++short_copies_;
  asked_.window = window_;
  asked_.stage.clear();
  asked_.stage.describe(runs);
  return true;
}

// The engine fences the gate and then looks for a claim; this has claimed, and then looks there.
std::int64_t Delegator::ask(std::uint64_t permit, std::span<const Run> runs) {
  if ((gate_.word.load() & ~wire::Gate::kWanted) != permit || !asked_.post(channel.rank)) return 0;
  if (owner_ != channel.rank) mailbox_.wake_for_delegation();
  std::optional<Time> began;
  for (Time overdue = kOverdueAfter;;) {
    for (int look = 0; look < kLooksPerClock; ++look) {
      port::serve_delegations();  // the owner may be waiting for this rank in the same way
      if (const auto moved = asked_.answer(channel.rank)) return *moved;
    }
    if (!began) began = read_clock();
    const Time waited = read_clock() - *began;
    if (waited > kTripToEngine + wire::patience_for(runs, mailbox_.waiters != 0 ||
                                                              asked_.has(Delegation::kTaken)) &&
        asked_.cancel(channel.rank, Delegation::kIgnored)) {
      return 0;
    }
    if (waited > overdue) {
      overdue = 2 * waited;
      port::post(owner_, wire::Query{.window = window_, .topic = wire::Topic::kShutGate});
      port::hurry();
    }
    if (waited > kYieldAfter) sched_yield();
  }
}

bool Delegator::read(std::uint64_t permit, std::span<const Run> runs, std::byte* packed) {
  if (!claim(runs, false)) return false;
  const std::int64_t bytes = packed_bytes(runs);
  const bool whole = ask(permit, runs) == bytes;
  if (whole) copy_cached(packed, asked_.packed.data(), bytes);
  asked_.release();
  return whole;
}

bool Delegator::write(std::uint64_t permit, std::span<const Run> runs, Source source,
                      const Delegation::Write& how, std::byte* fetched) {
  if (!claim(runs, true)) return false;
  const std::int64_t bytes = packed_bytes(runs);
  asked_.write = how;
  source.is_packed ? copy_cached(asked_.packed.data(), source.start, bytes)
                   : gather(asked_.packed.data(), source.start, runs);
  const std::int64_t moved = ask(permit, runs);
  if (how.fetches) copy_cached(fetched, asked_.packed.data() + bytes, moved);
  // Before the release, so that the engine finds the count in one place or the other.
  channel.mailbox->stage.progress.store({static_cast<std::uint32_t>(moved)},
                                        std::memory_order_release);
  asked_.release();
  return moved == bytes;
}

}  // namespace tidelock::mpi::rma
