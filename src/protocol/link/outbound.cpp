#include "protocol/link/outbound.hpp"

#include <algorithm>

namespace tidelock::protocol {

std::byte* Outbound::append(std::size_t bytes) {
  if (open_.empty()) {
    open_.reserve(std::max<std::size_t>(sizeof(FrameHeader) + bytes, 512));
    open_.extend(sizeof(FrameHeader));
  }
  return open_.extend(bytes);
}

void Outbound::seal(FrameHeader header, Time running) {
  append(0);
  header.payload_bytes = static_cast<std::uint32_t>(open_.size() - sizeof(FrameHeader));
  header.sequence = first_ + frames_.size();
  wire::put(open_.data(), header);
  backlog_ += open_.capacity();
  frames_.push_back({std::exchange(open_, std::exchange(spare_, {})), running});
}

void Outbound::acknowledge(std::uint64_t sequence) {
  acked_ = std::max(acked_, std::min(sequence, first_ + frames_.size() - 1));
  drop_acknowledged();
}

void Outbound::drop_acknowledged() {
  // A frame that is being written again must be finished, or the connection loses its framing.
  while (first_ <= acked_ && (next_ > 0 || written_ == 0)) {
    backlog_ -= frames_.front().bytes.capacity();
    spare_ = std::move(frames_.front().bytes);
    spare_.clear();
    frames_.pop_front();
    ++first_;
    if (next_ > 0) --next_;
  }
}

std::size_t Outbound::unsent(std::span<Bytes> pieces) const {
  const std::size_t count = std::min(pieces.size(), frames_.size() - next_);
  for (std::size_t i = 0; i < count; ++i) {
    pieces[i] = frames_[next_ + i].bytes.view().subspan(i == 0 ? written_ : 0);
  }
  return count;
}

void Outbound::sent(std::size_t bytes) {
  written_ += bytes;
  while (has_unsent() && written_ >= frames_[next_].bytes.size()) {
    written_ -= frames_[next_++].bytes.size();
  }
  drop_acknowledged();
}

void Outbound::restart() {
  next_ = 0;
  written_ = 0;
  drop_acknowledged();
}

std::optional<Time> Outbound::waiting_since() const {
  for (const Frame& frame : frames_) {
    if (frame.bytes.size() > sizeof(FrameHeader)) return frame.sealed;
  }
  return std::nullopt;
}

}  // namespace tidelock::protocol
