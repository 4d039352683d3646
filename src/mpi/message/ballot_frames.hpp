// Sends a ballot, which may be longer than one frame can be.
#pragma once

#include <algorithm>

#include "mpi/message/frames.hpp"
#include "protocol/agreement/ballot.hpp"

namespace tidelock::mpi::message {

template <class Frame>
std::vector<std::byte> framed(const Frame& frame, const protocol::Ballot& ballot) {
  const Bytes head = std::as_bytes(std::span(&frame, 1));
  std::vector<std::byte> whole(head.begin(), head.end());
  ballot.append_to(whole);
  return whole;
}

// The receiver gets `frame` and then the ballot, in one piece.
template <class Frame>
void send_ballot(Rank peer, const Frame& frame, const protocol::Ballot& ballot) {
  const std::vector<std::byte> whole = framed(frame, ballot);
  for (Bytes rest = whole; !rest.empty();) {
    const Bytes piece = rest.first(std::min<std::size_t>(rest.size(), kMaxPayload));
    rest = rest.subspan(piece.size());
    send_frame(peer, rest.empty() ? FrameKind::kLastPiece : FrameKind::kPiece, piece.size(),
               [&](MutableBytes out) { std::ranges::copy(piece, out.begin()); });
  }
}

}  // namespace tidelock::mpi::message
