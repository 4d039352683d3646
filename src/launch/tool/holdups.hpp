// Finds whom the ranks of a job wait for, from where their time has gone. No I/O.
#pragma once

#include <map>

#include "launch/watch/time_spent.hpp"

namespace tidelock::launch {

// Each has a `cause` of rank, machine, window or saves; the `rank` and `host` that it names, if
// any; the `groups` that it holds up; the `share` of their time that it costs them; and all that
// as `text`. The worst comes first. `slow` has the reason of each machine that is known to be slow.
Json find_holdups(const std::vector<Crew>& crews, const std::map<std::string, std::string>& slow);

// The hosts at whose links packets queue, as at no other's, each with a reason.
std::map<std::string, std::string> find_full_links(const std::map<std::string, LinkUse>& links);

// The sums of each team or member, in the order of their numbers. Empty in any other job.
std::vector<Crew> sum_by_group(const std::vector<Crew>& crews);
// "team 2" comes before "team 10".
bool comes_before(const std::string& name, const std::string& other);

}  // namespace tidelock::launch
