// The stretches of a machine's shared heap that its ranks have given back. It lies just before the
// heaps. Each change is one atomic step, so a rank that dies loses at most what it had in hand.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

namespace tidelock::wire {

class FreedRoom {
 public:
  // In pages.
  struct Stretch {
    std::uint64_t start = 0;
    std::uint64_t length = 0;
  };

  // The start of the shortest stretch that is long enough.
  std::optional<std::uint64_t> take(std::uint64_t length) {
    while (true) {
      Entry* best = nullptr;
      Stretch found;
      for (Entry& entry : entries_) {
        const Stretch its = unpack(entry);
        if (its.length == 0 || its.length < length) continue;
        if (best != nullptr && its.length >= found.length) continue;
        best = &entry;
        found = its;
      }
      if (best == nullptr) return std::nullopt;
      if (replace(*best, found, {found.start + length, found.length - length})) return found.start;
    }
  }

  // It is lost if it is too long, or if the list is full and it has no neighbour there.
  void give_back(Stretch stretch) {
    if (stretch.length > kLongest) return;
    for (Entry& entry : entries_) {
      const Stretch its = unpack(entry);
      const Stretch both{std::min(its.start, stretch.start), its.length + stretch.length};
      const bool adjoins =
          its.start + its.length == stretch.start || stretch.start + stretch.length == its.start;
      if (its.length != 0 && adjoins && both.length <= kLongest && replace(entry, its, {}))
        stretch = both;
    }
    for (Entry& entry : entries_) {
      if (entry == 0 && replace(entry, {}, stretch)) return;
    }
  }

 private:
  using Entry = std::atomic<std::uint64_t>;
  static constexpr int kLengthBits = 28;
  static constexpr std::uint64_t kLongest = (1 << kLengthBits) - 1;

  static Stretch unpack(std::uint64_t word) { return {word >> kLengthBits, word & kLongest}; }
  static std::uint64_t pack(Stretch each) {
    return each.length == 0 ? 0 : each.start << kLengthBits | each.length;
  }
  static bool replace(Entry& entry, Stretch was, Stretch next) {
    std::uint64_t expected = pack(was);
    return entry.compare_exchange_strong(expected, pack(next));
  }

  std::array<Entry, 8192> entries_;
};

}  // namespace tidelock::wire
