// The pages of a machine's shared heap that ranks had freed before they finalized. Each change is
// one atomic step, so a rank that stops holds nobody up, and one that dies loses only what it has
// in hand.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

namespace tidelock::wire {

class LeftRoom {
 public:
  // Returns the first page, from the shortest stretch that is long enough.
  std::optional<std::uint64_t> take(std::uint64_t pages) {
    while (const auto found = shortest([&](Stretch each) { return each.pages >= pages; })) {
      const auto [first, length] = found->stretch;
      if (found->change_to({first + pages, length - pages})) return first;
    }
    return std::nullopt;
  }

  // The longer neighbour grows in its place, so that it is never out of sight. Pages that find no
  // entry are lost.
  void leave(std::uint64_t first, std::uint64_t pages) {
    Stretch left{first, std::min(pages, kLongest)};
    auto longer = shortest([&](Stretch each) { return each.end() == left.first; });
    auto shorter = shortest([&](Stretch each) { return each.first == left.end(); });
    if (!longer || (shorter && shorter->stretch.pages > longer->stretch.pages))
      std::swap(longer, shorter);
    if (shorter && shorter->change_to({})) left = left.joined_to(shorter->stretch);
    if (longer && longer->change_to(left.joined_to(longer->stretch))) return;
    for (Entry& entry : entries_) {
      if (Sighting{&entry, {}}.change_to(left)) return;
    }
  }

 private:
  using Entry = std::atomic<std::uint64_t>;
  static constexpr int kLengthBits = 28;
  static constexpr std::uint64_t kLongest = (1 << kLengthBits) - 1;

  struct Stretch {
    std::uint64_t first = 0;
    std::uint64_t pages = 0;

    std::uint64_t end() const { return first + pages; }
    std::uint64_t packed() const { return pages == 0 ? 0 : first << kLengthBits | pages; }
    Stretch joined_to(Stretch next) const {
      return {std::min(first, next.first), std::min(pages + next.pages, kLongest)};
    }
  };

  struct Sighting {
    Entry* entry;
    Stretch stretch;

    // Fails if the entry has changed since.
    bool change_to(Stretch next) const {
      std::uint64_t seen = stretch.packed();
      return entry->compare_exchange_strong(seen, next.packed());
    }
  };

  template <class Test>
  std::optional<Sighting> shortest(Test fits) {
    std::optional<Sighting> best;
    for (Entry& entry : entries_) {
      const std::uint64_t word = entry;
      const Stretch each{word >> kLengthBits, word & kLongest};
      if (word != 0 && fits(each) && (!best || each.pages < best->stretch.pages))
        best = {&entry, each};
    }
    return best;
  }

  std::array<Entry, 512> entries_;
};

}  // namespace tidelock::wire
