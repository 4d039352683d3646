// Carries out one checked put, get or atomic call, in fragments: through a gate, or as records.
#pragma once

#include "mpi/rma/access.hpp"

namespace tidelock::mpi::rma {

struct TypedBuffer {
  void* address = nullptr;
  std::int64_t count = 0;
  const Datatype* type = nullptr;  // null if the call has no such buffer
};

struct Transfer {
  // An aggregate of this size would first be cleared, by a string instruction.
  Transfer(wire::Action action, Operator op, std::int64_t bytes, TypedBuffer operand,
           TypedBuffer result, TypedBuffer target)
      : action(action), op(op), bytes(bytes), operand(operand), result(result), target(target) {}

  wire::Action action;
  Operator op;
  std::int64_t bytes;   // packed
  TypedBuffer operand;  // of a fetching accumulate, it may cover only the first elements
  TypedBuffer result;
  TypedBuffer target;       // without an address
  std::int64_t offset = 0;  // of the target's buffer, in bytes from the window's base
};

// Set whenever something is fetched through a gate.
inline bool read_in_gate = false;

// May wait for credit, and throws if the epoch ends meanwhile. A call whose bounds are not checked
// must fit one record.
void issue(Access& access, Transfer& transfer, bool is_checked = true);
// The same for a window whose bounds only the target knows. If a part is outside, nothing changes.
void issue_unchecked(Access& access, Transfer& transfer);

// Sends what a gate has not taken of a put of these runs.
void send_rest(Access& access, std::span<const Run> runs, Source source, LocalGate::Answer answer,
               std::int64_t later = 0, bool continued = false);

// Short cuts for at most LocalGate::kPlainBytes, where the gate may be used.
[[gnu::always_inline]] inline void put_plainly(Access& access, const Run& block,
                                               const std::byte* from, std::int64_t element) {
  const LocalGate::Answer answer =
      access.gate->put_block(access.id(), block.offset, block.length, from, element);
  if (answer == LocalGate::Answer::kYes) return access.wrote_in_gate();
  access.epoch.use();
  const Run copy = block;
  send_rest(access, {&copy, 1}, {from}, answer);
}
// If it fails, the bytes that it has delivered are true.
[[gnu::always_inline]] inline bool get_plainly(Access& access, const Run& block, std::byte* to) {
  if (!access.gate->get_block(access.epoch.id_in_gate(), block.offset, block.length, to)) {
    return false;
  }
  access.epoch.use();
  return read_in_gate = true;
}

}  // namespace tidelock::mpi::rma
