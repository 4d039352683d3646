// The places at which a script can strike.
#pragma once

#include <array>

#include "common/scripts.hpp"

namespace ensemble::faults {

inline constexpr Place kStart = "start";  // before the first collective call
inline constexpr Place kDrawn = "drawn";  // with a member taken, and not yet restored
inline constexpr Place kStep = "step";    // between two time steps
// Holding a neighbour's lock, with strips written but not acknowledged.
inline constexpr Place kHaloLock = "halo-lock";
inline constexpr Place kRepair = "repair";   // part of the way through the repair of a window
inline constexpr Place kHandIn = "hand-in";  // with a member computed, and not yet done
inline constexpr Place kReport = "report";   // about to print the report

inline constexpr std::array kPlaces = {kStart, kDrawn, kStep, kHaloLock, kRepair, kHandIn, kReport};
inline constexpr std::array<std::string_view, 2> kActions = {"kill", "pause"};

}  // namespace ensemble::faults
