// Which bytes of a chunk the ranks' pieces cover. They may overlap, so their sum does not tell.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "data/run.hpp"

namespace tidelock::mpi::file {

class Coverage {
 public:
  void reset(std::int64_t bytes) { words_.assign(bytes / 64 + 1, 0); }

  void add(const Run& run, std::int64_t shift) {
    for (std::int64_t i = 0; i < run.count; ++i) {
      const std::uint64_t first = run.offset + shift + i * run.stride;
      const std::uint64_t last = first + run.length - 1;
      const std::uint64_t from_first = kAll << first % 64;
      const std::uint64_t up_to_last = kAll >> (63 - last % 64);
      if (first / 64 == last / 64) {
        words_[first / 64] |= from_first & up_to_last;
        continue;
      }
      words_[first / 64] |= from_first;
      std::fill(&words_[first / 64 + 1], &words_[last / 64], kAll);
      words_[last / 64] |= up_to_last;
    }
  }

  // Calls visit(offset, length) for each covered stretch.
  template <class Visit>
  void for_each(Visit visit) const {
    for (std::size_t first = find(0, 0); first < 64 * words_.size();) {
      const std::size_t end = find(first, kAll);
      visit(first, end - first);
      first = find(end, 0);
    }
  }

 private:
  static constexpr std::uint64_t kAll = ~std::uint64_t{0};

  // The first bit from `start` on that differs from those of `usual`.
  std::size_t find(std::size_t start, std::uint64_t usual) const {
    std::uint64_t mask = kAll << start % 64;
    for (std::size_t i = start / 64; i < words_.size(); ++i, mask = kAll) {
      if (const std::uint64_t odd = (words_[i] ^ usual) & mask)
        return 64 * i + std::countr_zero(odd);
    }
    return 64 * words_.size();
  }

  std::vector<std::uint64_t> words_;
};

}  // namespace tidelock::mpi::file
