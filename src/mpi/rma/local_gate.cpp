#include "mpi/rma/local_gate.hpp"

#include "data/checked_copy.hpp"
#include "mpi/rma/steps.hpp"

namespace tidelock::mpi::rma {

using port::channel;
using Answer = LocalGate::Answer;

LocalGate::LocalGate(const wire::Geometry& window, void* own, ContextId context, Rank owner)
    : mapping_(channel.arena, window.gate.gate, sizeof(wire::Gate)),
      gate_(*mapping_.as<wire::Gate>()),
      user_(gate_, window.gate, number_of(channel.slot), channel.page->latest_stamp),
      window_offset_(window.gate.window != wire::kAtOwner ? window.gate.window : 0),
      window_bytes_(window.size),
      unit_(window.unit),
      base_(window_offset_ != 0 ? static_cast<std::byte*>(own) : nullptr) {
  lock_turn_.owner = entry_turn_.owner = owner;
  if (window.gate.window == wire::kAtOwner) delegator_.emplace(gate_, context, owner);
}

bool LocalGate::find_way() {
  if (delegator_) return delegator_->is_worth_asking() && !delegator_->is_in_long_row();
  if (window_offset_ == 0) return false;
  try {
    window_ = Mapping(channel.arena, std::exchange(window_offset_, 0), window_bytes_);
  } catch (const std::system_error&) {
    return false;
  }
  return (base_ = window_.data()) != nullptr;
}

bool LocalGate::lock(const wire::Lock& lock, std::uint64_t earlier) {
  // If the engine will make the operations, a lock that travels with them is held for less time.
  if (delegator_ && lock.direct == 0 && !delegator_->is_worth_asking()) return false;
  lock_turn_.excludes = lock.mode == wire::Mode::kExclusive;
  return Answer::kYes == patiently(user_, lock_turn_, [&] {
           if (!channel.outbox.is_read_up_to(earlier)) {
             port::hurry();
             return Answer::kUnlikely;
           }
           const Answer answer = user_.begin_lock(lock);
           return answer != Answer::kYes || user_.leave() ? answer : Answer::kSoon;
         });
}

[[gnu::always_inline]] inline bool LocalGate::leave_armed() {
  if (user_.leave()) return true;
  while (user_.is_detained()) sched_yield();  // the engine is reading the Stage
  return false;
}

[[gnu::always_inline]] inline Answer LocalGate::begin_write(wire::EpochId epoch,
                                                            std::span<const Run> runs,
                                                            wire::Effect effect) {
  channel.mailbox->stage.clear();
  return patiently(
      user_, entry_turn_, [ =, this ]() __attribute__((always_inline)) {
        return user_.begin_write(epoch, runs, effect);
      });
}

[[gnu::always_inline]] inline Answer LocalGate::end_write(std::span<const Run> runs, bool stored) {
  if (stored) user_.log(runs);
  leave_armed();
  return stored ? Answer::kYes : Answer::kSoon;
}

Answer LocalGate::put_block(wire::EpochId epoch, std::int64_t offset, std::int64_t length,
                            const std::byte* from, std::int64_t element) {
  if (base_ == nullptr) [[unlikely]] {
    return put(epoch, std::array{Run{offset, length}}, {from}, element);
  }
  const Run block{offset, length};
  if (const Answer answer = begin_write(epoch, {&block, 1}); answer != Answer::kYes) return answer;
  channel.mailbox->stage.describe({&block, 1});
  return end_write({&block, 1},
                   guarded_block(gate_, user_.permit(), base_ + offset, from, length, element));
}

Answer LocalGate::put(wire::EpochId epoch, std::span<const Run> runs, Source source,
                      std::int64_t element) {
  if (const Answer answer = begin_write(epoch, runs); answer != Answer::kYes) return answer;
  // The last writer's core has the log's lines too. Past the log's end, this fetches in vain.
  claim_lines(byte_at(&user_.next_entry(), 0),
              {0, std::ssize(runs) * std::int64_t{sizeof(wire::Gate::Entry)}});
  channel.mailbox->stage.describe(runs);
  if (base_ == nullptr)
    return end_write(runs, delegator_->write(user_.permit(), runs, source, {element}));
  return end_write(runs, guarded_scatter(gate_, user_.permit(), base_, runs, source, element));
}

Answer LocalGate::get_inside(wire::EpochId epoch, std::span<const Run> runs, std::byte* fetched) {
  return patiently(user_, entry_turn_, [&] {
    if (const Answer answer = user_.enter(epoch); answer != Answer::kYes) return answer;
    if (base_ != nullptr) {
      load(runs, fetched);
    } else if (!runs.empty() && !delegator_->read(user_.permit(), runs, fetched)) {
      return user_.leave(), Answer::kNo;
    }
    return user_.leave() ? Answer::kYes : Answer::kSoon;
  });
}

// A compare-and-swap that fails is no write, so it takes two delegations.
Answer LocalGate::delegate_update(std::span<const Run> runs, const Update& update) {
  const bool fetches = update.fetched != nullptr && !update.compares;
  if (update.compares) {
    const std::int64_t bytes = packed_bytes(runs);
    if (!delegator_->read(user_.permit(), runs, update.fetched)) return end_write(runs, false);
    if (std::memcmp(update.fetched, update.operand + bytes, bytes) != 0) {
      return leave_armed() ? Answer::kYes : Answer::kSoon;
    }
  }
  channel.mailbox->stage.describe(runs);
  return end_write(
      runs, delegator_->write(user_.permit(), runs, {update.operand},
                              {update.element, !update.compares, fetches, update.op, update.type},
                              update.fetched));
}

Answer LocalGate::update(wire::EpochId epoch, std::span<const Run> runs, const Update& update) {
  alignas(wire::kCacheLine) static std::array<std::byte, kPlainBytes> scratch;
  std::byte* const values = scratch.data();
  const std::int64_t bytes = packed_bytes(runs);
  const std::int64_t element = update.element;
  const wire::Effect effect = wire::effect_of(
      update.compares ? wire::Action::kCompareSwap : wire::Action::kAccumulate, update.op);
  if (const Answer answer = begin_write(epoch, runs, effect); answer != Answer::kYes) return answer;
  if (base_ == nullptr) return delegate_update(runs, update);
  if (runs.size() > 1) claim_loose_words(base_, runs);
  load(runs, values);
  if (update.fetched != nullptr) copy_cached(update.fetched, values, bytes);
  if (!update.compares) {
    update.reducer(values, update.operand, bytes == element ? 1 : bytes / element);
  } else if (std::memcmp(values, update.operand + bytes, bytes) == 0) {
    copy_block(values, update.operand, bytes);
  } else {
    return leave_armed() ? Answer::kYes : Answer::kSoon;
  }
  channel.mailbox->stage.describe(runs);
  return end_write(
      runs,
      runs[0].length == bytes
          ? guarded_block(gate_, user_.permit(), base_ + runs[0].offset, values, bytes, element)
          : guarded_scatter(gate_, user_.permit(), base_, runs, {values}, element));
}

}  // namespace tidelock::mpi::rma
