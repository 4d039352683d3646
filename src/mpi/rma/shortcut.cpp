#include "mpi/rma/shortcut.hpp"

#include "data/strided.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/rma/guard.hpp"
#include "protocol/rma/operation.hpp"

namespace tidelock::mpi::rma {
namespace {

using port::channel;
using wire::Gate;
using wire::Journal;

// Another rank inside is gone within moments, unless it has lost its core.
constexpr int kLooksAtGate = 2000;

// Reads are unguarded. They count only once a later guarded store has succeeded.
class GuardedMemory final : public protocol::Memory {
 public:
  GuardedMemory(std::byte* window, const Guard& guard)
      : Memory(nullptr), window_(window), guard_(guard) {}

  // An operation that depends on what it overwrites cannot be repeated, so its result is logged.
  void begin(std::uint64_t position, bool repeatable) {
    position_ = position;
    repeatable_ = repeatable;
    staged_ = false;
  }
  bool staged() const { return staged_; }

  Result read(std::span<const Run> runs, std::byte* packed) override {
    gather(packed, window_, runs);
    return Result::kDone;
  }

  Result write(std::span<const Run> runs, const std::byte* packed) override {
    if (!repeatable_ && !stage(runs, packed)) return Result::kFault;
    for (const Run& run : runs) {
      if (!guard_.scatter(window_, run, packed)) return Result::kFault;
      packed += run.bytes();
    }
    return Result::kDone;
  }

 private:
  bool stage(std::span<const Run> runs, const std::byte* packed) {
    Journal& journal = channel.mailbox->journal;
    std::size_t bytes = 0;
    for (const Run& run : runs) bytes += run.bytes();
    std::memcpy(journal.staged, packed, bytes);
    journal.staged_bytes.store(bytes, std::memory_order_relaxed);
    return staged_ = guard_.store(journal.turn, position_ + Journal::kStaged);
  }

  std::byte* window_;
  const Guard& guard_;
  std::uint64_t position_ = 0;
  bool repeatable_ = false;
  bool staged_ = false;
};

std::int64_t this_thread() {
  [[gnu::tls_model("initial-exec")]] static thread_local std::int64_t id = 0;
  return id != 0 ? id : id = gettid();
}

protocol::Operation operation;
std::array<std::byte, wire::kFragmentBytes> fetched;

}  // namespace

Shortcut::Shortcut(const wire::Door& door, std::int64_t size)
    : gate_(channel.gates[door.gate]),
      token_(door.token),
      mine_(Gate::passed_by(door.token, channel.index)),
      window_(channel.arena, door.place, door.place != 0 && Guard::available() ? size : 0) {}

// The engine must have acted on all earlier records, or the epoch would overtake them.
bool Shortcut::enter(std::uint64_t lock, std::uint64_t as) {
  if (!channel.outbox.is_read_up_to(lock)) return false;
  for (int looks = 0; looks < kLooksAtGate; ++looks) {
    std::uint64_t seen = gate_.word.load(std::memory_order_relaxed);
    if (seen == token_ && gate_.word.compare_exchange_strong(seen, as)) return true;
    if (seen == Gate::kShut || seen % Gate::kRankUnit != 0) return false;
  }
  return false;
}

void Shortcut::leave(std::uint64_t as, bool unfinished) {
  std::uint64_t seen = as;
  if (!unfinished && gate_.word.compare_exchange_strong(seen, token_)) return;
  while (
      (seen & ~(Gate::kWanted | Gate::kFenced)) == as &&
      !gate_.word.compare_exchange_weak(seen, unfinished ? seen | Gate::kYielded : Gate::kShut)) {
  }
  port::call_engine();
}

bool Shortcut::run(std::uint64_t lock, Reader& reader) {
  Journal& journal = channel.mailbox->journal;
  // Until the engine has finished an epoch that another thread left to it, the journal is in use.
  if (journal.turn.load(std::memory_order_acquire) != lock) return false;
  journal.lock.store(lock, std::memory_order_relaxed);
  journal.thread.store(this_thread(), std::memory_order_relaxed);
  if (!enter(lock, mine_)) return false;
  const std::uint64_t first = lock + wire::record_bytes(sizeof(wire::Lock));
  const bool claimed =
      Guard(gate_, mine_).compare_and_swap(journal.turn, lock, first + Journal::kRunning);
  const bool finished = claimed && apply(first, reader);
  if (finished) port::skip_outbox();
  leave(mine_, claimed && !finished);
  return finished;
}

bool Shortcut::apply(std::uint64_t first, Reader& reader) {
  const Guard guard(gate_, mine_);
  GuardedMemory memory(window_.data(), guard);
  std::atomic<std::uint64_t>& turn = channel.mailbox->journal.turn;
  const std::uint64_t end = channel.outbox.position();
  const std::uint64_t unlock = end - wire::record_bytes(sizeof(wire::Sync));
  if (first == unlock) return guard.store(turn, end);
  for (std::uint64_t position = first; position != unlock;) {
    const wire::Record record = channel.mailbox->outbox.record_at(position, end);
    operation.decode(record.body);
    memory.begin(position, operation.repeatable());
    position += wire::record_bytes(record.body.size());
    const bool done =
        operation.apply(memory, fetched.data()).result == protocol::Memory::Result::kDone &&
        guard.store(turn, position == unlock ? end : position + Journal::kRunning);
    // The engine answers a read unless the journal shows that it was made here.
    if (operation.reads() && (done || memory.staged())) {
      reader.fetched({fetched.data(), operation.bytes()});
    }
    if (!done) return false;
  }
  return true;
}

bool Shortcut::hold(std::uint64_t lock) {
  if (!enter(lock, mine_ | Gate::kHolding)) return false;
  if (channel.mailbox->journal.turn.load() == lock) return true;
  // The engine has read the record already, and may even have dropped the request.
  leave(mine_ | Gate::kHolding, false);
  return false;
}

bool Shortcut::let_go(std::uint64_t lock) {
  const std::uint64_t end = channel.outbox.position();
  if (end != lock + wire::record_bytes(sizeof(wire::Lock)) ||
      !channel.mailbox->journal.turn.compare_exchange_strong(lock, end)) {
    return false;
  }
  port::skip_outbox();
  leave(mine_ | Gate::kHolding, false);
  return true;
}

}  // namespace tidelock::mpi::rma
