#include "protocol/link/inbound.hpp"

#include <algorithm>

namespace tidelock::protocol {

MutableBytes Inbound::space() {
  // Near the buffer's end, stopping where a frame does saves moving the start of the next.
  if (buffer_.size() - filled_ < appetite_ && missing_ > 0 &&
      filled_ + missing_ <= buffer_.size()) {
    return {buffer_.data() + filled_, missing_};
  }
  if (!holding() && parsed_ > 0 && (parsed_ == filled_ || buffer_.size() - filled_ < appetite_)) {
    std::memmove(buffer_.data(), buffer_.data() + parsed_, filled_ - parsed_);
    filled_ -= std::exchange(parsed_, 0);
  }
  if (buffer_.size() - filled_ < appetite_) buffer_.resize(filled_ + 2 * appetite_);
  return {buffer_.data() + filled_, buffer_.size() - filled_};
}

void Inbound::filled(std::size_t bytes) {
  filled_ += bytes;
  missing_ = 0;
  if (filled_ == buffer_.size()) appetite_ = std::min(4 * appetite_, kMaxFramePayload);
}

std::optional<FrameHeader> Inbound::next_header() {
  while (true) {
    Bytes rest = buffer_.view().first(filled_).subspan(parsed_);
    const auto header = wire::take<FrameHeader>(rest);
    if (!header) return std::nullopt;
    malformed_ = header->payload_bytes > kMaxFramePayload || header->payload_bytes % 8 != 0 ||
                 header->sequence > sequence_ + 1;
    if (malformed_) return std::nullopt;
    if (header->payload_bytes > rest.size()) {
      missing_ = header->payload_bytes - rest.size();
      return std::nullopt;
    }

    const Payload payload{parsed_ + sizeof(FrameHeader), header->payload_bytes, header->sequence};
    parsed_ = payload.offset + payload.bytes;
    if (header->sequence <= sequence_) continue;
    ++sequence_;
    if (payload.bytes > 0) held_.push_back(payload);
    return header;
  }
}

void Inbound::restart() {
  filled_ = parsed_;
  missing_ = 0;
  malformed_ = false;
}

Bytes Inbound::take_payload() {
  const Payload payload = held_.front();
  held_.pop_front();
  return buffer_.view().subspan(payload.offset, payload.bytes);
}

void Inbound::trim() {
  if (holding() || parsed_ != filled_) return;
  buffer_ = {};
  parsed_ = filled_ = 0;
  appetite_ = 4096;
}

}  // namespace tidelock::protocol
