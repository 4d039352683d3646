// Leaves the results of agreements with this rank's engine, and asks other ranks' engines for them.
#pragma once

#include "wire/kept_result.hpp"

namespace tidelock::mpi::port {

// These two do not wake the engine.
void note_series(wire::SeriesName name, bool is_open);
void leave_result(wire::SeriesName name, std::uint64_t round, Bytes result);
// The answer comes through Listener::on_kept_result().
void ask_for_result(Rank member, wire::SeriesName name, std::uint64_t round);

}  // namespace tidelock::mpi::port
