// The table that tells an engine where a rank's arrays lie, in the order of their packed bytes. Its
// entries are Runs whose offsets are addresses, and two kinds of marks in the shape of Runs.
#pragma once

#include "data/run.hpp"

namespace tidelock::wire {

// The next `entries` are one item, which has `count` copies of them, `stride` bytes apart.
constexpr Run repeat_mark(std::int64_t entries, std::int64_t count, std::int64_t stride) {
  return {entries, 0, count, stride};
}
constexpr bool is_repeat_mark(const Run& entry) { return entry.length == 0; }

// The next item is also in the arena, at its addresses plus `shift`. It is inside no other item.
constexpr Run arena_mark(std::int64_t shift) { return {shift, -1}; }
constexpr bool is_arena_mark(const Run& entry) { return entry.length == -1; }

}  // namespace tidelock::wire
