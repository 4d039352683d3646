// What a rank keeps about each of the others that it deals with.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <utility>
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
    if (page_of(rank) >= pages_.size() || !pages_[page_of(rank)]) return nullptr;
    return (*pages_[page_of(rank)])[rank % kPerPage].get();
  }

  void erase(Rank rank) {
    if (find(rank) == nullptr) return;
    std::unique_ptr<Page>& page = pages_[page_of(rank)];
    (*page)[rank % kPerPage].reset();
    if (std::ranges::all_of(*page, [](const auto& entry) { return !entry; })) page.reset();
  }

 private:
  static constexpr Rank kPerPage = 64;
  using Page = std::array<std::unique_ptr<T>, kPerPage>;

  Rank page_of(Rank rank) const { return rank / kPerPage - first_page_; }

  template <class... Arguments>
  [[gnu::noinline]] T& add(Rank rank, Arguments... arguments) {
    if (pages_.empty()) first_page_ = rank / kPerPage;
    if (rank / kPerPage < first_page_) {
      const Rank more = std::exchange(first_page_, rank / kPerPage) - rank / kPerPage;
      pages_.resize(pages_.size() + more);
      std::rotate(pages_.begin(), pages_.end() - more, pages_.end());
    }
    if (page_of(rank) >= pages_.size()) pages_.resize(page_of(rank) + 1);
    std::unique_ptr<Page>& page = pages_[page_of(rank)];
    if (!page) page = std::make_unique<Page>();
    return *((*page)[rank % kPerPage] = std::make_unique<T>(arguments...));
  }

  Rank first_page_ = 0;  // a late attempt has no use for those of the ranks before it
  std::vector<std::unique_ptr<Page>> pages_;
};

}  // namespace tidelock::mpi::port
