// What a rank keeps about each of the others that it deals with.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::mpi::port {

// An entry appears at its first use, and never moves. A rank far from any entry costs one bit.
template <class T>
class ByRank {
 public:
  T& operator[](Rank rank) { return get(rank); }

  // The arguments are for its constructor.
  template <class... Arguments>
  T& get(Rank rank, Arguments... arguments) {
    if (T* entry = find(rank)) [[likely]] {
      return *entry;
    }
    return add(rank, arguments...);
  }

  T* find(Rank rank) const {
    if (rank / kPerPage >= pages_.size() || !pages_[rank / kPerPage]) return nullptr;
    return (*pages_[rank / kPerPage])[rank % kPerPage].get();
  }

  void erase(Rank rank) {
    if (find(rank) == nullptr) return;
    std::unique_ptr<Page>& page = pages_[rank / kPerPage];
    (*page)[rank % kPerPage].reset();
    if (std::ranges::all_of(*page, [](const auto& entry) { return !entry; })) page.reset();
  }

 private:
  static constexpr Rank kPerPage = 64;
  using Page = std::array<std::unique_ptr<T>, kPerPage>;

  template <class... Arguments>
  [[gnu::noinline]] T& add(Rank rank, Arguments... arguments) {
    if (rank / kPerPage >= pages_.size()) pages_.resize(rank / kPerPage + 1);
    std::unique_ptr<Page>& page = pages_[rank / kPerPage];
    if (!page) page = std::make_unique<Page>();
    return *((*page)[rank % kPerPage] = std::make_unique<T>(arguments...));
  }

  std::vector<std::unique_ptr<Page>> pages_;
};

}  // namespace tidelock::mpi::port
