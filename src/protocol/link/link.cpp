#include "protocol/link/link.hpp"

#include <algorithm>

namespace tidelock::protocol {
namespace {

constexpr std::size_t kAcknowledgeEvery = 512 * 1024;
constexpr Time kIdleAfter = 2s;

}  // namespace

void Link::flush(Now now) {
  if (out.has_open_frame() || frame_due()) seal(now);
}

void Link::seal(Now now) {
  if (!withholding_) promised_at_ = peer_stamp_at_.running;
  if (probe_due_) probed_at_ = now.real;
  out.seal({.era = era_,
            .acked = in.delivered(),
            .stamp = now.real.count(),
            .echo = peer_stamp_.count(),
            .promise = !withholding_,
            .probe = probe_due_},
           now.running);
  unacknowledged_ = 0;
  probe_due_ = answer_due_ = false;
}

bool Link::received(std::size_t bytes, Now now) {
  const Time echo_before = echo_;
  // Not merely holding: two sides that hold for another reason would answer each other for ever.
  const bool awaited_lease = in.holding() && !leased(now);
  in.filled(bytes);
  while (const auto header = in.next_header()) read(*header, now);
  // Old echoes that keep advancing show a stream that is slow, but moving. One alone may be a late
  // word of what arrived before a cut.
  if (stalled_since_ && echo_ > echo_before && std::exchange(crept_, true)) {
    stalled_since_ = now.running;
  }
  if (in.holding() && !leased(now)) probe(now);
  answer_due_ |= awaited_lease && leased(now);
  return echo_ > echo_before && now.real - echo_ < kLease;
}

void Link::read(const FrameHeader& header, Now now) {
  out.acknowledge(header.acked);
  peer_era_ = std::max(peer_era_, header.era);
  if (Time(header.stamp) > peer_stamp_) {
    peer_stamp_ = Time(header.stamp);
    peer_stamp_at_ = now;
  }
  const Time echo = std::clamp(Time(header.echo), kLongAgo, now.real);
  if (header.promise != 0) lease_until_ = std::max(lease_until_, echo + kLease);
  echo_ = std::max(echo_, echo);
  // A stale answer completes no round trip, so it would end the probing but not the suspicion.
  if (echo >= probed_at_ && !probe_due_ && now.real - echo < kLease) stalled_since_.reset();
  unacknowledged_ += sizeof(FrameHeader) + header.payload_bytes;
  answer_due_ |= header.probe != 0 || unacknowledged_ >= kAcknowledgeEvery;
}

void Link::restart() {
  in.restart();
  out.restart();
}

void Link::probe_at_once(Now now) {
  probe_due_ = true;
  if (stalled_since_) return;
  stalled_since_ = now.running;
  crept_ = false;
}

void Link::probe(Now now) {
  if (now.real - probed_at_ >= kProbeEvery) probe_at_once(now);
}

void Link::check(Now now) {
  if (now.real - echo_ >= kProbeEvery) probe(now);
}

void Link::tick(Now now) {
  const auto waiting = out.waiting_since();
  const bool overdue = waiting && now.running - *waiting >= kProbeEvery;
  if (stalled_since_ || overdue || in.holding()) probe(now);
  if (now.real - peer_stamp_at_.real > kIdleAfter) {
    in.trim();
    out.trim();
  }
}

// In running time, because a gap may be a jump of this clock, while the peer's lease stood still.
bool Link::promised(Now now) const { return now.running - promised_at_ < kPromise; }

void Link::start_era(std::uint32_t era, Now now) {
  era_ = era;
  withholding_ = false;
  probe_at_once(now);  // carries the news when contact returns
}

}  // namespace tidelock::protocol
