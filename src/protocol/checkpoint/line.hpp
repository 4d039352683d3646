// The order in which machines become the registrar of one name. It is the same on every machine.
//
// The name draws the order, except that the first three of the machines that the job started with
// are far apart in it. A machine that joins goes last. Once it is established, it moves to a drawn
// position too, and the others keep their order.
//
// Strictly it is an order of seats. One that returns after it was set aside is given a further
// seat, and counts here as another machine that has joined.
#pragma once

#include <functional>

#include "protocol/checkpoint/notes.hpp"

namespace tidelock::protocol::checkpoint {

// The same on every machine, which std::hash does not promise.
std::uint64_t hash_of(const Name& name);

class Line {
 public:
  // Positions rise along the line. Machines that are not established all have the last.
  using Position = std::uint64_t;
  static constexpr Position kLast = UINT64_MAX;

  explicit Line(std::uint32_t at_start);

  // In a line that begins with the same three, and in which nobody ever moves.
  MachineId at(const Name& name, std::uint32_t index) const;
  // Goes on for as long as `visit` returns true.
  void walk(const Name& name, std::uint32_t established, std::uint32_t machines,
            const std::function<bool(MachineId, Position)>& visit) const;

 private:
  MachineId among_first(std::uint64_t hash, std::uint32_t index) const;

  std::uint32_t at_start_;
  std::uint64_t stride_;
};

}  // namespace tidelock::protocol::checkpoint
