#include "protocol/rma/row.hpp"

namespace tidelock::protocol {
namespace {

using wire::Action;

constexpr std::size_t kLongest = 8 * 1024;  // beyond this, one more copy costs what a call does
constexpr std::size_t kMostElements = 16;   // of an update

}  // namespace

Row& Row::scratch() {
  thread_local const auto row = std::make_unique<Row>();
  return *row;
}

const Operation* Row::consider(Bytes body, bool may_have_aliases) {
  if (size() == wire::kFragmentRuns || body.size() > 2 * kLongest || !one_.decode(body))
    return nullptr;
  const wire::Operation& next = one_.header_;
  const wire::Operation& first = size() == 0 ? next : all_.header_;
  if (next.runs != 1 || one_.continued() || one_.bytes() > kLongest ||
      all_.bytes() + one_.bytes() > kMostBytes || next.action != first.action) {
    return nullptr;
  }
  if (next.action == Action::kPut || next.action == Action::kGet) return &one_;
  const bool joins =
      (next.action == Action::kAccumulate || next.action == Action::kGetAccumulate) &&
      next.op == first.op && next.element == first.element && !may_have_aliases;
  return joins && mark_elements() ? &one_ : nullptr;
}

// All are read before any is written, so no two may have a byte in common. Returns false if one
// may.
bool Row::mark_elements() {
  const Run& run = one_.runs_[0];
  const auto width = static_cast<std::int64_t>(one_.element_bytes_);
  if (run.count != 1 || one_.bytes() > kMostElements * width) return false;
  if (size() == 0) marks_.reset();
  for (std::int64_t place = run.offset / width; place * width < run.limit(); ++place) {
    const std::size_t mark =
        static_cast<std::uint64_t>(place) * 0x9e3779b97f4a7c15 >> (64 - kMarkBits);
    if (marks_[mark]) return false;
    marks_[mark] = true;
  }
  return true;
}

void Row::add() {
  if (size() == 0) {
    all_.header_ = one_.header_;
    all_.header_.runs = 0;
    all_.reducer_ = one_.reducer_;
    all_.element_bytes_ = one_.element_bytes_;
    all_.operand_ = operands_.data();
  }
  const bool has_operand =
      one_.is_put() || (!one_.only_looks() && one_.header_.op != Operator::kNoOp);
  if (has_operand) copy_block(&operands_[all_.bytes_], one_.operand_, one_.runs_[0].bytes());
  all_.runs_[all_.header_.runs++] = one_.runs_[0];
  all_.bytes_ += one_.bytes_;
}

const Operation& Row::at(std::size_t index) {
  one_.header_ = all_.header_;
  one_.header_.runs = 1;
  one_.runs_[0] = all_.runs_[index];
  one_.bytes_ = one_.runs_[0].bytes();
  return one_;
}

}  // namespace tidelock::protocol
