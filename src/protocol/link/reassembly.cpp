#include "protocol/link/reassembly.hpp"

#include <algorithm>

namespace tidelock::protocol {

MutableBytes Reassembly::space() {
  // Near the buffer's end, stopping where a frame does saves moving the start of the next.
  if (buffer_.size() - filled_ < appetite_ && missing_ > 0 &&
      filled_ + missing_ <= buffer_.size()) {
    return {buffer_.data() + filled_, missing_};
  }
  if (parsed_ > 0 && (parsed_ == filled_ || buffer_.size() - filled_ < appetite_)) {
    std::memmove(buffer_.data(), buffer_.data() + parsed_, filled_ - parsed_);
    filled_ -= std::exchange(parsed_, 0);
  }
  if (buffer_.size() - filled_ < appetite_) buffer_.resize(filled_ + 2 * appetite_);
  return {buffer_.data() + filled_, buffer_.size() - filled_};
}

std::optional<Bytes> Reassembly::filled(std::size_t bytes) {
  filled_ += bytes;
  missing_ = 0;
  if (filled_ == buffer_.size()) appetite_ = std::min(4 * appetite_, kMaxFramePayload);
  const std::size_t start = parsed_;
  Bytes rest = buffer_.view().first(filled_).subspan(parsed_);
  while (const auto header = wire::take<FrameHeader>(rest)) {
    if (header->payload_bytes > kMaxFramePayload || header->payload_bytes % 8 != 0) return {};
    if (header->payload_bytes > rest.size()) {
      missing_ = header->payload_bytes - rest.size();
      break;
    }
    rest = rest.subspan(header->payload_bytes);
    parsed_ = filled_ - rest.size();
  }
  return buffer_.view().subspan(start, parsed_ - start);
}

void Reassembly::trim() {
  if (parsed_ == filled_) *this = {};
}

}  // namespace tidelock::protocol
