// Finds integers of the wrong kind in calls that have no interface to refuse them.
#pragma once

#include "fortran/check/rules.hpp"

namespace tidelock::fortran::check {

// Its certainty is kNo if nothing is wrong.
Finding check_integer(const Call& call, std::size_t place);

}  // namespace tidelock::fortran::check
