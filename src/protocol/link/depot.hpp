// Lends parcels: memory for large frames, which the host hands to the network without a copy. The
// network may read a parcel at any time until the peer has it, so it must not change before then.
#pragma once

#include <vector>

#include "protocol/link/frame.hpp"
#include "protocol/now.hpp"

namespace tidelock::protocol {

class Depot {
 public:
  static constexpr std::size_t kParcelBytes = kMaxFramePayload;

  explicit Depot(MutableBytes space);

  // Null while all are lent.
  std::byte* take();
  // The peer has the frame, and skips the payload of any copy that still reaches it.
  void give_back(std::byte* parcel) { free_.push_back(parcel); }
  // The link has ended. The parcel rests until the peer's lease has run out.
  void abandon(std::byte* parcel);
  void tick(Time running);

 private:
  std::vector<std::byte*> free_;  // the last is reused first, so that few are ever touched
  std::vector<std::byte*> resting_;
  std::optional<Time> rested_at_;
};

}  // namespace tidelock::protocol
