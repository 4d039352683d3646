// A rank may expose the same bytes in several windows, and a write through one then rewrites what
// the reports of the others have. Logs in two gates have no common order, so the engine makes every
// write to such a window itself.
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {
namespace {

// So that no sum overflows. No address is so high.
constexpr std::uint64_t kFar = std::uint64_t{1} << 60;

// The run's offsets are the target's, but may lie outside it.
void record_rewrite(Target& target, const Run& run) {
  const std::int64_t size = target.is_dynamic ? INT64_MAX : target.bounds.size();
  if (run.lowest() >= 0 && run.limit() <= size) return target.ledger.record_saved(run);
  for (std::int64_t i = 0; i < run.count; ++i) {
    const std::int64_t offset = run.offset + i * run.stride;
    const std::int64_t begin = std::max<std::int64_t>(offset, 0);
    const std::int64_t end = std::min(offset + run.length, size);
    if (begin < end) target.ledger.record_saved({begin, end - begin});
  }
}

}  // namespace

// Which bytes a dynamic window shares shows only as they are written.
void Server::add_footprint(Target& target, const wire::Expose& window) {
  target.is_dynamic = window.backing == wire::Backing::kDynamic;
  target.overlap_news = counters_.reclaims;  // any of them may have left a report
  if (target.is_dynamic) return footprints_.push_back({{0, INT64_MAX}, &target});
  if (window.address == 0 || window.address > kFar || std::cmp_greater(window.size, kFar)) return;
  target.address = static_cast<std::int64_t>(window.address);
  const Stretch mine{target.address, target.address + window.size};
  for (const auto& [bytes, other] : footprints_) {
    if (!bytes.meets(mine) || other->rank != target.rank) continue;
    if (other->is_dynamic) {
      target.is_under_dynamic |= other->ledger.unsaved().meets(mine);
    } else {
      shut_gate(*other);
      ++other->overlaps, ++target.overlaps;
    }
  }
  footprints_.push_back({mine, &target});
}

void Server::remove_footprint(Target& target) {
  const auto place = std::ranges::find(footprints_, &target, &Footprint::target);
  if (place == footprints_.end()) return;
  const Stretch mine = std::exchange(*place, footprints_.back()).bytes;
  footprints_.pop_back();
  const auto is_dynamic = [](const Footprint& each) { return each.target->is_dynamic; };
  if (target.is_dynamic && std::ranges::none_of(footprints_, is_dynamic)) {
    for (const auto& [bytes, other] : footprints_) {
      if (std::exchange(other->is_under_dynamic, false)) shut_gate(*other);
    }
  }
  if (target.overlaps == 0) return;
  for (const auto& [bytes, other] : footprints_) {
    if (!bytes.meets(mine) || other->rank != target.rank || other->is_dynamic) continue;
    if (--other->overlaps == 0) shut_gate(*other);  // to open it on new terms
  }
}

// Its reports have changed, which the owner must know when it locks another window over its bytes.
void Server::tell_overlapping(const Target& target) {
  const auto own = std::ranges::find(footprints_, &target, &Footprint::target);
  if (own == footprints_.end()) return;
  for (const auto& [bytes, other] : footprints_) {
    if (other == &target || !bytes.meets(own->bytes) || !other->may_overlap()) continue;
    ++other->overlap_news;
    shut_gate(*other);
  }
}

void Server::record_in_others(Target& target, const Run& run) {
  const Stretch written{target.address + run.lowest(), target.address + run.limit()};
  for (const auto& [bytes, other] : footprints_) {
    if (!bytes.meets(written) || other == &target || other->rank != target.rank) continue;
    if (target.is_dynamic && !other->is_dynamic && !std::exchange(other->is_under_dynamic, true)) {
      shut_gate(*other);
    }
    if (!other->ledger.has_unsaved()) continue;
    const std::int64_t shift = target.address - other->address;
    record_rewrite(*other, {run.offset + shift, run.length, run.count, run.stride});
  }
}

}  // namespace tidelock::protocol
