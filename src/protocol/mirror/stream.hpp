// Records that are kept until their receiver is known to have them, so that they can be sent again
// after a takeover. A Position counts the bytes of all that came before.
#pragma once

#include "base/archive.hpp"
#include "protocol/mirror/notes.hpp"

namespace tidelock::protocol::mirror {

class Stream {
 public:
  Position begin() const { return begin_; }
  Position end() const { return first_ + bytes_.size(); }

  // Space for the record's body.
  std::byte* append(const wire::Header& header) {
    return wire::start_record(bytes_.extend(wire::record_bytes(header.body_bytes)), header);
  }

  void append(Bytes records) { std::ranges::copy(records, bytes_.extend(records.size())); }

  // As many whole records as one note holds. `from` is moved past them.
  Bytes take_note(Position& from, Position to) const {
    const Bytes all = bytes_.view().subspan(from - first_, to - from);
    Bytes beyond = all.size() <= kLongestTail ? Bytes() : all;
    for (Bytes rest = beyond;
         wire::take_record(rest) && all.size() - rest.size() <= kLongestTail;) {
      beyond = rest;
    }
    from = to - beyond.size();
    return all.first(all.size() - beyond.size());
  }

  void drop_before(Position position) {
    constexpr std::size_t kKeptCapacity = 64 * 1024;
    begin_ = std::clamp(position, begin_, end());
    const std::size_t left = end() - begin_;
    if (begin_ - first_ <= left) return;
    std::copy_n(bytes_.data() + (begin_ - first_), left, bytes_.data());
    bytes_.resize(left);
    if (left == 0 && bytes_.capacity() > kKeptCapacity) bytes_ = {};
    first_ = begin_;
  }

  void archive(Archive& io) {
    io(first_, begin_);
    io.array(bytes_);
  }

 private:
  Buffer bytes_;
  Position first_ = 0;  // of those
  Position begin_ = 0;
};

}  // namespace tidelock::protocol::mirror
