// One fragment of a put, get or atomic call: checked, and then applied to a window.
#pragma once

#include <array>

#include "protocol/rma/memory.hpp"
#include "wire/rma.hpp"

namespace tidelock::protocol {

// Holds its own copy of everything that was checked, and scratch space. Large: make one and reuse.
class Operation {
 public:
  struct Outcome {
    Memory::Result result = Memory::Result::kDone;
    bool wrote = false;
    std::int64_t before_fault = 0;  // all that it wrote, unless it is done
  };

  // One for each thread, for whoever has no other.
  static Operation& scratch();

  // Returns false if the record's body is malformed. The operand is used in place.
  bool decode(Bytes body);

  std::span<const Run> runs() const { return std::span(runs_).first(header_.runs); }
  // One run that has all its bytes, and perhaps others.
  Run outline() const;
  std::size_t bytes() const { return bytes_; }
  bool reads() const { return wire::reads(header_.action); }
  bool only_looks() const {
    return header_.action == wire::Action::kGet || header_.action == wire::Action::kCheck;
  }
  bool is_put() const { return header_.action == wire::Action::kPut; }
  wire::Effect effect() const { return wire::effect_of(header_.action, header_.op); }
  bool continued() const { return header_.continued != 0; }

  // If the operation reads, `fetched` gets the bytes() that were there before.
  Outcome apply(Memory& memory, std::byte* fetched);

 private:
  friend class Row;

  bool decode_runs(Bytes& body);
  Memory::Result read(Memory& memory, std::byte* packed) const;
  Outcome write(Memory& memory, const std::byte* packed) const;
  Outcome accumulate(Memory& memory);

  wire::Operation header_;
  std::array<Run, wire::kFragmentRuns> runs_;
  std::size_t bytes_ = 0;
  const std::byte* operand_ = nullptr;
  Reducer reducer_ = nullptr;
  std::size_t element_bytes_ = 1;
  std::array<std::byte, wire::kFragmentBytes> scratch_;
};

}  // namespace tidelock::protocol
