// This rank's way to a target on its own machine: the gate and the window, mapped, and how long to
// wait there. What is not done here is left to the engine.
#pragma once

#include "base/mapping.hpp"
#include "data/checked_copy.hpp"
#include "data/reduce.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/rma/delegator.hpp"
#include "mpi/rma/gate_wait.hpp"
#include "mpi/rma/guard.hpp"

namespace tidelock::mpi::rma {

class LocalGate {
 public:
  using Answer = protocol::GateUser::Answer;

  static constexpr std::int64_t kPlainBytes = 16 * 1024;  // so that it stays in the nearest cache

  // An accumulate, or a compare-and-swap, whose operand is the new value and then
  // the expected one.
  struct Update {
    Operator op{};
    Element type{};
    Reducer reducer = find_reducer(op, type);
    std::int64_t element = 1;  // its size
    const std::byte* operand = nullptr;
    std::byte* fetched = nullptr;  // if wanted. Only what has been written counts.
    bool compares = false;
  };

  // `own` is the base of this rank's own window, or null. Throws std::system_error.
  LocalGate(const wire::Geometry& window, void* own, ContextId context, Rank owner);

  protocol::GateUser& user() { return user_; }
  // Whether operations can be tried here. The first call maps the window.
  bool reaches_window() { return base_ != nullptr || find_way(); }
  bool delegates() const { return delegator_.has_value(); }
  // The program is waiting for its operations so far.
  void end_row() {
    if (delegator_) delegator_->end_row();
  }
  // The offset of a block, if it is within the window.
  std::optional<std::int64_t> locate(std::int64_t displacement, std::int64_t bytes) const {
    std::int64_t offset = 0;
    const bool overflows = __builtin_mul_overflow(displacement, unit_, &offset);
    if (overflows || offset < 0 || offset > window_bytes_ - bytes) return {};
    return offset;
  }

  // The engine must first have read the outbox up to `earlier`, or the lock would overtake that.
  bool lock(const wire::Lock& lock, std::uint64_t earlier);

  // Each takes at most one piece, and a write needs can_guard() and elements that fit a store.
  // Unless it answers kYes, only its first written() bytes have been written.
  Answer put_block(wire::EpochId epoch, std::int64_t offset, std::int64_t length,
                   const std::byte* from, std::int64_t element);
  Answer put(wire::EpochId epoch, std::span<const Run> runs, Source source, std::int64_t element);
  static std::int64_t written() { return port::channel.mailbox->stage.progress.load().written; }
  [[gnu::always_inline]] Answer get(wire::EpochId epoch, std::span<const Run> runs,
                                    std::byte* fetched) {
    if (base_ == nullptr) return get_inside(epoch, runs, fetched);
    if (const auto counts = user_.begin_read(epoch)) {
      load(runs, fetched);
      if ((*counts)()) return Answer::kYes;
    }
    return get_inside(epoch, runs, fetched);
  }
  // A get of one block that does not wait. If it fails, the bytes that it has delivered are true.
  [[gnu::always_inline]] bool get_block(wire::EpochId epoch, std::int64_t offset,
                                        std::int64_t length, std::byte* to) {
    if (base_ == nullptr) return false;
    const auto counts = user_.begin_read(epoch);
    if (!counts) return false;
    if (length >= kCheckedCopyStep) return copy_while(to, base_ + offset, length, *counts);
    std::array<std::byte, kCheckedCopyStep> aside;
    copy_block(aside.data(), base_ + offset, length);
    if (!(*counts)()) return false;
    copy_block(to, aside.data(), length);
    return true;
  }
  Answer update(wire::EpochId epoch, std::span<const Run> runs, const Update& update);

 private:
  bool find_way();
  [[gnu::always_inline]] void load(std::span<const Run> runs, std::byte* packed) {
    if (runs.size() != 1 || runs[0].count != 1) return gather(packed, base_, runs);
    copy_cached(packed, base_ + runs[0].offset, runs[0].length);
  }
  Answer delegate_update(std::span<const Run> runs, const Update& update);
  // Writers could spoil every try from outside, so this keeps them out.
  Answer get_inside(wire::EpochId epoch, std::span<const Run> runs, std::byte* fetched);
  Answer begin_write(wire::EpochId epoch, std::span<const Run> runs,
                     wire::Effect effect = wire::Effect::kReplaces);
  bool leave_armed();
  Answer end_write(std::span<const Run> runs, bool stored);

  Mapping mapping_;
  wire::Gate& gate_;
  protocol::GateUser user_;
  LinePlace lock_turn_{&gate_.for_lock};
  LinePlace entry_turn_{&gate_.for_entry};
  std::uint64_t window_offset_;  // 0 once the window is known to be out of reach
  std::int64_t window_bytes_;
  std::int64_t unit_;
  Mapping window_;
  std::byte* base_;
  std::optional<Delegator> delegator_;  // if only its owner can reach the window
};

}  // namespace tidelock::mpi::rma
