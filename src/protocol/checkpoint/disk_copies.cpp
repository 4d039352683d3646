// How a store's copies get into the checkpoint folder, and back.
#include "protocol/checkpoint/block_pool.hpp"
#include "protocol/checkpoint/copies.hpp"
#include "protocol/checkpoint/disk.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

struct Loaded {
  Image image;
  Outcome outcome = Outcome::kDone;
  int file_error = 0;
};

void load(Disk& disk, BlockPool* pool, const disk::Location& location, bool is_frugal,
          Loaded& loaded) try {
  disk::SegmentReader reader(disk.files, location);
  const Allocate from_disk = std::bind_front(&Disk::allocate, &disk);
  const Allocate allocate = [&](std::size_t bytes) {
    return pool == nullptr ? from_disk(bytes) : pool->take(bytes, from_disk);
  };
  Draft draft(static_cast<std::int64_t>(location.size), nullptr, is_frugal);
  std::int64_t start = 0;
  Effort unmetered = 0;
  reader.for_each_extent([&](Bytes extent) {
    for (std::int64_t at = 0; at < std::ssize(extent); at += kPieceBytes) {
      const Bytes piece = extent.subspan(at, std::min(kPieceBytes, std::ssize(extent) - at));
      if (draft.add(start + at, piece, allocate, unmetered) != Outcome::kNone)
        throw std::bad_alloc();
    }
    start += kExtentBytes;
  });
  draft.finish();
  loaded.image = draft.share();
} catch (const disk::FileError& error) {
  loaded = {.outcome = Outcome::kFileError, .file_error = error.code()};
} catch (const std::bad_alloc&) {
  loaded = {.outcome = Outcome::kNoMemory};
}

}  // namespace

void Copies::await_on_disk(Slot& slot, SaveId save) {
  if (post_.disk != nullptr) post_.disk->await_instead(slot.unwritten, save);
}

void Copies::receive(StoreId /*from*/, const Name& name, const Written& written) {
  Slot* slot = find(name, written.segment);
  if (post_.disk == nullptr || slot == nullptr || slot->unwritten != written.save) return;
  if (written.gave_up != 0) post_.disk->gave_up = true;
  await_on_disk(*slot, {});
  erase_if_empty({name, written.segment});
}

// The slot's settled copy is being replaced, or freed.
void Copies::recall_loan(Slot& slot) {
  if (const auto loan = std::exchange(slot.loan, {}).lock()) loan->overdue = post_.disk->overdue();
}

// A save needs more while its base is being written, since it cannot log changes to that.
bool Copies::is_disk_in_the_way(const Name& name) {
  bool is_lent = false;
  for_each_slot(name, [&](const Key&, Slot& slot) { is_lent |= !slot.loan.expired(); });
  return is_lent || (post_.disk != nullptr && post_.disk->has_overdue());
}

// The answer says only that the copy is safe from later saves. The cataloguer hears the rest.
void Copies::start_write(const Duty& duty, Bytes tail) {
  const auto part = wire::take<Part>(tail);
  Slot* slot = find(duty.name, duty.order.segment);
  if (!part || post_.disk == nullptr) return answer(duty, Outcome::kFault);
  if (slot == nullptr || slot->settled != duty.order.keep || slot->settled == 0 || slot->merging ||
      slot->draft) {
    return answer(duty, Outcome::kMissing);
  }
  const auto done = [this](Disk::Write& write) {
    write.give_back();
    if (!write.trouble.empty()) post_.host.checkpoint_event({.trouble = write.trouble});
    const StoreId cataloguer = post_.cataloguer(write.part.term);
    if (!post_.failed(cataloguer)) post_.send(cataloguer, write.name, write.part);
  };
  std::shared_ptr<Disk::Loan> loan = slot->loan.lock();
  if (!loan) slot->loan = loan = std::make_shared<Disk::Loan>();
  post_.disk->write({&post_.host,
                     duty.name,
                     *part,
                     slot->image,
                     std::move(loan),
                     duty.order.verb == Order::Verb::kWriteNow,
                     {},
                     done});
  answer(duty, Outcome::kDone);
}

// Into a draft, so that no window changes before every byte of every segment has been checked.
void Copies::start_load(const Duty& duty, Bytes tail) {
  const auto location = wire::take<disk::Location>(tail);
  if (!location || post_.disk == nullptr) return answer(duty, Outcome::kFault);
  Room& room = post_.host.room();
  if (const std::int64_t size = duty.order.size; room.is_large(size)) {
    // The folder does not say how far the bytes will shrink.
    const bool is_modest = duty.order.is_modest != 0;
    const auto most = static_cast<std::int64_t>(std::min<std::uint64_t>(location->bytes, size));
    auto& claim = find(duty.name, duty.order.segment)->draft->claim;
    claim = room.claim(duty.name, is_modest ? most : 1, {.segment = size, .restores = is_modest});
    if (!claim) return answer(duty, Outcome::kNoMemory);
  }
  const bool is_frugal = room.is_tight(duty.order.size);
  post_.disk->run(post_.host, [this, duty, is_frugal, &disk = *post_.disk, pool = post_.host.pool(),
                               location = *location] {
    const auto loaded = std::make_shared<Loaded>();
    load(disk, pool.get(), location, is_frugal, *loaded);
    return [this, duty, loaded] {
      Slot* slot = find(duty.name, duty.order.segment);
      const bool wanted = slot != nullptr && slot->drafted == duty.order.serial;
      if (wanted && loaded->outcome == Outcome::kDone) {
        slot->draft.emplace(std::exchange(loaded->image, {}));
        slot->complete = true;
      } else if (wanted) {
        keep_only(*slot, slot->settled);
      }
      loaded->image = {};
      const bool is_short = wanted && loaded->outcome == Outcome::kNoMemory;
      post_.send(duty.registrar, duty.name,
                 Answer{.serial = duty.order.serial,
                        .segment = duty.order.segment,
                        .outcome = wanted ? loaded->outcome : Outcome::kAbandoned,
                        .file_error = loaded->file_error,
                        .shortage = is_short ? shortage_of(duty.name) : Shortage::kNone});
    };
  });
}

}  // namespace tidelock::protocol::checkpoint
