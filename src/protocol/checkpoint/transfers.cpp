// How segments move: from a window or a copy, to another store's draft or to its window.
#include "data/squeeze.hpp"
#include "protocol/checkpoint/copies.hpp"
#include "protocol/disk/checksum.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using Shape = Pull::Shape;
using Verb = Order::Verb;

constexpr Effort kPerPieceCompared = 6000;

// A load's fault maps the pages around it too, about a piece of them. A store's maps only one.
void map_pages(Bytes piece) {
  if (piece.empty()) return;
  for (const volatile std::byte* end : {&piece.front(), &piece.back()}) {
    [[maybe_unused]] const std::byte loaded = *end;
  }
}

// Null if the bytes cannot be had.
const std::byte* read(Memory& memory, const Run& run, Buffer& spare) {
  if (memory.is_hole(run.offset, run.length)) return zeros();
  if (memory.base() != nullptr) return memory.base() + run.offset;
  spare.resize(kPieceBytes);
  return memory.read({&run, 1}, spare.data()) == Memory::Result::kDone ? spare.data() : nullptr;
}

bool has(Memory& memory, std::int64_t offset, Bytes bytes, Buffer& spare) {
  const std::byte* there = read(memory, {offset, std::ssize(bytes)}, spare);
  return there != nullptr && std::memcmp(bytes.data(), there, bytes.size()) == 0;
}

// Zeros that are there already are not written, since they may take no memory.
bool write(Memory& memory, std::int64_t offset, Bytes bytes, Buffer& spare) {
  if (std::memcmp(bytes.data(), zeros(), bytes.size()) == 0 && has(memory, offset, bytes, spare))
    return true;
  if (memory.base() != nullptr) {
    map_pages({memory.base() + offset, bytes.size()});
    std::ranges::copy(bytes, memory.base() + offset);
    return true;
  }
  const Run run{offset, std::ssize(bytes)};
  return memory.write({&run, 1}, bytes.data()).result == Memory::Result::kDone;
}

// For transfers that share their link with epochs. Returns the bytes that it has sent.
std::size_t send_small(Post& post, StoreId to, const Name& name, Piece piece,
                       const Changes& changes) {
  thread_local Buffer plain;
  thread_local Buffer coded;
  plain.resize(changes.packed_bytes());
  changes.pack(plain.data());
  piece.is_squeezed = squeeze(plain.view(), coded) ? 1 : 0;
  if (piece.is_squeezed != 0) piece.checksum = disk::checksum(plain.view());
  const Bytes body = piece.is_squeezed != 0 ? coded.view() : plain.view();
  std::ranges::copy(body, post.send(to, name, piece, body.size()));
  return body.size();
}

}  // namespace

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
  post_.send(order.source, duty.name,
             Pull{order.serial, order.segment, shape, order.source_copy, order.stretch});
  inflows_.push_back(duty);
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
  inflow->uncredited += packed.size();
  if (piece.is_squeezed != 0) {
    thread_local Buffer plain;
    if (!unsqueeze(packed, wire::kMaxBodyBytes, plain) ||
        disk::checksum(plain.view()) != piece.checksum)
      return end_inflow(inflow, Outcome::kFault);
    packed = plain.view();
  }
  const auto changes = Changes::unpack(packed, inflow->order.size);
  const Outcome outcome = changes ? take(*inflow, *changes) : Outcome::kFault;
  if (outcome != Outcome::kNone) return end_inflow(inflow, outcome);
  if (inflow->uncredited < 2 * kPieceBytes) return;
  post_.send(from, name,
             Credit{piece.serial, inflow->order.segment, std::exchange(inflow->uncredited, 0)});
}

// Returns kNone unless the transfer must end.
Outcome Copies::take(const Duty& inflow, const Changes& changes) {
  if (inflow.order.verb == Verb::kCopy) {
    Draft* draft = draft_for(inflow);
    if (draft == nullptr || changes.offset() < draft->reached()) return Outcome::kAbandoned;
    Effort unmetered = 0;  // the host bounds how many records a turn takes
    return draft->add(changes, post_.host, unmetered) ? Outcome::kNone : Outcome::kNoMemory;
  }
  const Stretch& wanted = inflow.order.stretch;
  Memory* memory = calls_.memory_for(inflow.order.call, wanted);
  if (memory == nullptr) return Outcome::kAbandoned;
  const bool writes = inflow.order.verb == Verb::kFetch;
  if (writes) calls_.note_written(inflow.order.call);
  bool is_there = true;
  changes.for_each([&](std::int64_t at, Bytes bytes) {
    const Stretch part = wanted.within({at, at + std::ssize(bytes)});
    if (part.empty()) return;
    is_there &=
        (writes ? write : has)(*memory, part.begin - wanted.begin,
                               bytes.subspan(part.begin - at, part.end - part.begin), seen_);
  });
  return is_there ? Outcome::kNone : writes ? Outcome::kFault : Outcome::kWrongSize;
}

void Copies::receive(StoreId from, const Name& name, const Last& last) {
  const auto inflow = find_inflow(from, name, last.serial, last.segment);
  if (inflow == inflows_.end()) return;
  Outcome outcome = last.outcome;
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
  const auto purpose = is_save ? kBackgroundSave : pull.shape == Shape::kAll ? kRestore : kRepair;
  outflows_.back().turn = post_.host.send_queue().enter(post_.host, purpose);
  if (purpose == kRepair && !outflows_.back().may_send())
    post_.send(post_.registrar(name), name, Queued{pull.serial});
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
  outflow->credit += credit.bytes;
  if (credit.bytes != 0) return;
  give_up_turn(*outflow);
  outflows_.erase(outflow);
}

// Each transfer that has had a share goes to the back.
void Copies::send_pieces(Effort& allowance) {
  for (std::size_t left = outflows_.size(); left > 0 && allowance > 0; --left) {
    Outflow& outflow = outflows_.front();
    Outcome outcome = Outcome::kNone;
    while (outcome == Outcome::kNone && outflow.may_send() && allowance > 0) {
      outcome = send_piece(outflow, allowance);
    }
    if (outcome == Outcome::kNone) {
      outflows_.splice(outflows_.end(), outflows_, outflows_.begin());
      continue;
    }
    if (outflow.duty) {
      answer(*outflow.duty, outcome);
    } else {
      post_.send(outflow.to, outflow.name,
                 Last{outflow.pull.serial, outflow.pull.segment, outcome});
    }
    give_up_turn(outflow);
    outflows_.pop_front();
  }
}

// Adds the next piece to the draft, and leaves its changes in `patches_`. Returns kNone if it has.
Outcome Copies::read_piece(Memory& window, Draft& draft, Effort& allowance) {
  const std::int64_t offset = draft.reached();
  const std::int64_t length = std::min(kPieceBytes, draft.size() - offset);
  const std::byte* live = read(window, {offset, length}, piece_);
  if (live == nullptr) return Outcome::kFault;
  compare(Bytes(live, length), draft.before(offset), patches_);
  allowance -= kPerPieceCompared;
  const bool has_room = draft.add(Changes(offset, patches_, live), post_.host, allowance);
  return has_room ? Outcome::kNone : Outcome::kNoMemory;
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

  const std::int64_t offset = outflow.next;
  const std::int64_t length =
      std::min(kPieceBytes, (own ? own->size() : slot->image.size) - offset);
  if (own != nullptr && offset > own->reached()) return Outcome::kFault;
  if (length <= 0 || (own == nullptr && offset >= pull.stretch.end)) {
    if (own != nullptr && !std::exchange(slot->complete, true)) own->finish();
    return Outcome::kDone;
  }
  outflow.next += length;

  const std::byte* compared = nullptr;  // what `patches_` are changes to
  if (own != nullptr && own->reached() == offset) {
    compared = own->before(offset);
    const Outcome outcome = read_piece(*memory, *own, allowance);
    if (outcome != Outcome::kNone) return outcome;
  }
  if (outflow.duty) return Outcome::kNone;

  // The window may have changed by now, and later saves rely on the two copies being the same.
  const std::byte* now = own ? own->piece(offset, piece_) : slot->image.at(offset);
  const std::byte* before = pull.shape == Shape::kChanges ? slot->image.at(offset) : zeros();
  if (pull.shape == Shape::kAll) {
    patches_.assign(1, Patch{0, static_cast<std::uint32_t>(length)});
  } else if (now == before) {
    patches_.clear();
    --allowance;
  } else if (before != compared) {
    compare(Bytes(now, length), before, patches_);
    allowance -= kPerPieceCompared;
  }
  if (patches_.empty()) return Outcome::kNone;
  const Changes changes(offset, patches_, now);
  allowance -= effort_of(changes);
  if (outflow.to == post_.self) return take_own_piece(outflow, changes);
  std::size_t bytes = changes.packed_bytes();
  const Piece piece{pull.serial, pull.segment, own != nullptr && slot->complete};
  if (outflow.turn != nullptr) {
    bytes = send_small(post_, outflow.to, outflow.name, piece, changes);
    allowance -= effort_of(changes);
  } else {
    changes.pack(post_.send(outflow.to, outflow.name, piece, bytes));
  }
  outflow.credit -= static_cast<std::int64_t>(bytes);
  return Outcome::kNone;
}

// A record would cost a second copy. A failure reaches the inflow as the transfer's Last.
Outcome Copies::take_own_piece(const Outflow& outflow, const Changes& changes) {
  const auto inflow =
      find_inflow(post_.self, outflow.name, outflow.pull.serial, outflow.pull.segment);
  return inflow == inflows_.end() ? Outcome::kAbandoned : take(*inflow, changes);
}

}  // namespace tidelock::protocol::checkpoint
