#include "protocol/link/inbound.hpp"

#include <algorithm>

namespace tidelock::protocol {

bool Inbound::take(const FrameHeader& header, Bytes payload) {
  if (header.sequence != sequence_ + 1) return false;
  ++sequence_;
  taken_bytes_ += sizeof header + payload.size();
  if (!payload.empty()) held_.push_back({payload, sequence_});
  return true;
}

void Inbound::set_aside(std::uint64_t sequence, Bytes frame) {
  constexpr std::size_t kMostEarly = 64;
  if (sequence <= sequence_ || frame.size() > kMostShortFrame || early_.size() >= kMostEarly)
    return;
  if (Buffer& copy = early_[sequence]; copy.empty()) {
    std::ranges::copy(frame, copy.extend(frame.size()));
  }
}

Bytes Inbound::next_set_aside() const {
  const auto next = early_.find(sequence_ + 1);
  return next == early_.end() ? Bytes{} : next->second.view();
}

void Inbound::keep() {
  for (auto each = held_.rbegin(); each != held_.rend() && each->copy.empty(); ++each) {
    std::ranges::copy(each->rest, each->copy.extend(each->rest.size()));
    each->rest = each->copy.view();
  }
  early_.erase(early_.begin(), early_.upper_bound(sequence_));
}

void Inbound::consume(std::size_t bytes) {
  Bytes& rest = held_.front().rest;
  rest = rest.subspan(bytes);
  if (rest.empty()) held_.pop_front();
}

}  // namespace tidelock::protocol
