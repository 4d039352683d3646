// The one shape in which both datatypes and the wire describe scattered bytes.
#pragma once

#include <cstdint>

namespace tidelock {

// The least interval that holds some bytes.
struct Stretch {
  std::int64_t begin = INT64_MAX;
  std::int64_t end = INT64_MIN;

  static constexpr Stretch everything() { return {INT64_MIN, INT64_MAX}; }

  bool empty() const { return begin >= end; }
  bool meets(const Stretch& other) const {
    return begin < other.end && other.begin < end && !empty() && !other.empty();
  }
  Stretch within(const Stretch& other) const {
    return {begin > other.begin ? begin : other.begin, end < other.end ? end : other.end};
  }
  void cover(const Stretch& other) {
    begin = other.begin < begin ? other.begin : begin;
    end = other.end > end ? other.end : end;
  }
};

// `count` blocks of `length` bytes. The first starts at `offset`, and each later one `stride`
// bytes after the one before.
struct Run {
  std::int64_t offset = 0;
  std::int64_t length = 0;
  std::int64_t count = 1;
  std::int64_t stride = 0;

  std::int64_t bytes() const { return length * count; }
  // An indexed type of words consists of these, since any two words make a run.
  bool is_two_words() const { return length == 8 && count == 2; }
  // Field by field, because a wide load of what was just stored in parts would stall.
  void assign(const Run& other) {
    offset = other.offset, length = other.length, count = other.count, stride = other.stride;
  }
  // All its bytes lie from lowest() up to limit().
  std::int64_t lowest() const { return offset + (stride < 0 ? (count - 1) * stride : 0); }
  std::int64_t limit() const { return offset + (stride > 0 ? (count - 1) * stride : 0) + length; }
  Stretch stretch() const { return {lowest(), limit()}; }
};
static_assert(sizeof(Run) == 32);

}  // namespace tidelock
