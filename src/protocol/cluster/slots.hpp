// Which slots are in use, as far as this machine knows. It knows of every rank that was given one
// up to its view, but may not yet know that the rank has ended. So a slot that seems free is free.
#pragma once

#include <vector>

#include "base/directory.hpp"

namespace tidelock::protocol::cluster {

class Slots {
 public:
  explicit Slots(const Directory& directory) : directory_(directory) {
    add_machines();
    for (Rank rank = 0; rank < directory.ranks(); ++rank) give_to(rank);
  }

  // Takes in the directory's new ones.
  void add_machines() {
    for (auto id = static_cast<MachineId>(starts_.size()); id < directory_.machines(); ++id) {
      starts_.push_back(static_cast<std::uint32_t>(users_.size()));
      users_.resize(users_.size() + directory_.machine(id).slots, kNobody);
    }
  }

  bool is_free(Place place) const {
    return directory_.has_joined(place.machine) && users_[index_of(place)] == kNobody;
  }
  void give_to(Rank rank) { users_[index_of(directory_.place_of(rank))] = rank; }
  // The slot may have passed on already, on the word of a machine that heard sooner.
  void take_from(Rank rank) {
    Rank& user = users_[index_of(directory_.place_of(rank))];
    if (user == rank) user = kNobody;
  }

 private:
  static constexpr Rank kNobody = kMostRanks;

  std::size_t index_of(Place place) const { return starts_[place.machine] + number_of(place.slot); }

  const Directory& directory_;
  std::vector<std::uint32_t> starts_;  // of each machine in users_
  std::vector<Rank> users_;
};

}  // namespace tidelock::protocol::cluster
