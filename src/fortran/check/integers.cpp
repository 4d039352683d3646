#include "fortran/check/integers.hpp"

#include <algorithm>

#include "fortran/check/routines.hpp"

namespace tidelock::fortran::check {
namespace {

// A constant of the default kind is printed with no suffix.
bool is_wide(Text argument, const Scope& scope) {
  if (const std::optional<Variable> variable = Variable::of(argument, scope)) {
    return variable->type == "INTEGER 8" || variable->type == "LOGICAL 8";
  }
  if (!argument.starts_with('(')) {
    return integer_in(argument) && !contains(argument, "_");
  }
  return std::ranges::any_of(terms_in(take_group(argument)),
                             [&](Text operand) { return is_wide(operand, scope); });
}

}  // namespace

Finding check_integer(const Call& call, std::size_t place) {
  const Symbol* symbol = call.scope->find(call.name);
  if (symbol == nullptr || !symbol->dummies.empty() || symbol->has("DUMMY") ||
      !needs_narrow_integer(call.name, place) || !is_wide(call.arguments[place], *call.scope)) {
    return {};
  }
  return {.certainty = Certainty::kProven,
          .fault = "has kind 8, but MPI takes kind 4, whatever the compiler's options",
          .remedy = "declare it integer(4), or logical(4)",
          .needs_wider_integers = true};
}

}  // namespace tidelock::fortran::check
