// The outcome of a split: ordered lists of members, in a compact form that can be sent as it is.
#pragma once

#include "protocol/agreement/ballot.hpp"

namespace tidelock::protocol {

// One part for each `first` among the entries, in the order of `second` and then of `member`.
Ballot::Parts divide(std::vector<Ballot::Entry> entries);

// The parts that have a member in [first, end).
Ballot::Parts parts_touching(const Ballot::Parts& parts, Member first, Member end);

// Empty if `member` is in none.
std::vector<Member> part_with(const Ballot::Parts& parts, Member member);

}  // namespace tidelock::protocol
