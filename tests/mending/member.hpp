// Computes one member on the ranks of a crew.
#pragma once

#include <cstddef>
#include <vector>

#include "outcome.hpp"
#include "recovery/team.hpp"
#include "report/logbook.hpp"

namespace ensemble {

// The most doubles that each letter of a step can hold, however few ranks are left.
std::vector<std::size_t> letter_capacities(const Coast& coast);

// Runs this rank's tile of the crew's member. Only the captain gets the whole result.
Outcome compute_member(const Options& options, double start_date, const Coast& coast, Crew& crew,
                       Team& team, Logbook& logbook);

}  // namespace ensemble
