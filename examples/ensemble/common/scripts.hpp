// Scripted faults, for the demo and the tests. A real model has none of this.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace ensemble::faults {

using Place = std::string_view;
using Words = std::span<const std::string_view>;

// What is wrong with a --fault argument; empty if nothing. The actions can be kill and pause, and
// without teams also crash and silence, which strike the rank's machine.
std::string complaint(const std::string& script, int ranks, Words actions, Words places);
void arm(const std::vector<std::string>& scripts, int rank, int attempt);

// Strikes if a script names this rank and place, and its time has come.
void at(Place place);

// How often this process has been resumed after a stop, scripted or not.
int awakenings();

}  // namespace ensemble::faults
