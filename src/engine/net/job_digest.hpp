// What machines compare in the roll call, to know that they were given the same job.
#pragma once

#include "engine/net/roll_call.hpp"

namespace tidelock::engine {

Key digest_of(const Job& job, const Launch& launch);
// In words for the user. Null if none differs.
const char* differing_aspect(const Key& one, const Key& other);
void fill_unknown_aspects(Key& own, const Key& other);

}  // namespace tidelock::engine
