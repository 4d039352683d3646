// Finds reals that are passed with the datatype of another kind, as after -fdefault-real-8.
#pragma once

#include "fortran/check/routines.hpp"
#include "fortran/check/rules.hpp"

namespace tidelock::fortran::check {

// Its certainty is kNo if nothing is wrong.
Finding check_datatype(const Call& call, const Routine& routine, const BufferArgument& buffer);

}  // namespace tidelock::fortran::check
