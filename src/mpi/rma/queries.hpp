// Questions to a target, which need no epoch.
#pragma once

#include "mpi/rma/access.hpp"

namespace tidelock::mpi::rma {

// Starts receiving the port's input for windows.
void listen();

// These wait for the answer, and throw if the target cannot give one.
wire::Geometry ask_geometry(Access& access, wire::Mode mode);
std::vector<CountedReport> ask_reports(Access& access);

// Gives `access` a shortcut, if its target is on this machine and has one.
void seek_shortcut(Access& access, bool direct);

}  // namespace tidelock::mpi::rma
