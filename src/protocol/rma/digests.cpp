#include "protocol/rma/digests.hpp"

namespace tidelock::protocol {

Stretch Digests::watched() const {
  Stretch all;
  for (const Digest& digest : all_) all.cover(digest.watched());
  return all;
}

void Digests::retire(wire::ReportId through) {
  all_.remove_if([&](const Digest& digest) { return digest.report() <= through; });
}

void Digests::drop_finished() {
  all_.remove_if([](const Digest& digest) { return digest.watched().empty(); });
}

Progress Digests::take(Memory& memory, Effort& allowance) {
  for (Digest& digest : all_) {
    const Progress progress = digest.take(memory, allowance);
    if (progress != Progress::kDone) return progress;
  }
  drop_finished();
  return Progress::kDone;
}

void Digests::rewritten(Memory& memory, const Run& run, const std::byte* before) {
  for (Digest& digest : all_) {
    if (digest.watched().meets(run.stretch())) digest.rewritten(memory, run, before);
  }
  drop_finished();
}

void Digests::spoil(const Stretch& offsets) {
  for (Digest& digest : all_) {
    if (digest.watched().meets(offsets)) digest.spoil(offsets);
  }
}

Progress Digests::compare(Memory& memory, Comparison& comparison, Effort& allowance) {
  for (Digest& digest : all_) {
    if (digest.report() < comparison.report) continue;
    if (std::exchange(comparison.report, digest.report()) != digest.report()) {
      comparison.rest = comparison.within;
    }
    const Progress progress = digest.compare(memory, comparison.rest, allowance);
    if (progress != Progress::kDone) return progress;
  }
  drop_finished();
  return Progress::kDone;
}

Progress Digests::compare_through(std::uint64_t number, Memory& memory, Effort& allowance) {
  for (; compared_ < number; ++compared_) {
    if (!under_way_) under_way_ = Comparison();
    const Progress progress = compare(memory, *under_way_, allowance);
    if (progress != Progress::kDone) return progress;
    under_way_.reset();
  }
  return Progress::kDone;
}

}  // namespace tidelock::protocol
