#include "protocol/link/repeater.hpp"

#include <algorithm>
#include <array>

#include "protocol/timing.hpp"

namespace tidelock::protocol {
namespace {

// The last frame of an exchange is never acknowledged, so it must not be sent for ever.
constexpr int kMostRetries = 5;
constexpr std::uint64_t kMostFramesAhead = 256;

}  // namespace

bool Repeater::is_piece(Bytes datagram) {
  return wire::take<std::uint32_t>(datagram) == Piece::kMark;
}

// Enough for all but about one piece in a thousand to arrive.
void Repeater::set_loss(std::uint32_t thousandths) {
  copies_ = thousandths == 0 ? 0 : thousandths <= 100 ? 3 : thousandths <= 200 ? 4 : 6;
}

void Repeater::send(const Outbound& out, Time now, const std::function<void(Bytes)>& transmit) {
  next_ = std::max(next_, out.first_kept());
  if (out.backlog() > kMostBytes) return;
  for (; next_ < out.first_kept() + kMostFramesAhead && !out.kept(next_).empty(); ++next_) {
    const Bytes frame = out.kept(next_);
    if (next_ > newest_) {
      newest_ = next_;
      newest_at_ = now;
      retries_ = 0;
    }
    Piece piece{.frame_bytes = static_cast<std::uint32_t>(frame.size()), .sequence = next_};
    // Copy after copy, so that a burst of losses takes different pieces.
    for (int copy = 0; copy < copies_; ++copy) {
      for (piece.index = 0; piece.index * kPieceBytes < frame.size(); ++piece.index) {
        const Bytes rest = frame.subspan(piece.index * kPieceBytes);
        std::array<std::byte, kMostShortFrame> datagram;
        const std::byte* end = std::copy_n(rest.data(), std::min(rest.size(), kPieceBytes),
                                           wire::put(datagram.data(), piece));
        transmit({datagram.data(), end});
      }
    }
  }
}

bool Repeater::tick(const Outbound& out, Time now) {
  if (!is_on() || out.backlog() == 0 || retries_ == kMostRetries) return false;
  if (now - out.waiting_since().value_or(newest_at_) < timing::kDatagramOverdue) return false;
  ++retries_;
  next_ = 0;
  return true;
}

void Repeater::receive(Bytes datagram, std::uint64_t taken) {
  const std::optional<Piece> piece = wire::take<Piece>(datagram);
  if (!piece || piece->sequence <= taken || piece->sequence > taken + kMostFramesAhead) return;
  const std::size_t size = piece->frame_bytes;
  const std::size_t pieces = (size + kPieceBytes - 1) / kPieceBytes;
  const std::size_t offset = piece->index * kPieceBytes;
  if (piece->index >= pieces || datagram.size() != std::min(kPieceBytes, size - offset)) return;
  if (!partial_.contains(piece->sequence) && partial_bytes_ + size > kMostBytes) return;
  Partial& frame = partial_[piece->sequence];
  if (frame.pieces.empty()) {
    frame.bytes.extend(size);
    frame.pieces.resize(pieces);
    partial_bytes_ += size;
  }
  if (frame.bytes.size() != size || frame.pieces.test_set(piece->index)) return;
  std::ranges::copy(datagram, frame.bytes.data() + offset);
}

Buffer Repeater::take_frame(std::uint64_t taken) {
  for (; !partial_.empty() && partial_.begin()->first <= taken; partial_.erase(partial_.begin())) {
    partial_bytes_ -= partial_.begin()->second.bytes.size();
  }
  const auto found = partial_.find(taken + 1);
  if (found == partial_.end() || !found->second.pieces.all()) return {};
  partial_bytes_ -= found->second.bytes.size();
  return std::move(partial_.extract(found).mapped().bytes);
}

}  // namespace tidelock::protocol
