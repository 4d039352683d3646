// A Table whose old entries can be erased, in any order. Memory is used only for the pages that
// hold other entries. No address ever becomes invalid, so readers need no lock even then.
//
// All zeros must be a value of the entries, and stand for one that was erased.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <new>
#include <type_traits>

#include "base/table.hpp"

namespace tidelock {

// The ids from `first` to `end` are being erased. They lie in a gap of erased ones.
struct Erasure {
  std::uint32_t first = 0;
  std::uint32_t end = 0;
  std::uint32_t gap_first = 0;
  std::uint32_t gap_end = 0;
};

// Gives back the whole pages between the addresses, which then read as zeros.
inline void release_pages(std::uintptr_t first, std::uintptr_t end) {
  const auto page = static_cast<std::uintptr_t>(getpagesize());
  first = (first + page - 1) / page * page;
  end = end / page * page;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  if (first < end) madvise(reinterpret_cast<void*>(first), end - first, MADV_DONTNEED);
}

template <class T>
struct UntouchedChunk {
  static_assert(std::is_trivially_destructible_v<T>);
  struct Free {
    void operator()(T* chunk) const { std::free(chunk); }
  };
  using Pointer = std::unique_ptr<T[], Free>;

  static Pointer make(std::size_t size) {
    Pointer chunk(static_cast<T*>(std::calloc(std::max<std::size_t>(size, 1), sizeof(T))));
    if (!chunk) throw std::bad_alloc();
    const auto start = reinterpret_cast<std::uintptr_t>(chunk.get());
    release_pages(start, start + size * sizeof(T));
    return chunk;
  }
};

template <class T>
class SparseTable : public Table<T, UntouchedChunk<T>> {
 public:
  using Table<T, UntouchedChunk<T>>::Table;

  // The new entries count as erased.
  void skip_to(std::size_t new_size) { this->extend_to(new_size); }

  // `clear` marks one entry as erased. It may become all zeros at any time after that.
  template <class Clear>
  void erase(const Erasure& erased, Clear clear) {
    constexpr std::size_t kNear = 65536 / sizeof(T) + 1;  // a page, on every system
    const std::size_t size = this->size();
    for (std::size_t index = erased.first; index < std::min<std::size_t>(erased.end, size); ++index)
      clear((*this)[index]);
    const auto end = std::min<std::size_t>({erased.gap_end, erased.end + kNear, size});
    std::size_t first =
        erased.first - std::min<std::size_t>(erased.first - erased.gap_first, kNear);
    while (first < end) {
      const std::size_t count = std::min(end - first, this->left_in_chunk(first));
      const auto start = reinterpret_cast<std::uintptr_t>(&(*this)[first]);
      release_pages(start, start + count * sizeof(T));
      first += count;
    }
  }
  void erase(const Erasure& erased) {
    erase(erased, [](T& entry) { entry = decltype(+entry){}; });
  }
};

}  // namespace tidelock
