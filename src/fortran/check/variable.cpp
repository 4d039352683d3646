#include "fortran/check/variable.hpp"

#include <algorithm>
#include <cctype>
#include <cstdlib>
#include <utility>

namespace tidelock::fortran::check {
namespace {

using enum Certainty;
using Integer = std::optional<std::int64_t>;

// Each variable is printed after the name of its scope and a colon.
bool is_scope_name(Text text) {
  return !text.empty() && std::isalpha(text[0]) != 0 && text.find_first_of("([ ") == Text::npos;
}

// The last index of a range is printed as __convert_i4_i8[[((p:i))]].
Text unconverted(Text index) {
  if (!index.starts_with("__convert_")) return index;
  take_until(index, "[");
  for (int brackets = 0; brackets < 4; ++brackets) index = take_group(index);
  return index;
}

Integer length_of(Integer first, Integer last, Integer step) {
  if (!first || !last || !step || *step == 0) return std::nullopt;
  return std::max<std::int64_t>((*last - *first + *step) / *step, 0);
}

Certainty is_several(Integer length) { return !length ? kLikely : *length > 1 ? kProven : kNo; }

// An expression plus a constant, as in (+ p:i 1). A constant alone has no base.
struct Index {
  explicit Index(Text text) : base(unconverted(text)) {
    if (const Integer value = integer_in(base)) {
      base = {};
      offset = *value;
    } else if (Text rest = base; rest.starts_with("(+ ") || rest.starts_with("(- ")) {
      std::vector<Text> words = split(take_group(rest), ' ');
      if (words.size() < 3) return;
      const bool adds = words[0] == "+";
      if (const Integer last = integer_in(words.back())) {
        *this = Index({words[1].begin(), words[words.size() - 2].end()});
        offset += adds ? *last : -*last;
      } else if (const Integer first = integer_in(words[1]); first && adds) {
        *this = Index({words[2].begin(), words.back().end()});
        offset += *first;
      }
    }
  }

  bool operator==(const Index&) const = default;
  Integer value() const { return base.empty() ? Integer(offset) : std::nullopt; }

  Text base;
  std::int64_t offset = 0;
};

constexpr Text kUndeclared = "()";

struct Bounds {
  Index lower{kUndeclared};
  Index upper{kUndeclared};
};

// A range from the declared start up to some other variable is taken for the whole dimension.
bool seems_whole(Index first, Index last, Bounds bounds) {
  if (first != bounds.lower) return false;
  return last == bounds.upper ||
         (first.base != kUndeclared && last.base != bounds.upper.base && last.base != first.base);
}

std::vector<Bounds> bounds_in(Text shape) {
  const std::vector<Text> words = split(shape, ' ');
  const std::size_t rank = std::max<std::int64_t>(integer_in(words[0]).value_or(0), 0);
  std::vector<Bounds> bounds(rank);
  if (words.size() != 3 + 2 * rank) return bounds;
  for (std::size_t i = 0; i < rank; ++i) {
    bounds[i] = {Index(words[3 + 2 * i]), Index(words[4 + 2 * i])};
  }
  return bounds;
}

// What one subscript selects.
struct Selection {
  Selection(Text subscript, Bounds bounds) {
    std::vector<Text> parts;
    const std::vector<Text> pieces = split(subscript, ':');
    for (std::size_t i = 0; i < pieces.size(); ++i) {
      const Text piece = pieces[i];
      if (is_scope_name(piece) && i + 1 < pieces.size()) ++i;
      parts.emplace_back(piece.begin(), pieces[i].end());
    }
    is_range = parts.size() > 1;
    const Index first = parts[0].empty() ? bounds.lower : Index(parts[0]);
    const Index last = !is_range ? first : parts[1].empty() ? bounds.upper : Index(parts[1]);
    const Integer step = parts.size() > 2 ? integer_in(parts[2]) : 1;
    if (first.base == last.base && first.base != kUndeclared) {
      // A variable of a declared bound may have changed since.
      const bool is_current =
          !is_range || first.value() || (!parts[0].empty() && !parts[1].empty());
      if (is_current) length = first == last ? 1 : length_of(first.offset, last.offset, step);
    }
    has_steps = !step ? kLikely : *step != 1 ? kProven : kNo;
    const bool is_late = bounds.lower.value() && first.value() > bounds.lower.value();
    const Integer extent = length_of(bounds.lower.value(), bounds.upper.value(), 1);
    if (length && extent) {
      leaves_gap = *length < *extent ? kProven : kNo;
    } else if (is_late && step > 0) {
      leaves_gap = kProven;
    } else if (!is_range || has_steps != kNo || !seems_whole(first, last, bounds)) {
      leaves_gap = is_several(extent) == kNo ? kNo : kLikely;
    }
    if (!parts[0].empty()) starts_late = !first.value() || first.value() > 1;
  }

  bool is_range = false;
  Certainty has_steps = kNo;
  Integer length;
  Certainty leaves_gap = kNo;
  bool starts_late = false;  // if indices start at 1
};

bool is_vector(Text subscript, const Scope& scope) {
  if (subscript.starts_with("(/ ") && subscript.ends_with("/)")) return true;
  const std::optional<Variable> index = Variable::of(subscript, scope);
  return index && index->is_array;
}

void select(Variable& variable, Text subscripts, Text shape, const Scope& scope) {
  std::vector<Bounds> bounds = bounds_in(shape);
  const std::vector<Text> parts =
      subscripts == "FULL" ? std::vector<Text>(bounds.size(), ":") : split(subscripts, ',');
  bounds.resize(parts.size());
  if (parts.empty()) variable.is_array = true, variable.elements.reset();
  Certainty gap = kNo;
  bool starts_late = false;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    const Selection selection(parts[i], bounds[i]);
    if (!selection.is_range && is_vector(parts[i], scope)) {
      variable.is_array = variable.is_picked = true;
      variable.elements.reset();
    }
    variable.is_array |= selection.is_range;
    const Certainty apart = std::max(selection.has_steps, gap);
    variable.strided = std::max(variable.strided, std::min(apart, is_several(selection.length)));
    gap = std::max(gap, selection.leaves_gap);
    starts_late |= selection.starts_late;
    variable.elements = variable.elements && selection.length
                            ? Integer(*variable.elements * *selection.length)
                            : std::nullopt;
  }
  if (variable.is_array) variable.starts_late = starts_late;
}

const Symbol* component_of(const Symbol* parent, Text name, const Scope& scope) {
  const Symbol* type =
      parent != nullptr ? scope.find_type(split(parent->type, ' ').back()) : nullptr;
  if (type == nullptr) return nullptr;
  const auto found = std::ranges::find(type->components, name, &Symbol::name);
  return found != type->components.end() ? &*found : nullptr;
}

}  // namespace

// (* 2 p:b(FULL)), __sqrt_r8[[((p:b(FULL)))]] or (/ p:i , p:j /)
Certainty is_temporary(Text argument, const Scope& scope) {
  if (!contains(argument, ":")) return kNo;  // a constant, which stays
  if (argument.starts_with('_') || argument.ends_with("/)")) return kLikely;
  if (!argument.starts_with('(')) return kNo;
  const auto is_array = [&](Text operand) {
    const std::optional<Variable> variable = Variable::of(operand, scope);
    return variable ? variable->is_array : is_temporary(operand, scope) == kProven;
  };
  return std::ranges::any_of(terms_in(take_group(argument)), is_array) ? kProven : kLikely;
}

// p:grid % cells(1 , :) % u
std::optional<Variable> Variable::of(Text argument, const Scope& scope) {
  if (!is_scope_name(take_until(argument, ":")) || argument.empty()) return std::nullopt;
  argument.remove_prefix(1);
  Variable variable{.root = scope.find_original(take_until(argument, "([: "))};
  if (variable.root == nullptr) return std::nullopt;
  const Symbol* part = variable.root;
  bool is_subscripted = false;
  bool is_complex_part = false;
  while (!(argument = trimmed(argument)).empty()) {
    if (argument.starts_with("% ")) {
      argument.remove_prefix(2);
      part = component_of(part, take_until(argument, "([ "), scope);
      variable.is_component |= variable.is_array;
      is_subscripted = false;
    } else if (argument.starts_with('(')) {
      const Text subscripts = take_group(argument);
      // Otherwise it is a substring, or may be one.
      if (part != nullptr && !part->shape.empty() && !std::exchange(is_subscripted, true)) {
        select(variable, subscripts, part->shape, scope);
      } else if (part == nullptr) {
        variable.elements.reset();
      }
    } else if (take_until(argument, " ").starts_with("INQUIRY_")) {
      is_complex_part = true;
    } else {
      return std::nullopt;
    }
  }
  variable.is_component |= is_complex_part && variable.is_array;
  if (part != nullptr && !is_complex_part) variable.type = part->type;
  return variable;
}

}  // namespace tidelock::fortran::check
