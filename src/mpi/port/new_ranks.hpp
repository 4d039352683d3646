// What a rank asks of the engines about other ranks: to start them, and to kill them.
#pragma once

#include <optional>
#include <vector>

#include "wire/arena.hpp"
#include "wire/new_ranks.hpp"

namespace tidelock::mpi::port {

struct WorldRequest {
  std::vector<Rank> like;  // ranks whose programs start again
  std::vector<wire::Command> commands;
  std::vector<Rank> group;  // living ranks whose machines are best avoided

  std::size_t size() const;
};

// Waits until the world has its slots, and returns its first rank. Its programs may yet fail to
// start. Returns nothing if there is no room, or if this machine is no longer in a majority.
// Throws std::length_error if the request does not fit a record.
std::optional<Rank> start_world(std::uint64_t token, const WorldRequest& request);
void on_world_answer(const wire::WorldAnswer& answer);
void call_off_world(std::uint64_t token);

void evict(Rank rank);

wire::Birth birth();

// Between these two, the engine does not hear of note_failure_noticed().
void hold_back_noticed();
void pass_on_noticed();

}  // namespace tidelock::mpi::port
