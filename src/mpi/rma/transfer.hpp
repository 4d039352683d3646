// Turns one checked put, get or atomic call into Operation records.
#pragma once

#include "mpi/rma/access.hpp"

namespace tidelock::mpi::rma {

struct TypedBuffer {
  void* address = nullptr;
  std::int64_t count = 0;
  const Datatype* type = nullptr;  // null if the call has no such buffer
};

struct Transfer {
  wire::Action action{};
  Operator op = Operator::kReplace;
  std::int64_t bytes = 0;  // packed
  TypedBuffer operand;
  TypedBuffer result;
  TypedBuffer target;       // without an address
  std::int64_t offset = 0;  // of the target's buffer, in bytes from the window's base
};

// May wait for credit, and throws if the epoch ends meanwhile.
void issue(Access& access, const Transfer& transfer);
// The same for a window whose bounds only the target knows. If a part is outside, nothing changes.
void issue_unchecked(Access& access, const Transfer& transfer);

}  // namespace tidelock::mpi::rma
