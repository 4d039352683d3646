// What this rank has heard of states that come and go: pauses, silences, and waits as a spare.
#pragma once

#include <map>

#include "wire/control.hpp"

namespace tidelock::mpi::port {

// The highest version that has been heard of a wire::RankNews that need not be followed.
std::uint32_t version_of(std::uint64_t topic, Rank rank);
void note_version(const wire::RankNews& news);
// Tells the job of this rank's own.
void announce_version(std::uint64_t topic, std::uint32_t version);
// Counts the notes that have changed something.
std::uint64_t versions_noted();

// Any other topic is heard only between these two, which nest.
void follow(std::uint64_t topic);
void stop_following(std::uint64_t topic);
// Of a topic that is followed. Null until the engine has told all that it knows.
const std::map<Rank, std::uint32_t>* versions_on(std::uint64_t topic);
void note_caught_up(std::uint64_t topic);

bool paused(Rank rank);
// The rank's machine does not answer, whether or not calls to it fail yet.
bool silent(Rank rank);
bool any_silent();  // of the job's machines
// Whether this machine has been frozen since then, or another that still lives has been silent, as
// all are to one that is cut off.
bool may_have_been_silent_since(Time when);
void note_silence(const wire::Silence& silence);
void forget_failed_ranks();
void forget_machine(MachineId machine);  // it has failed

}  // namespace tidelock::mpi::port
