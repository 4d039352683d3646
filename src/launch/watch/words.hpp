// The words that messages and records use for a job's states and things.
#pragma once

#include "launch/plan/plan.hpp"
#include "launch/system/process_state.hpp"
#include "protocol/observation.hpp"
#include "wire/wait_notice.hpp"

namespace tidelock::launch {

std::string name_of(protocol::MachineState state);
std::string name_of(protocol::Cause cause);
std::string name_of(Halt halt);
std::string name_of(wire::Activity activity);
// From a Halt's name: "stopped by a debugger".
std::string describe_halt(const std::string& name);
std::string name_of_window(ContextId window);

// "rank 3" or "6 ranks (0-3, 8, 10)". Past `most_runs` runs, the rest are only counted.
std::string list_ranks(std::vector<Rank> ranks, std::size_t most_runs = 12);
// The same for other things with numbers.
std::string list_numbers(std::string_view noun, std::vector<Rank> numbers,
                         std::size_t most_runs = 12);
// From what happened to each of `count` ranks: "was killed" or "were killed".
std::string said_of_ranks(std::size_t count, const std::string& cause);
// "a, b, c and 5 more".
std::string list_names(const Strings& names);
std::string time_limit_reason(double seconds);
// "1 lock" or "2 locks".
std::string counted(std::size_t count, std::string_view noun);

}  // namespace tidelock::launch
