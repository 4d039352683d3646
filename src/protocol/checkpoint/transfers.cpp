// How segments move: from a window or a copy, to another store's draft or to its window.
#include <cmath>

#include "base/scramble.hpp"
#include "protocol/checkpoint/copies.hpp"
#include "protocol/disk/checksum.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using Shape = Pull::Shape;
using Verb = Order::Verb;

// A piece that is much shorter than it stands for is still work for its receiver.
constexpr std::size_t kLeastCharge = kPieceBytes / 16;

std::size_t charge_for(std::size_t bytes, bool is_scattered) {
  return std::max<std::size_t>(bytes, is_scattered ? kPieceBytes : kLeastCharge);
}

// Each holds a piece for the length of one call.
thread_local Buffer of_window;
thread_local Buffer of_copy;
thread_local Buffer of_base;
thread_local std::vector<Patch> patches;

// A load's fault maps the pages around it too, about a piece of them. A store's maps only one.
void map_pages(Bytes piece) {
  if (piece.empty()) return;
  for (const volatile std::byte* end : {&piece.front(), &piece.back()}) {
    [[maybe_unused]] const std::byte loaded = *end;
  }
}

// Null if the bytes cannot be had.
const std::byte* read(Memory& memory, const Run& run) {
  if (memory.is_hole(run.offset, run.length)) return zeros();
  if (memory.base() != nullptr) return memory.base() + run.offset;
  of_window.resize(kPieceBytes);
  return memory.read({&run, 1}, of_window.data()) == Memory::Result::kDone ? of_window.data()
                                                                           : nullptr;
}

bool has(Memory& memory, std::int64_t offset, Bytes bytes) {
  const std::byte* there = read(memory, {offset, std::ssize(bytes)});
  return there != nullptr && std::memcmp(bytes.data(), there, bytes.size()) == 0;
}

// Zeros that are there already are not written, since they may take no memory.
bool write(Memory& memory, std::int64_t offset, Bytes bytes) {
  if (std::memcmp(bytes.data(), zeros(), bytes.size()) == 0 && has(memory, offset, bytes))
    return true;
  if (memory.base() != nullptr) {
    map_pages({memory.base() + offset, bytes.size()});
    std::ranges::copy(bytes, memory.base() + offset);
    return true;
  }
  const Run run{offset, std::ssize(bytes)};
  return memory.write({&run, 1}, bytes.data()).result == Memory::Result::kDone;
}

// None unless they are shorter than the piece. They last until the next call.
std::optional<Changes> few_changes(const Coded& now, const Coded& before, const Run& piece,
                                   Effort& allowance) {
  const std::byte* later = now.decode(piece.length, of_copy, allowance);
  const std::byte* earlier = before.decode(piece.length, of_base, allowance);
  if (later == nullptr || earlier == nullptr) return std::nullopt;
  compare(Bytes(later, piece.length), earlier, patches);
  allowance -= piece.length / 8;
  const Changes changes(piece.offset, patches, later);
  return changes.packed_bytes() < now.bytes.size() ? std::optional(changes) : std::nullopt;
}

}  // namespace

// The bytes that the draft will take at the least, judging by a few pieces. It is exact if they are
// all alike.
std::int64_t Copies::estimate(Draft trial, Memory& window, Effort& allowance) {
  const std::int64_t pieces = trial.size() / kPieceBytes;
  const std::int64_t samples = std::min(pieces, std::clamp<std::int64_t>(pieces / 32, 8, 32));
  if (samples == 0) return 0;
  const Allocate from_heap = [](std::size_t bytes) {
    return Block(new (std::nothrow) std::byte[bytes], std::default_delete<std::byte[]>());
  };
  double squares = 0;
  for (std::int64_t i = 0; i < samples; ++i) {
    const std::int64_t first = i * pieces / samples;
    const std::uint64_t choice = (i + 1) * pieces / samples - first;
    const std::int64_t offset =
        (first + static_cast<std::int64_t>(scramble(i) % choice)) * kPieceBytes;
    const std::int64_t before = trial.stored();
    if (const std::byte* live = read(window, {offset, kPieceBytes}))
      trial.add(offset, Bytes(live, kPieceBytes), from_heap, allowance);
    squares += std::pow(static_cast<double>(trial.stored() - before), 2);
  }
  const auto count = static_cast<double>(samples);
  const double mean = static_cast<double>(trial.stored()) / count;
  const double error = std::sqrt(std::max(squares / count - mean * mean, 0.0) / count);
  return static_cast<std::int64_t>(std::max(mean - 2 * error, 0.0) * static_cast<double>(pieces));
}

void Copies::start_inflow(const Duty& duty) {
  const Order& order = duty.order;
  const auto replaced = std::ranges::find_if(inflows_, [&](const Duty& each) {
    return each.order.is_for_window() && each.order.call == order.call;
  });
  if (replaced != inflows_.end()) end_inflow(replaced, Outcome::kAbandoned);
  if (post_.failed(order.source)) return answer(duty, Outcome::kMissing, true);
  const Shape shape = order.is_for_window()     ? Shape::kAll
                      : order.changes_only != 0 ? Shape::kChanges
                                                : Shape::kAllButZeros;
  const bool is_scattered = order.is_for_window() && calls_.is_scattered(order.call);
  post_.send(order.source, duty.name,
             Pull{order.serial, order.segment, shape, order.source_copy, order.stretch,
                  order.is_awaited, is_scattered});
  inflows_.emplace_back(duty).is_scattered = is_scattered;
  if ((order.is_for_window() || order.is_awaited != 0) &&
      order.source.machine != post_.self.machine)
    inflows_.back().haste = post_.host.send_queue().haste();
}

Copies::Inflow Copies::find_inflow(StoreId from, const Name& name, Serial serial,
                                   std::uint64_t segment) {
  return std::ranges::find_if(inflows_, [&](const Duty& each) {
    return each.order.serial == serial && each.order.segment == segment &&
           each.order.source == from && each.name == name;
  });
}

Draft* Copies::draft_for(const Duty& inflow) {
  Slot* slot = find(inflow.name, inflow.order.segment);
  return slot != nullptr && slot->drafted == inflow.order.serial ? &*slot->draft : nullptr;
}

void Copies::receive(StoreId from, const Name& name, const Piece& piece, Bytes packed) {
  const auto inflow = find_inflow(from, name, piece.serial, piece.segment);
  if (inflow == inflows_.end()) return;
  if (piece.is_captured != 0) post_.host.note_background_save();
  inflow->uncredited += charge_for(packed.size(), inflow->is_scattered);
  const Outcome outcome = take(*inflow, piece, packed);
  if (outcome == Outcome::kNoMemory) {
    Slot& slot = *find(name, piece.segment);
    keep_only(slot, slot.settled);
  }
  if (outcome != Outcome::kNone) return end_inflow(inflow, outcome);
  if (piece.is_paced == 0 && inflow->uncredited < 2 * kPieceBytes) return;
  post_.send(from, name,
             Credit{piece.serial, inflow->order.segment, std::exchange(inflow->uncredited, 0),
                    piece.sent_at, post_.host.send_queue().is_in_haste()});
}

// These three return kNone unless the transfer must end.
Outcome Copies::take(const Duty& inflow, const Piece& piece, Bytes packed) {
  if (Draft* draft = piece.to_come > 0 ? draft_for(inflow) : nullptr) {
    const std::int64_t size = draft->size();
    const std::int64_t rank = std::clamp<std::int64_t>(piece.rank_bytes, 0, kLargestSegment);
    find(inflow.name, inflow.order.segment)->rank_bytes = rank;
    const std::int64_t bytes = std::min(piece.to_come, size);
    if (!draft->claim || !draft->claim->covers(bytes)) {
      draft->claim.reset();
      draft->claim =
          post_.host.room().claim(inflow.name, bytes, {size, rank, inflow.order.is_modest != 0});
    }
    if (!draft->claim) return Outcome::kNoMemory;
  }
  if (piece.is_whole == 0) return take(inflow, packed);
  const Coded whole{piece.code, packed};
  if (whole.is_compressed() && disk::checksum(packed) != piece.checksum) return Outcome::kFault;
  Effort unmetered = 0;  // the host bounds how many records a turn takes
  return take(inflow, piece.offset, whole, unmetered);
}

Outcome Copies::take(const Duty& inflow, Bytes packed_changes) {
  const auto changes = Changes::unpack(packed_changes, inflow.order.size);
  if (!changes || inflow.order.verb != Verb::kCopy) return Outcome::kFault;
  Draft* draft = draft_for(inflow);
  if (draft == nullptr || changes->offset() < draft->reached()) return Outcome::kAbandoned;
  Effort unmetered = 0;
  return draft->add(*changes, allocate_, unmetered);
}

Outcome Copies::take(const Duty& inflow, std::int64_t offset, const Coded& piece,
                     Effort& allowance) {
  const Order& order = inflow.order;
  if (offset < 0 || offset >= order.size || offset % kPieceBytes != 0) return Outcome::kFault;
  const std::int64_t length = std::min(kPieceBytes, order.size - offset);
  if (!piece.suits(length)) return Outcome::kFault;
  if (order.verb == Verb::kCopy) {
    Draft* draft = draft_for(inflow);
    if (draft == nullptr || offset < draft->reached()) return Outcome::kAbandoned;
    return draft->add(offset, piece, allocate_);
  }
  Memory* memory = calls_.memory_for(order.call, order.stretch);
  if (memory == nullptr) return Outcome::kAbandoned;
  const Stretch part = order.stretch.within({offset, offset + length});
  if (part.empty()) return Outcome::kNone;
  const std::byte* plain = piece.decode(length, of_copy, allowance);
  if (plain == nullptr) return Outcome::kFault;
  allowance -= inflow.is_scattered ? length : length / 8;
  const Bytes bytes(plain + (part.begin - offset), part.end - part.begin);
  const std::int64_t place = part.begin - order.stretch.begin;
  if (order.verb == Verb::kCompare)
    return has(*memory, place, bytes) ? Outcome::kNone : Outcome::kWrongSize;
  calls_.note_written(order.call);
  return write(*memory, place, bytes) ? Outcome::kNone : Outcome::kFault;
}

void Copies::receive(StoreId from, const Name& name, const Last& last) {
  const auto inflow = find_inflow(from, name, last.serial, last.segment);
  if (inflow == inflows_.end()) return;
  Outcome outcome = last.outcome;
  inflow->source_shortage = last.shortage;
  if (outcome == Outcome::kDone && inflow->order.verb == Verb::kCopy) {
    if (Draft* draft = draft_for(*inflow)) {
      draft->finish();
      find(name, last.segment)->complete = true;
    } else {
      outcome = Outcome::kAbandoned;
    }
  }
  answer(*inflow, outcome);
  inflows_.erase(inflow);
}

void Copies::end_inflow(Inflow inflow, Outcome outcome, bool source_failed) {
  post_.send(inflow->order.source, inflow->name,
             Credit{inflow->order.serial, inflow->order.segment, 0});
  answer(*inflow, outcome, source_failed);
  inflows_.erase(inflow);
}

void Copies::end_unwanted_inflows() {
  for (auto inflow = inflows_.begin(); inflow != inflows_.end();) {
    const auto each = inflow++;
    const Order& order = each->order;
    if (post_.failed(order.source)) {
      end_inflow(each, Outcome::kMissing, true);
    } else if (order.serial < post_.term(each->name).first_serial() ||
               (order.verb == Verb::kCopy && draft_for(*each) == nullptr)) {
      end_inflow(each, Outcome::kAbandoned);
    }
  }
}

void Copies::receive(StoreId from, const Name& name, const Pull& pull) {
  const std::int64_t first =
      std::max<std::int64_t>(pull.stretch.begin, 0) / kPieceBytes * kPieceBytes;
  outflows_.push_back({.name = name, .to = from, .pull = pull, .next = first, .credit = credit_});
  // A call that blocks reads its window as it sends, and a silent receiver would keep its turn.
  const Slot* slot = find(name, pull.segment);
  const bool is_save = slot != nullptr && slot->drafted == pull.copy;
  if ((is_save && !slot->complete) || !post_.layout.is_prompt(from)) return;
  using enum SendQueue::Purpose;
  const bool is_awaited = pull.shape == Shape::kAll || pull.is_awaited != 0;
  const auto purpose = is_save ? kBackgroundSave : is_awaited ? kRestore : kRepair;
  outflows_.back().turn = post_.host.send_queue().enter(post_.host, purpose, from.machine);
  if (purpose == kRepair && !post_.host.send_queue().has_turn(*outflows_.back().turn))
    post_.send(post_.registrar(name), name, Queued{pull.serial});
}

bool Copies::may_send(const Outflow& outflow) const {
  return outflow.credit > 0 &&
         (outflow.turn == nullptr || post_.host.send_queue().may_send(*outflow.turn));
}

void Copies::give_up_turn(Outflow& outflow) {
  if (outflow.turn != nullptr) post_.host.send_queue().leave(std::exchange(outflow.turn, nullptr));
}

void Copies::receive(StoreId from, const Name& name, const Credit& credit) {
  const auto outflow = std::ranges::find_if(outflows_, [&](const Outflow& each) {
    return each.pull.serial == credit.serial && each.pull.segment == credit.segment &&
           each.to == from && each.name == name;
  });
  if (outflow == outflows_.end()) return;
  outflow->credit += credit.bytes + std::exchange(outflow->withheld, 0);
  if (outflow->is_paced() && credit.bytes != 0) {
    const Time sent_at = std::clamp(Time(credit.sent_at), Time{}, post_.now);
    post_.host.send_queue().note_credit(*outflow->turn, credit.bytes, post_.now - sent_at,
                                        post_.now, credit.is_in_haste != 0);
  }
  if (credit.bytes != 0) return;
  give_up_turn(*outflow);
  outflows_.erase(outflow);
}

// Each transfer that has had a share goes to the back.
void Copies::send_pieces(Effort& allowance) {
  for (std::size_t left = outflows_.size(); left > 0 && allowance > 0; --left) {
    Outflow& outflow = outflows_.front();
    Outcome outcome = Outcome::kNone;
    while (outcome == Outcome::kNone && allowance > 0 && may_send(outflow)) {
      outcome = send_piece(outflow, allowance);
    }
    if (outcome == Outcome::kNone) {
      outflows_.splice(outflows_.end(), outflows_, outflows_.begin());
      continue;
    }
    if (outflow.duty) {
      answer(*outflow.duty, outcome);
    } else {
      const Pull& pull = outflow.pull;
      const Slot* slot = find(outflow.name, pull.segment);
      const bool is_draft = slot != nullptr && slot->drafted == pull.copy;
      post_.send(
          outflow.to, outflow.name,
          Last{pull.serial, pull.segment, outcome, is_draft ? slot->shortage : Shortage::kNone});
    }
    give_up_turn(outflow);
    outflows_.pop_front();
  }
}

// For a draft of the store's own rank. Returns false if it would not fit.
bool Copies::claim_for(const Name& name, Draft& draft, Memory& window, Effort& allowance) {
  Room& room = post_.host.room();
  if (!room.is_large(draft.size())) return true;
  draft.claim = room.claim(name, estimate(draft.fresh_start(), window, allowance));
  return draft.claim != nullptr;
}

// Finds out what the copies will take. `window` is null if the source is complete.
void Copies::begin_outflow(Outflow& outflow, Slot& slot, Memory* window, Effort& allowance) {
  Draft* own = slot.drafted == outflow.pull.copy ? &*slot.draft : nullptr;
  if (window != nullptr && own->reached() == 0 && !slot.passes_on() &&
      !claim_for(outflow.name, *own, *window, allowance)) {
    empty_draft(outflow.name, slot);
  }
  if (window != nullptr) outflow.encoder = Encoder(own->is_frugal());
  const std::int64_t size = own != nullptr ? own->size() : slot.image.size;
  if (outflow.duty || outflow.pull.shape == Shape::kAll || !post_.host.room().is_large(size))
    return;
  const bool has_base = outflow.pull.shape == Shape::kChanges;
  if (window != nullptr) {
    outflow.to_come = estimate(
        has_base ? own->fresh_start() : Draft(size, nullptr, own->is_frugal()), *window, allowance);
    return;
  }
  for (std::int64_t offset = 0; offset < size; offset += kPieceBytes) {
    const Bytes bytes = (own != nullptr ? own->at(offset) : slot.image.at(offset)).bytes;
    if (!has_base || (own->is_dense(offset) && bytes.data() != slot.image.at(offset).bytes.data()))
      outflow.to_come += std::ssize(bytes);
  }
}

// The receiver has the only copy of the piece, and the registrar will have another made from that.
Outcome Copies::pass_on(Outflow& outflow, const Slot& slot, Memory& window, const Run& piece,
                        Effort& allowance) {
  if (outflow.duty) return Outcome::kNoMemory;
  const std::byte* live = read(window, piece);
  if (live == nullptr) return Outcome::kFault;
  allowance -= piece.length / 8;
  const Bytes bytes(live, piece.length);
  const Coded before =
      outflow.pull.shape == Shape::kChanges ? slot.image.at(piece.offset) : Coded{};
  const std::byte* old =
      before.is_far_from(bytes) ? nullptr : before.decode(bytes.size(), of_base, allowance);
  if (old != nullptr && std::memcmp(live, old, bytes.size()) == 0) return Outcome::kNone;
  return send(
      outflow,
      {.serial = outflow.pull.serial, .segment = outflow.pull.segment, .offset = piece.offset},
      outflow.encoder.encode(bytes, allowance), allowance);
}

// Adds the next piece to the draft. Returns kNone if it has.
Outcome Copies::read_piece(Memory& window, Draft& draft, Effort& allowance) {
  const std::int64_t offset = draft.reached();
  const std::int64_t length = std::min(kPieceBytes, draft.size() - offset);
  const std::byte* live = read(window, {offset, length});
  if (live == nullptr) return Outcome::kFault;
  return draft.add(offset, Bytes(live, length), allocate_, allowance);
}

// Returns kNone unless the transfer is over. The window is read only into its store's own copy.
Outcome Copies::send_piece(Outflow& outflow, Effort& allowance) {
  const Pull& pull = outflow.pull;
  Slot* slot = find(outflow.name, pull.segment);
  if (slot == nullptr || pull.copy == 0) return Outcome::kMissing;
  Draft* own = slot->drafted == pull.copy ? &*slot->draft : nullptr;
  Memory* memory = own ? calls_.memory(slot->call, own->size()) : nullptr;
  if (own != nullptr && !slot->complete && memory == nullptr) return Outcome::kAbandoned;
  if (own == nullptr && (slot->settled != pull.copy || slot->merging)) return Outcome::kMissing;
  if (pull.shape == Shape::kChanges && (own == nullptr || slot->settled == 0 || slot->merging))
    return Outcome::kMissing;
  if (!std::exchange(outflow.has_begun, true))
    begin_outflow(outflow, *slot, own != nullptr && !slot->complete ? memory : nullptr, allowance);
  const bool passes_on = own != nullptr && slot->passes_on();

  const std::int64_t offset = outflow.next;
  const std::int64_t length =
      std::min(kPieceBytes, (own ? own->size() : slot->image.size) - offset);
  if (own != nullptr && !passes_on && offset > own->reached()) return Outcome::kFault;
  if (length <= 0 || (own == nullptr && offset >= pull.stretch.end)) {
    if (own != nullptr && !passes_on && !std::exchange(slot->complete, true)) own->finish();
    return Outcome::kDone;
  }
  outflow.next += length;

  if (own != nullptr && !passes_on && own->reached() == offset) {
    const Outcome outcome = read_piece(*memory, *own, allowance);
    if (outcome == Outcome::kNoMemory) {
      empty_draft(outflow.name, *slot);
    } else if (outcome != Outcome::kNone) {
      return outcome;
    }
  }
  if (own != nullptr && slot->passes_on())
    return pass_on(outflow, *slot, *memory, {offset, length}, allowance);
  if (outflow.duty) return Outcome::kNone;

  // The window may have changed by now, and later saves rely on the two copies being the same.
  const Piece note{pull.serial, pull.segment, own != nullptr && slot->complete, 0, 0, {}, offset};
  Coded now = own ? own->at(offset) : slot->image.at(offset);
  const Changes* logged = own ? own->logged(offset) : nullptr;
  --allowance;
  if (pull.shape == Shape::kChanges) {
    const Coded before = slot->image.at(offset);
    if (logged == nullptr && now.bytes.data() == before.bytes.data()) return Outcome::kNone;
    const auto changes = logged != nullptr ? *logged
                         : own->is_dense(offset)
                             ? std::optional<Changes>()
                             : few_changes(now, before, {offset, length}, allowance);
    if (changes) {
      send(outflow, note, *changes, allowance);
      return Outcome::kNone;
    }
  } else if (logged != nullptr) {
    now.bytes = {patched(now, length, *logged, of_base, allowance), now.bytes.size()};
  } else if (pull.shape == Shape::kAllButZeros && now.code == Code::kZeros) {
    return Outcome::kNone;
  }
  return send(outflow, note, now, allowance);
}

// Returns the space for the bytes that follow it.
std::byte* Copies::send_note(Outflow& outflow, Piece note, std::size_t bytes) {
  const auto charge = static_cast<std::int64_t>(charge_for(bytes, outflow.pull.is_scattered != 0));
  outflow.credit -= charge;
  note.to_come = std::exchange(outflow.to_come, 0);
  if (note.to_come > 0) note.rank_bytes = find(outflow.name, note.segment)->rank_bytes;
  note.sent_at = post_.now.count();
  note.is_paced = outflow.is_paced();
  if (note.to_come > 0 && note.is_paced != 0) outflow.withheld = std::exchange(outflow.credit, 0);
  if (outflow.is_paced()) post_.host.send_queue().note_sent(*outflow.turn, charge);
  return post_.send(outflow.to, outflow.name, note, bytes);
}

void Copies::send(Outflow& outflow, Piece note, const Changes& changes, Effort& allowance) {
  if (changes.patches() == 0) return;
  changes.pack(send_note(outflow, note, changes.packed_bytes()));
  allowance -= effort_of(changes);
}

// A record to this store would cost a second copy. A failure reaches the inflow as the transfer's
// Last.
Outcome Copies::send(Outflow& outflow, Piece note, const Coded& piece, Effort& allowance) {
  if (outflow.to == post_.self) {
    const auto inflow = find_inflow(post_.self, outflow.name, note.serial, note.segment);
    return inflow == inflows_.end() ? Outcome::kAbandoned
                                    : take(*inflow, note.offset, piece, allowance);
  }
  note.is_whole = 1;
  note.code = piece.code;
  if (piece.is_compressed()) note.checksum = disk::checksum(piece.bytes);
  std::ranges::copy(piece.bytes, send_note(outflow, note, piece.bytes.size()));
  allowance -= static_cast<Effort>(std::max(piece.bytes.size(), kLeastCharge) / 8);
  return Outcome::kNone;
}

}  // namespace tidelock::protocol::checkpoint
