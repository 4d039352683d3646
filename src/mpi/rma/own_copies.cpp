#include "mpi/rma/own_copies.hpp"

#include <boost/container/flat_map.hpp>

#include "base/clock.hpp"
#include "data/claim_line.hpp"
#include "mpi/port/fault_shield.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/rma/guard.hpp"

namespace tidelock::mpi::rma {
namespace {

using port::FaultShield;
using wire::Delegation;

// The engine's come in a row, and getting the core back for each would cost more than this wait.
constexpr Time kBetweenTwo = 2us;
constexpr Time kLongestService = 200us;

auto& parts = *new boost::container::flat_map<ContextId, const OwnPart*>;

void write(Delegation& asked, std::uint64_t permit, std::byte* base, std::span<const Run> runs) {
  alignas(wire::kCacheLine) static std::array<std::byte, wire::kFragmentBytes / 2> values;
  const Delegation::Write how = asked.write;
  std::byte* const operand = asked.packed.data();
  if (!how.accumulates) return void(guarded_unpack(asked, permit, base, runs, operand));
  const std::int64_t bytes = packed_bytes(runs);
  const Reducer reducer = find_reducer(how.op, how.type);
  if (reducer == nullptr || bytes > std::ssize(values)) return;
  gather(values.data(), base, runs);
  if (how.fetches) copy_cached(operand + bytes, values.data(), bytes);
  reducer(values.data(), operand, bytes / how.element);
  guarded_unpack(asked, permit, base, runs, values.data());
}

// They come from another core while this one makes its system calls.
void fetch_ahead(const Delegation& asked) {
  if (!asked.has(Delegation::kPosted)) return;
  claim_line(&asked.state);
  claim_line(&asked.stage);
  __builtin_prefetch(asked.packed.data());
}

// Returns how many bytes it has copied. The engine does the rest, or says why it cannot be done.
std::int64_t copy(Delegation& asked, std::uint64_t permit, FaultShield& shield) {
  wire::Stage& stage = asked.stage;
  const auto found = parts.find(asked.window);
  if (found == parts.end() || stage.run_count > stage.runs.size()) return 0;
  const OwnPart& part = *found->second;
  const auto runs = std::span<const Run>(stage.runs).first(stage.run_count);
  const bool writes = (permit & Delegation::kWrites) != 0;
  const bool is_engines = &asked == &port::channel.mailbox->delegations.of_engine;
  if (!part.has(runs) || !(is_engines || part.suits_gate(runs, writes))) return 0;
  if (writes) {
    if (asked.write.accumulates) shield.compute_as_engine();
    shield.survives([&] { write(asked, permit, part.base(), runs); });
    return stage.progress.load().written;
  }
  const bool whole = shield.survives([&] { gather(asked.packed.data(), part.base(), runs); });
  return whole ? packed_bytes(runs) : 0;
}

// Returns whether one was posted.
bool serve(Delegation& asked, FaultShield& shield) {
  const std::uint64_t permit = asked.take();
  if (permit == 0) return false;
  const bool is_able = shield.holds() && can_guard();
  if (!is_able) asked.state.fetch_or(Delegation::kDeclined);
  asked.finish(is_able ? copy(asked, permit, shield) : 0);
  return true;
}

void serve_all() {
  auto& [of_engine, of_ranks] = port::channel.mailbox->delegations;
  fetch_ahead(of_engine);
  fetch_ahead(of_ranks);
  FaultShield shield;
  serve(of_ranks, shield);
  if (!serve(of_engine, shield)) return;
  const Time began = read_clock();
  for (Time now = began, last = now; now - last < kBetweenTwo && now - began < kLongestService;) {
    const bool needs_this_core = of_engine.asker_core == sched_getcpu();
    if (needs_this_core) sched_yield();
    serve(of_ranks, shield);
    const bool served = serve(of_engine, shield);
    if (needs_this_core && !served) return;
    now = read_clock();
    // One that has its answer may belong to a thread that waits, through another rank, for this
    // core.
    const bool is_coming =
        of_engine.has(Delegation::kClaimed) && !of_engine.has(Delegation::kAnswered);
    if (served || is_coming) last = now;
  }
}

}  // namespace

OwnPart::OwnPart(ContextId window, void* base, std::int64_t size, const Regions* regions)
    : window_(window), base_(byte_at(base, 0)), bounds_(size), regions_(regions) {
  port::listeners.delegations = serve_all;
  parts[window] = this;
}

OwnPart::~OwnPart() { parts.erase(window_); }

bool OwnPart::has(std::span<const Run> runs) const {
  const protocol::Bounds& bounds = regions_ != nullptr ? regions_->attached() : bounds_;
  return std::ranges::all_of(runs, wire::is_sane) && bounds.contain(runs) &&
         packed_bytes(runs) <= wire::kFragmentBytes;
}

// The engine learns which windows lie under a dynamic one only from the writes that it sees.
bool OwnPart::suits_gate(std::span<const Run> runs, bool writes) const {
  if (regions_ == nullptr) return true;
  const Stretch addresses = stretch_of(runs);
  const auto meets = [&](const auto& entry) {
    const auto start = reinterpret_cast<std::intptr_t>(entry.second->base_);
    return addresses.meets({start, start + entry.second->bounds_.size()});
  };
  return regions_->are_in_memory(addresses) && !(writes && std::ranges::any_of(parts, meets));
}

}  // namespace tidelock::mpi::rma
