// The places at which a script can strike.
#pragma once

#include <array>

#include "common/scripts.hpp"

namespace ensemble::faults {

// About to join one of the collective steps of start-up.
inline constexpr Place kStart = "start";
// Between two time steps.
inline constexpr Place kStep = "step";
// Holding a neighbour's lock, with strips written but not acknowledged.
inline constexpr Place kHaloLock = "halo-lock";
// Holding a queue's lock, with a ticket taken but not acknowledged.
inline constexpr Place kQueueLock = "queue-lock";
// With a member drawn that nobody else has heard of.
inline constexpr Place kDrawn = "drawn";
// Part of the way through telling the group its next member.
inline constexpr Place kAssign = "assign";
// Holding a queue's lock, with a member marked done and its result not written.
inline constexpr Place kHandIn = "hand-in";
// Part of the way through telling the group of a loss.
inline constexpr Place kRegroup = "regroup";
// Part of the way through the repair after a reclaim.
inline constexpr Place kRepair = "repair";
// About to join a checkpoint.
inline constexpr Place kSave = "save";
// About to join the final gathering.
inline constexpr Place kGather = "gather";
// About to print the report.
inline constexpr Place kReport = "report";

inline constexpr std::array kPlaces = {kStart,  kStep,    kHaloLock, kQueueLock, kDrawn,  kAssign,
                                       kHandIn, kRegroup, kRepair,   kSave,      kGather, kReport};
inline constexpr std::array<std::string_view, 4> kActions = {"kill", "pause", "crash", "silence"};

}  // namespace ensemble::faults
