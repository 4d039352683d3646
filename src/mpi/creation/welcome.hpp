// What passes between new ranks, which are in MPI_Init, and the callers that had them started.
//
// The caller that asked the engines sends each new rank a welcome, and votes for the new world once
// all have answered. It admits them once every caller has the result. If it dies first, the new
// ranks ask the other callers in turn, and end if none is left.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "mpi/core/group.hpp"
#include "mpi/port/worlds.hpp"

namespace tidelock::mpi {

// The communicator that the callers and the new ranks will share.
struct Welcome {
  ContextId context = 0;
  // For a respawn these are all its members. For a spawn they are the parents.
  GroupPtr members;
  std::string name;
};

namespace welcome {

// For the caller that asked. Returns a new rank that was lost before it answered, if one was.
std::optional<Rank> send_and_await(std::uint64_t token, const Welcome& welcome,
                                   port::RankRange new_ranks);
void admit(port::RankRange new_ranks);

// For each caller, while its vote is undecided. Questions about the token's world wait for its end.
class Undecided {
 public:
  explicit Undecided(std::uint64_t token);
  ~Undecided();
  Undecided(const Undecided&) = delete;
  Undecided& operator=(const Undecided&) = delete;

 private:
  std::uint64_t token_;
};
void note_accepted(WorldId world);

// For MPI_Init. In a new rank it returns only once the callers have agreed.
std::optional<Welcome> await_admission();

}  // namespace welcome
}  // namespace tidelock::mpi
