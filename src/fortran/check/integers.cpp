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

// Anything but a plain scalar may be mere room for a wider value.
Finding check_wide_place(Text argument, const Scope& scope) {
  Finding finding{.fault = "is a short integer, but MPI takes one of kind 8",
                  .remedy =
                      "give it the kind that the routine names, such as MPI_COUNT_KIND or "
                      "MPI_ADDRESS_KIND"};
  if (const std::optional<Variable> variable = Variable::of(argument, scope)) {
    const Text type = variable->type;
    if (type != "INTEGER 4" && type != "INTEGER 2" && type != "INTEGER 1") return {};
    const Symbol& root = *variable->root;
    const bool may_be_room = root.has("DUMMY") || root.is_in_equivalence || !root.shape.empty() ||
                             root.type != type || root.has("POINTER") || root.has("CRAY-POINTEE");
    finding.certainty = may_be_room ? Certainty::kLikely : Certainty::kProven;
  } else if (!argument.starts_with('(')) {
    finding.needs_default_integers = true;
    if (integer_in(argument) && !contains(argument, "_")) finding.certainty = Certainty::kProven;
  } else {
    // The operands of arithmetic have been converted to its own kind.
    const std::vector<Text> terms = terms_in(take_group(argument));
    const bool is_arithmetic = terms.size() == 3 && contains("+-*/", terms[0]);
    return is_arithmetic ? check_wide_place(terms[1], scope) : Finding{};
  }
  return finding;
}

}  // namespace

Finding check_integer(const Call& call, std::size_t place) {
  const Symbol* symbol = call.scope->find(call.name);
  const IntegerPlaces places = integer_places(call.name);
  if (symbol == nullptr || !symbol->dummies.empty() || symbol->has("DUMMY") ||
      place >= places.wide.size()) {
    return {};
  }
  if (places.wide[place]) return check_wide_place(call.arguments[place], *call.scope);
  if (!places.narrow[place] || !is_wide(call.arguments[place], *call.scope)) return {};
  return {.certainty = Certainty::kProven,
          .fault = "has kind 8, but MPI takes kind 4, whatever the compiler's options",
          .remedy = "declare it integer(4), or logical(4)",
          .needs_wider_integers = true};
}

}  // namespace tidelock::fortran::check
