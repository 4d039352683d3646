// Disjoint byte ranges, each with a value. Neighbours with equal values are one range.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <vector>

namespace tidelock::protocol {

template <class Value>
class RangeMap {
 public:
  struct Piece {
    std::int64_t end;
    Value value;
  };
  using Pieces = std::map<std::int64_t, Piece>;  // by start

  const Pieces& pieces() const { return pieces_; }
  bool empty() const { return pieces_.empty(); }

  void assign(std::int64_t start, std::int64_t end, Value value) {
    auto next = pieces_.end();
    if (!empty() && start < std::prev(next)->second.end) {  // writes mostly ascend
      const auto first = split(start);
      next = pieces_.erase(first, split(end));
    }
    join(pieces_.emplace_hint(next, start, Piece{end, value}));
    if (next != pieces_.end()) join(next);
  }

  // Replaces each value within [start, end) by change(value). Gaps stay gaps.
  template <class Change>
  void update(std::int64_t start, std::int64_t end, Change change) {
    auto piece = split(start);
    const auto last = split(end);
    while (piece != last) {
      piece->second.value = change(piece->second.value);
      join(piece++);
    }
    if (last != pieces_.end()) join(last);
  }

  // Calls visit(start, end, value) for the parts of ranges that lie within [start, end).
  template <class Visit>
  void for_each_within(std::int64_t start, std::int64_t end, Visit visit) const {
    auto piece = pieces_.upper_bound(start);
    if (piece != pieces_.begin() && std::prev(piece)->second.end > start) --piece;
    for (; piece != pieces_.end() && piece->first < end; ++piece) {
      visit(std::max(piece->first, start), std::min(piece->second.end, end), piece->second.value);
    }
  }

  template <class Predicate>
  void erase_if(Predicate predicate) {
    std::erase_if(pieces_, [&](const auto& piece) { return predicate(piece.second.value); });
  }

 private:
  using Iterator = typename Pieces::iterator;

  // Returns the first range that starts at or after `point`, after cutting one that spans it.
  Iterator split(std::int64_t point) {
    const auto next = pieces_.lower_bound(point);
    if (next == pieces_.begin()) return next;
    Piece& before = std::prev(next)->second;
    if (before.end <= point) return next;
    const Piece rest = before;
    before.end = point;
    return pieces_.emplace_hint(next, point, rest);
  }

  // Merges `piece` into the range before it, if they touch and agree.
  void join(Iterator piece) {
    if (piece == pieces_.begin()) return;
    Piece& before = std::prev(piece)->second;
    if (before.end != piece->first || !(before.value == piece->second.value)) return;
    before.end = piece->second.end;
    pieces_.erase(piece);
  }

  Pieces pieces_;
};

}  // namespace tidelock::protocol
