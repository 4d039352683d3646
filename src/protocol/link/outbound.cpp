#include "protocol/link/outbound.hpp"

#include <algorithm>

#include "base/invariant.hpp"

namespace tidelock::protocol {

std::byte* Outbound::append(std::size_t bytes) {
  if (open_.empty()) {
    // It is likely to be as long as the last, and growing would copy it several times.
    const std::size_t likely = bytes == 0 || frames_.empty() ? 0 : frames_.back().bytes.size();
    open_.reserve(std::max({sizeof(FrameHeader) + bytes, likely + likely / 64, std::size_t{512}}));
    open_.extend(sizeof(FrameHeader));
  }
  return open_.extend(bytes);
}

void Outbound::seal(FrameHeader header, Time running) {
  append(0);
  header.payload_bytes = static_cast<std::uint32_t>(open_.size() - sizeof(FrameHeader));
  invariant(header.payload_bytes <= kMaxFramePayload, "a frame is sealed before it overflows");
  header.sequence = first_ + frames_.size();
  wire::put(open_.data(), header);
  backlog_ += open_.size();
  frames_.push_back({std::exchange(open_, std::exchange(spare_, {})), running});
}

void Outbound::acknowledge(std::uint64_t sequence) {
  for (; first_ <= sequence && !frames_.empty(); ++first_) {
    Buffer& bytes = frames_.front().bytes;
    backlog_ -= bytes.size();
    acknowledged_bytes_ += bytes.size();
    if (bytes.capacity() > spare_.capacity()) spare_ = std::move(bytes);
    spare_.clear();
    frames_.pop_front();
    if (next_ > 0) {
      --next_;
    } else if (withheld_ > 0) {
      --withheld_;
    }
  }
  invariant(frames_.empty() == (backlog_ == 0), "the backlog is that of the frames kept");
}

void Outbound::sent(std::size_t frames) {
  next_ += frames;
  withheld_ = 0;
  invariant(next_ <= frames_.size(), "a transport takes only frames that it was offered");
}

void Outbound::restart() {
  next_ = arrived_ < first_ ? 0 : std::min<std::uint64_t>(arrived_ - first_ + 1, frames_.size());
  withheld_ = 0;
}

std::size_t Outbound::unsent(std::span<Bytes> frames) const {
  if (!has_unsent()) return 0;
  const std::size_t count = std::min(frames.size(), frames_.size() - next_);
  for (std::size_t i = 0; i < count; ++i) {
    frames[i] = frames_[next_ + i].bytes.view();
    if (held_back_ && frames[i].size() > sizeof(FrameHeader)) return i;
  }
  return count;
}

std::optional<Bytes> Outbound::lone_short_frame() {
  const std::uint64_t newest = first_ + frames_.size() - 1;
  if (next_ + withheld_ + 1 != frames_.size() || std::exchange(offered_, newest) == newest ||
      frames_.back().bytes.size() > kMostShortFrame || withheld_ == kMostWithheld) {
    return std::nullopt;
  }
  return frames_.back().bytes.view();
}

bool Outbound::release_overdue(Time sealed_by) {
  const bool overdue = withheld_ > 0 && frames_[next_].sealed <= sealed_by;
  if (overdue) withheld_ = 0;
  return overdue;
}

std::optional<Time> Outbound::waiting_since() const {
  for (const Frame& frame : frames_) {
    if (frame.bytes.size() > sizeof(FrameHeader)) return frame.sealed;
  }
  return std::nullopt;
}

}  // namespace tidelock::protocol
