// What this rank has heard of states that come and go: pauses, silences, and waits as a spare.
#pragma once

#include "wire/control.hpp"

namespace tidelock::mpi::port {

// The highest version of a wire::RankNews that has been heard or noted.
std::uint32_t version_of(std::uint64_t topic, Rank rank);
void note_version(const wire::RankNews& news);
// Notes this rank's own, and tells the whole job.
void announce_version(std::uint64_t topic, std::uint32_t version);
// Counts the notes that have changed something.
std::uint64_t versions_noted();

bool paused(Rank rank);
// The rank's machine does not answer, whether or not calls to it fail yet.
bool silent(Rank rank);
// Whether this machine has been frozen since then, or another that still lives has been silent, as
// all are to one that is cut off.
bool may_have_been_silent_since(Time when);
void note_silence(const wire::Silence& silence);
void forget_machine(MachineId machine);  // it has failed

}  // namespace tidelock::mpi::port
