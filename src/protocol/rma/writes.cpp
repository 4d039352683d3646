// What a write means beyond its own target's ledger: it rewrites what the reports of overlapping
// windows have, and ends the watch of digests over its bytes.
//
// Logs in two gates have no common order. So of the windows that overlap, only the one through
// which the engine last wrote takes writes in its gate, and only while no other has unsaved bytes.
// Its log is read before the engine writes through another. A dynamic window's owner leaves to the
// engine every write into the bytes of a window that is not dynamic.
#include "data/strided.hpp"
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {
namespace {

Stretch shifted(const Stretch& bytes, std::int64_t shift) {
  return {bytes.begin + shift, bytes.end + shift};
}

// The run's offsets are the target's, but may lie outside it.
void record_rewrite(Target& target, const Run& run) {
  const std::int64_t size = target.is_dynamic ? INT64_MAX : target.bounds.size();
  if (run.lowest() >= 0 && run.limit() <= size) return target.ledger.record_saved(run);
  for_each_block({&run, 1}, [&](const Stretch& block) {
    const std::int64_t begin = std::max<std::int64_t>(block.begin, 0);
    const std::int64_t end = std::min(block.end, size);
    if (begin < end) target.ledger.record_saved({begin, end - begin});
  });
}

}  // namespace

// Makes the target the one that wrote last.
void Server::take_turn(Target& target, const Stretch& written) {
  const auto take_over = [&](Target& other) {
    const bool is_news = target.is_dynamic && !other.may_overlap();
    other.is_under_dynamic |= target.is_dynamic && !other.is_dynamic;
    if (std::exchange(other.wrote_last, false) || is_news) shut_gate(other);
  };
  target.is_dynamic ? for_each_over(target, written, take_over)
                    : for_each_overlapping(target, take_over);
  target.wrote_last = true;
}

const std::byte* Server::prepare_write(Target& target, std::span<const Run> runs) {
  const Stretch written = stretch_of(runs);
  bool is_watched = target.digests.watched().meets(written);
  if (target.may_overlap()) {
    take_turn(target, written);
    for_each_over(target, written, [&](Target& other) {
      is_watched |= other.digests.watched().meets(shifted(written, target.address - other.address));
    });
  }
  if (!is_watched) return nullptr;
  before_.resize(packed_bytes(runs));
  const bool found = target.memory->inspect(runs, before_.data()) == Memory::Result::kDone;
  return found ? before_.data() : nullptr;
}

void Server::record_for_others(Target& target, const Run& run, const std::byte* before) {
  target.digests.rewritten(*target.memory, run, before);
  if (!target.may_overlap()) return;
  for_each_over(target, run.stretch(), [&](Target& other) {
    if (!other.ledger.has_unsaved()) return;
    const Run there{run.offset + target.address - other.address, run.length, run.count, run.stride};
    record_rewrite(other, there);
    other.digests.rewritten(*other.memory, there, before);
  });
}

// The checkpoint store has written the whole window, while its owner held the lock.
void Server::record_restore(Target& target) {
  const Run all{0, target.bounds.size()};
  if (all.length == 0) return;
  take_turn(target, all.stretch());
  record_write(target, nullptr, all);
}

// Where the target's gate must take no write.
Stretch Server::only_for_engine(Target& target) {
  bool is_all = !target.asked_again.empty() || (target.may_overlap() && !target.wrote_last) ||
                target.is_aliased || first_asked_for_overlap(target) != nullptr;
  const Stretch mine = shifted({0, target.bounds.size()}, target.address);
  for_each_overlapping(target, [&](Target& other) {
    is_all |= other.ledger.unsaved().meets(shifted(mine, -other.address));
    is_all |= target.is_dynamic && other.is_dynamic && other.ledger.has_unsaved();
  });
  return is_all ? Stretch::everything() : target.digests.watched();
}

}  // namespace tidelock::protocol
