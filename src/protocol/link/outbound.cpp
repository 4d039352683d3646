#include "protocol/link/outbound.hpp"

#include <algorithm>

namespace tidelock::protocol {

namespace {

// Below these sizes, a parcel's own system call costs more than the copy that it saves.
constexpr std::size_t kLargeFrame = 12 * 1024;
constexpr std::size_t kLargeRecord = 2048;

}  // namespace

Outbound::~Outbound() {
  frames_.push_back(std::move(open_));
  for (const Frame& frame : frames_) {
    if (!frame.parcel.empty()) depot_.abandon(frame.parcel.data());
  }
}

std::byte* Outbound::append(std::size_t bytes) {
  auto& [head, parcel, sealed] = open_;
  if (head.empty()) {
    head.reserve(512);
    head.extend(sizeof(FrameHeader));
  }
  std::byte* start = parcel.data();
  if (start == nullptr && bytes >= kLargeRecord && head.size() + bytes >= kLargeFrame) {
    start = depot_.take();
  }
  if (start == nullptr) return head.extend(bytes);
  parcel = {start, parcel.size() + bytes};
  return parcel.last(bytes).data();
}

void Outbound::seal(FrameHeader header, Time running) {
  append(0);
  header.payload_bytes = static_cast<std::uint32_t>(open_.size() - sizeof(FrameHeader));
  header.sequence = first_ + frames_.size();
  wire::put(open_.head.data(), header);
  open_.sealed = running;
  backlog_ += open_.memory();
  frames_.push_back(std::exchange(open_, {.head = std::exchange(spare_, {})}));
}

void Outbound::acknowledge(std::uint64_t sequence) {
  acked_ = std::max(acked_, std::min(sequence, first_ + frames_.size() - 1));
  drop_acknowledged();
}

void Outbound::drop_acknowledged() {
  // A frame that is being written again must be finished, or the connection loses its framing.
  while (first_ <= acked_ && (next_ > 0 || written_ == 0)) {
    Frame& frame = frames_.front();
    backlog_ -= frame.memory();
    if (!frame.parcel.empty()) depot_.give_back(frame.parcel.data());
    spare_ = std::move(frame.head);
    spare_.clear();
    frames_.pop_front();
    ++first_;
    if (next_ > 0) --next_;
  }
}

std::size_t Outbound::unsent(std::span<Bytes> pieces) const {
  std::size_t count = 0;
  std::size_t skip = written_;
  for (std::size_t i = next_; i < frames_.size() && count < pieces.size(); ++i) {
    for (const Bytes part : {frames_[i].head.view(), Bytes(frames_[i].parcel)}) {
      if (skip < part.size() && count < pieces.size()) pieces[count++] = part.subspan(skip);
      skip -= std::min(skip, part.size());
    }
  }
  return count;
}

void Outbound::sent(std::size_t bytes) {
  written_ += bytes;
  while (has_unsent() && written_ >= frames_[next_].size()) {
    written_ -= frames_[next_++].size();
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
    if (frame.size() > sizeof(FrameHeader)) return frame.sealed;
  }
  return std::nullopt;
}

}  // namespace tidelock::protocol
