// The owner's side of delegations: the copies that this rank makes for its engine and neighbours.
#pragma once

#include "mpi/rma/regions.hpp"

namespace tidelock::mpi::rma {

// This rank's part of a window, from before the engine knows of it until it has forgotten it.
class OwnPart {
 public:
  // `regions` are a dynamic window's, or null.
  OwnPart(ContextId window, void* base, std::int64_t size, const Regions* regions);
  ~OwnPart();
  OwnPart(const OwnPart&) = delete;
  OwnPart& operator=(const OwnPart&) = delete;

  std::byte* base() const { return base_; }
  bool has(std::span<const Run> runs) const;
  // Whether the engine need not hear of such a copy before it is made.
  bool suits_gate(std::span<const Run> runs, bool writes) const;

 private:
  ContextId window_;
  std::byte* base_;
  protocol::Bounds bounds_;
  const Regions* regions_;
};

}  // namespace tidelock::mpi::rma
