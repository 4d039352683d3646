// What a rank keeps about each of the others that it deals with.
#pragma once

#include <memory>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::mpi::port {

// An entry appears at its first use, and never moves.
template <class T>
class ByRank {
 public:
  T& operator[](Rank rank) { return get(rank); }

  // The arguments are for its constructor.
  template <class... Arguments>
  T& get(Rank rank, Arguments... arguments) {
    if (rank < entries_.size() && entries_[rank]) [[likely]] {
      return *entries_[rank];
    }
    return add(rank, arguments...);
  }

 private:
  template <class... Arguments>
  [[gnu::noinline]] T& add(Rank rank, Arguments... arguments) {
    if (rank >= entries_.size()) entries_.resize(std::size_t{rank} + 1);
    return *(entries_[rank] = std::make_unique<T>(arguments...));
  }

  std::vector<std::unique_ptr<T>> entries_;
};

}  // namespace tidelock::mpi::port
