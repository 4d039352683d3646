#include "mpi/rma/local_gate.hpp"

#include "data/checked_copy.hpp"
#include "mpi/rma/guard.hpp"
#include "mpi/rma/steps.hpp"

namespace tidelock::mpi::rma {

using port::channel;
using Answer = LocalGate::Answer;

LocalGate::LocalGate(const wire::Geometry& window, void* own)
    : mapping_(channel.arena, window.gate.gate, sizeof(wire::Gate)),
      gate_(*mapping_.as<wire::Gate>()),
      user_(gate_, window.gate, channel.index),
      window_offset_(window.gate.window),
      window_bytes_(window.size),
      unit_(window.unit),
      base_(window.gate.window != 0 ? static_cast<std::byte*>(own) : nullptr) {}

bool LocalGate::map_window() {
  if (window_offset_ == 0) return false;
  try {
    window_ = Mapping(channel.arena, std::exchange(window_offset_, 0), window_bytes_);
  } catch (const std::system_error&) {
    return false;
  }
  return (base_ = window_.data()) != nullptr;
}

bool LocalGate::lock(const wire::Lock& lock, std::uint64_t earlier) {
  Turn out_of_line;
  lock_turn_.excludes = lock.mode == wire::Mode::kExclusive;
  Turn& turn = lock.mode == wire::Mode::kSharedAll ? out_of_line : lock_turn_;
  return Answer::kYes == patiently(user_, turn, [&] {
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
  while (user_.is_detained()) sched_yield();  // the engine is finishing what was staged
  return false;
}

[[gnu::always_inline]] inline Answer LocalGate::begin_write(wire::EpochId epoch, std::size_t runs) {
  channel.mailbox->stage.clear();
  return patiently(
      user_, entry_turn_,
      [ =, this ]() __attribute__((always_inline)) { return user_.begin_write(epoch, runs); });
}

// The rank has begun its last step if it has `stored` all, and may have even if it was fenced.
[[gnu::always_inline]] inline Answer LocalGate::end_write(std::span<const Run> runs, bool stored) {
  if (stored) user_.log(runs);
  leave_armed();
  return stored || written() == packed_bytes(runs) ? Answer::kYes : Answer::kSoon;
}

// `prepare` is given each step, its place in `packed` and the next step. It sees that the bytes are
// there, claims the next lines, and returns the progress that the step makes.
template <class Prepare>
[[gnu::always_inline]] inline bool LocalGate::store(std::span<const Run> runs,
                                                    const std::byte* packed, Prepare prepare) {
  Steps steps(runs);
  Run step = steps.next();
  if (step.count > 1) claim_lines(base_, step);
  for (std::int64_t at = 0; step.count > 0;) {
    const Run next = steps.next();
    const wire::Stage::Progress progress = prepare(step, at, next);
    if (!guarded_scatter(gate_, user_.permit(), progress, base_, step, packed + at)) return false;
    at += step.bytes();
    step = next;
  }
  return true;
}

[[gnu::always_inline]] inline bool LocalGate::store_packed(std::span<const Run> runs,
                                                           const std::byte* packed,
                                                           wire::Stage::Progress progress) {
  if (runs.size() == 1 && runs[0].count == 1) {
    return guarded_scatter(gate_, user_.permit(), progress, base_, runs[0], packed);
  }
  return store(runs, packed, [&](const Run&, std::int64_t, const Run& next) {
    claim_lines(base_, next);
    return progress;
  });
}

// For a piece that lies whole in the Stage, and counts all at once.
[[gnu::always_inline]] inline bool LocalGate::store_staged(std::span<const Run> runs,
                                                           std::int64_t bytes) {
  if (runs.size() == 1 && wire::Stage::is_one_word(runs[0])) {
    return guarded_word(gate_, user_.permit(), base_ + runs[0].offset, bytes);
  }
  return store_packed(runs, channel.mailbox->stage.bytes.data(), wire::Stage::step(0, bytes));
}

Answer LocalGate::put_block(wire::EpochId epoch, std::int64_t offset, std::int64_t length,
                            const std::byte* from, std::int64_t element) {
  const Run block{offset, length};
  if (const Answer answer = begin_write(epoch, 1); answer != Answer::kYes) return answer;
  wire::Stage& stage = channel.mailbox->stage;
  stage.describe({&block, 1});
  if (can_stream(block.length)) {
    return end_write({&block, 1}, guarded_stream(gate_, user_.permit(), base_ + block.offset, from,
                                                 block.length, element));
  }
  copy_block(stage.bytes.data(), from, block.length);
  return end_write({&block, 1}, store_staged({&block, 1}, block.length));
}

// Each step is packed while the cache lines of the next are on their way.
Answer LocalGate::put(wire::EpochId epoch, std::span<const Run> runs, Source source) {
  if (const Answer answer = begin_write(epoch, runs.size()); answer != Answer::kYes) return answer;
  wire::Stage& stage = channel.mailbox->stage;
  // The last writer's core has the log's lines too. Past the log's end, this fetches in vain.
  claim_lines(byte_at(&user_.next_entry(), 0),
              {0, std::ssize(runs) * std::int64_t{sizeof(wire::Gate::Entry)}});
  stage.describe(runs);
  std::byte* const staged = stage.bytes.data();
  const auto pack = [&](const Run& step, std::int64_t at, const Run& next) {
    if (!source.is_packed) {
      gather_and_claim(staged + at, source.start, step, base_, next);
    } else {
      claim_lines(base_, next);
      if (source.start != staged) copy_cached(staged + at, source.start + at, step.bytes());
    }
    return wire::Stage::step(at, at + step.bytes());
  };
  return end_write(runs, store(runs, staged, pack));
}

bool LocalGate::put_straight(std::span<const Run> runs, const std::byte* packed) {
  channel.mailbox->stage.clear();
  if (user_.begin_write(protocol::GateUser::kLockless, 0) != Answer::kYes) return false;
  const bool stored = !user_.must_log() && store_packed(runs, packed, {});
  return leave_armed() && stored;
}

Answer LocalGate::get_inside(wire::EpochId epoch, std::span<const Run> runs, std::byte* fetched) {
  return patiently(user_, entry_turn_, [&] {
    if (const Answer answer = user_.enter(epoch); answer != Answer::kYes) return answer;
    load(runs, fetched);
    return user_.leave() ? Answer::kYes : Answer::kSoon;
  });
}

// What depends on the bytes that it overwrites cannot be repeated, so it counts all at once.
Answer LocalGate::update(wire::EpochId epoch, std::span<const Run> runs, const Update& update) {
  wire::Stage& stage = channel.mailbox->stage;
  std::byte* const values = stage.bytes.data();
  const std::int64_t bytes = packed_bytes(runs);
  if (update.reducer == nullptr && !update.compares) return Answer::kNo;
  stage.clear();
  return patiently(
      user_, entry_turn_, [&]() __attribute__((always_inline)) {
        const Answer answer = user_.begin_write(epoch, runs.size());
        if (answer != Answer::kYes) return answer;
        load(runs, values);
        if (update.fetched != nullptr) copy_cached(update.fetched, values, bytes);
        if (!update.compares) {
          update.reducer(values, update.operand, update.elements);
        } else if (std::memcmp(values, update.operand + bytes, bytes) == 0) {
          copy_block(values, update.operand, bytes);
        } else {
          return leave_armed() ? Answer::kYes : Answer::kSoon;
        }
        stage.describe(runs);
        return end_write(runs, store_staged(runs, bytes));
      });
}

}  // namespace tidelock::mpi::rma
