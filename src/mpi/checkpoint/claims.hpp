// Keeps two running teams from saving one name, since either might then restore the other's arrays.
#pragma once

#include "mpi/checkpoint/checkpoint_call.hpp"

namespace tidelock::mpi::checkpoint {

// Set by the queues, which settle who may save a task's checkpoint.
inline bool (*is_name_of_task)(std::string_view name) = nullptr;

// They also say which task a rank has taken last, by the name of its checkpoint.
void note_task(std::string_view task);
// A name that is restored while a task is held belongs to it, however it is spelled.
void note_restore(const Name& name);
// Its own, and those others.
std::vector<Name> names_of_task(std::string_view task);
void forget_task(std::string_view task);

// This rank has restored or read that edition.
void note_seen(const Name& name, std::uint64_t edition);

// Collective, for ranks that have agreed on the name. Makes it their team's, or throws MPI_ERR_ARG
// at all of them.
void claim(Comm& comm, const Name& name, bool is_offer);

}  // namespace tidelock::mpi::checkpoint
