// What the declarations say about an argument that names a variable, or a part of one.
#pragma once

#include "fortran/check/dump.hpp"

namespace tidelock::fortran::check {

// kLikely means: unless a bound that is known only at run time has a special value.
enum class Certainty : std::uint8_t { kNo, kLikely, kProven };

struct Variable {
  // Null for an expression.
  static std::optional<Variable> of(Text argument, const Scope& scope);

  // Whether a procedure that takes only an address is given a copy.
  Certainty copied() const { return is_component || is_picked ? Certainty::kProven : strided; }

  const Symbol* root = nullptr;
  Text type;  // of its elements; empty if unknown
  bool is_array = false;
  bool is_component = false;  // a part of each element of an array, as in cells%u
  bool is_picked = false;     // by a vector subscript
  Certainty strided = Certainty::kNo;
  bool starts_late = false;  // a section that may leave out its array's first element
  std::optional<std::int64_t> elements = 1;
};

// Whether an argument is a value that the compiler keeps only for the call. It is only likely for
// what may be a scalar, whose place on the stack often lasts.
Certainty is_temporary(Text argument, const Scope& scope);

}  // namespace tidelock::fortran::check
