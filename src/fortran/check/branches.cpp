#include "fortran/check/branches.hpp"

#include <algorithm>
#include <utility>

namespace tidelock::fortran::check {
namespace {

// Fortran pads the shorter of two strings with blanks.
Text without_padding(Text constant) {
  return constant.substr(0, constant.find_last_not_of(" '") + 1);
}

// A missing bound allows any value.
bool are_in_order(Text low, Text high) {
  if (low == "()" || high == "()") return true;
  if (integer_in(low)) return integer_in(low) <= integer_in(high);
  return without_padding(low) <= without_padding(high);
}

// Of a condition such as (AND .false. (> p:i 0)). None if it depends on a variable.
std::optional<bool> truth_of(Text condition) {
  if (condition == ".true." || condition == ".false.") return condition == ".true.";
  if (!condition.starts_with('(')) return std::nullopt;
  const std::vector<Text> terms = terms_in(take_group(condition));
  if (terms.size() == 2 && (terms[0] == "parens" || terms[0] == "NOT")) {
    const std::optional<bool> inner = truth_of(terms[1]);
    return inner ? std::optional(*inner != (terms[0] == "NOT")) : std::nullopt;
  }
  if (terms.size() != 3 || (terms[0] != "AND" && terms[0] != "OR")) return std::nullopt;
  const bool decisive = terms[0] == "OR";
  const std::optional<bool> left = truth_of(terms[1]);
  const std::optional<bool> right = truth_of(terms[2]);
  if (left == decisive || right == decisive) return decisive;
  return left && right ? std::optional(!decisive) : std::nullopt;
}

// Whether bounds such as p:i=1 0 1 give no trip.
bool is_empty_loop(Text control) {
  const std::size_t equals = control.find('=');
  if (equals == Text::npos) return false;
  const std::vector<Text> bounds = split(control.substr(equals + 1), ' ');
  if (bounds.size() != 3) return false;
  const auto first = integer_in(bounds[0]);
  const auto last = integer_in(bounds[1]);
  const auto step = integer_in(bounds[2]);
  return first && last && step && (*step > 0 ? *first > *last : *first < *last);
}

// Whether a value lies in any of ranges such as (1 1) (4 ()). None unless it is a constant.
std::optional<bool> is_among(Text value, Text ranges) {
  if (!integer_in(value) && !value.starts_with('\'') && !value.starts_with('.'))
    return std::nullopt;
  return std::ranges::any_of(split(ranges, ' '), [&](Text range) {
    const std::vector<Text> ends = split(take_group(range), ' ');
    return ends.size() == 2 && are_in_order(ends[0], value) && are_in_order(value, ends[1]);
  });
}

}  // namespace

void Branches::follow(Text line, std::size_t indent) {
  if (dead_from_ && indent > *dead_from_) return;
  if (std::exchange(in_empty_loop_, false)) dead_from_.reset();
  const bool is_full = reasoning_ == Reasoning::kFull;
  if (is_full && !dead_from_ && line.starts_with("DO ") && is_empty_loop(line)) {
    in_empty_loop_ = true;
    dead_from_ = indent;
  }
  const bool is_else = remove_prefix(line, "ELSE");
  const bool is_if = remove_prefix(line, "IF ");
  if (!is_else && !is_if && line != "ENDIF") return;
  if (!is_else) std::erase(decided_, indent);
  const bool decided = !decided_.empty() && decided_.back() == indent;
  const auto is = [&](bool truth) {
    return is_if && (is_full || line.starts_with('.')) && truth_of(line) == truth;
  };
  dead_from_.reset();
  if (decided || is(false)) dead_from_ = indent;
  if (!decided && is(true)) decided_.push_back(indent);
}

void Selections::follow(Text line, std::vector<Call>& calls) {
  if (remove_prefix(line, "SELECT ")) {
    return open_.push_back({remove_prefix(line, "CASE ") ? line : Text(), {}});
  }
  if (open_.empty()) return;
  const Text value = open_.back().value;
  std::vector<Branch>& branches = open_.back().branches;
  if (remove_prefix(line, "CASE ")) return branches.push_back({calls.size(), line});
  if (!line.starts_with("END SELECT")) return;
  const auto is_default = [](const Branch& branch) { return branch.ranges == "(() ())"; };
  const bool is_matched = std::ranges::any_of(branches, [&](const Branch& branch) {
    return !is_default(branch) && is_among(value, branch.ranges) == true;
  });
  for (std::size_t end = calls.size(); !branches.empty(); branches.pop_back()) {
    const Branch& last = branches.back();
    const bool is_dead = is_default(last) ? is_matched : is_among(value, last.ranges) == false;
    for (; end > last.first_call; --end) calls[end - 1].never_runs |= is_dead;
  }
  open_.pop_back();
}

}  // namespace tidelock::fortran::check
