// What this rank has heard of other ranks and machines, beyond what port.hpp offers.
#pragma once

#include <vector>

#include "wire/control.hpp"

namespace tidelock::mpi::port {

struct PeerState {
  wire::Reach reach = wire::Reach::kLive;
  std::uint32_t link_generation = 0;
};

// False until anything at all has gone wrong.
bool has_news();
// Of the rank's machine.
PeerState peer_state_of(Rank rank);

// A death can be known before failed() holds, which waits for the dead rank's last messages. Its
// windows do not wait, and are lost. Even before that, a report may tell of it.
bool lost(Rank rank);
bool dead(Rank rank);
std::vector<Rank> dying_ranks();  // dead, and not yet failed
void note_dead(Rank rank);
// Up to date only while this rank follows RankNews::kFinalized.
bool has_finalized(Rank rank);

// Takes in a record of news from the engine.
void hear(const wire::Record& record);
// Calls the listeners if anything has been heard since the last time. Returns whether it had.
bool spread_news();
// For news that this rank has made: now, or at the end of the batch that is being handled.
void spread_own_news();

}  // namespace tidelock::mpi::port
