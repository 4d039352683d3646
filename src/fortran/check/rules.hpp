// Finds the calls that use the wrong memory, where the library could not tell at run time.
#pragma once

#include "fortran/check/variable.hpp"

namespace tidelock::fortran::check {

struct Finding {
  const Dump* dump = nullptr;
  const Call* call = nullptr;
  Certainty certainty = Certainty::kNo;
  std::string fault;
  Text remedy;
  // For a fault of gfortran's: the last version that is known to have it, and whether the next
  // lacks it.
  int last_version = 0;
  bool is_mended = false;
  bool needs_wider_reals =
      false;  // it is only likely, unless an option such as -fdefault-real-8 is given
  bool needs_wider_integers = false;    // it counts only under -fdefault-integer-8
  bool needs_default_integers = false;  // and this only without it
};

// A call of the program's own procedure is followed if that is in one of the dumps.
std::vector<Finding> find_faults(const std::deque<Dump>& dumps);

}  // namespace tidelock::fortran::check
