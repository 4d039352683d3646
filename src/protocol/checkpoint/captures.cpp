// How a store captures its rank's window for a save in the background. It asks no other store, so
// no other machine can keep the rank waiting, unless this one has no memory for it.
#include "protocol/checkpoint/copies.hpp"

namespace tidelock::protocol::checkpoint {

// Extents that have not changed are shared with the last copy, unless a draft may yet patch that.
void Copies::prepare(Capture& capture, std::uint32_t segment, std::int64_t size) {
  const Slot* slot = find(capture.name, segment);
  const bool has_base = slot != nullptr && slot->settled != 0 && !slot->draft && !slot->merging &&
                        slot->image.size == size;
  if (has_base) capture.base = slot->image;
  capture.draft.emplace(size, has_base ? &capture.base : nullptr, post_.host.room().is_tight(size))
      .write_afresh();
  capture.home = home_for(size);
}

void Copies::capture(const wire::CheckpointCall& call, std::int64_t size) {
  post_.host.note_background_save();
  Capture& added = captures_.emplace_back(Capture{call.call, call.name});
  prepare(added, call.member, size);
  if (turn_.name == call.name) added.draft->claim = turn_.claim;
  pleas_.erase(call.name);
}

// Returns kNone unless it is over.
Outcome Copies::capture_piece(Capture& capture, Effort& allowance) {
  Draft& draft = *capture.draft;
  Memory* memory = calls_.memory(capture.call, draft.size());
  if (memory == nullptr) return Outcome::kAbandoned;
  if (draft.reached() == 0 && !draft.claim && !claim_for(capture.name, draft, *memory, allowance))
    return Outcome::kNoMemory;
  if (draft.reached() < draft.size()) return read_piece(*memory, draft, allowance);
  draft.finish();
  calls_.note_captured(capture.call, draft.share(), draft.claim);
  return Outcome::kDone;
}

void Copies::capture_pieces(Effort& allowance) {
  while (allowance > 0 && !captures_.empty()) {
    Capture& first = captures_.front();
    const Outcome outcome = capture_piece(first, allowance);
    if (outcome == Outcome::kNone) continue;
    if (outcome == Outcome::kNoMemory) {
      calls_.go_on_uncaptured(first.call);
    } else if (outcome != Outcome::kDone) {
      calls_.veto(first.call, outcome);
    }
    captures_.pop_front();
  }
}

}  // namespace tidelock::protocol::checkpoint
