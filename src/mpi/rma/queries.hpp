// Questions to a target, which need no epoch.
#pragma once

#include "mpi/rma/access.hpp"

namespace tidelock::mpi::rma {

// Starts receiving the port's input for windows.
void listen();

// These wait for the answer, and throw if the target cannot give one.
wire::Geometry ask_geometry(Access& access, wire::Mode mode, std::int64_t least_size = 0);
std::vector<CountedReport> ask_reports(Access& access);

// Has the target, which is this rank, look for plain stores into what reports have of one region.
void check_region(Access& own, const void* base);

// Gives `access` its target's gate, if that is on this machine and would be of use.
void seek_gate(Access& access, bool direct, void* own_base);

}  // namespace tidelock::mpi::rma
