#include "protocol/link/link.hpp"

#include <algorithm>

#include "base/invariant.hpp"

namespace tidelock::protocol {

void Link::connected(Now now) {
  out.restart();
  probe_due_ |= stalled_since_.has_value();  // the last probe may be too old to earn a lease
  stirred(now.running);
  if (std::exchange(was_connected_, true)) return;
  // No probe could leave until now, and the handshake has shown that the two can talk.
  moved(now.running);
  stuck_.connected_at_last(now.running);
}

void Link::set_behind_full_path(bool is_behind, Time running) {
  behind_full_path_ = is_behind;
  if (!is_behind) return;
  behind_full_path_at_ = running;
  stuck_.excuse_by_work(running);
}

void Link::flush(Now now, bool lacks_no_end) {
  if (out.has_open_frame() || frame_due()) seal(now, lacks_no_end ? FrameHeader::kLacksNoEnd : 0);
}

void Link::seal(Now now, std::uint8_t ends) {
  if (std::exchange(end_unsealed_, false)) ends |= FrameHeader::kHasEnd;
  if (!withholding_) promised_at_ = peer_stamp_at_.running;
  if (probe_due_) probed_at_ = clock_.read(now);
  const bool asks = probe_due_ || must_ask();
  if (asks) asked_at_ = std::max(asked_at_, clock_.read(now));
  FrameHeader header{.link_generation = link_generation_,
                     .acked = in.delivered(),
                     .stamp = clock_.stamp(now).count(),
                     .echo = peer_stamp_.count(),
                     .promise = !withholding_,
                     .probe = asks,
                     .crowded = crowded_,
                     .ends = ends,
                     .load = load_,
                     .arrived = in.taken()};
  bypass.describe(header, now.running);
  out.seal(header, now.running);
  unacknowledged_ = 0;
  probe_due_ = answer_due_ = false;
}

void Link::received(Bytes frames, Now now) {
  const Time echo_before = echo_;
  // Not merely holding: two sides that hold for another reason would answer each other for ever.
  const bool awaited_lease = in.holding() && !leased(now);
  for (; !frames.empty(); frames = in.next_set_aside()) take(frames, now);
  // Old echoes that keep advancing show a stream that is slow, but moving. One alone may be a late
  // word of what arrived before a cut.
  if (stalled_since_ && echo_ > echo_before && std::exchange(crept_, true)) {
    stalled_since_ = now.running;
  }
  if (echo_ > echo_before) note_answer(now);
  if (in.holding() && !leased(now)) probe(now);
  answer_due_ |= awaited_lease && leased(now);
}

void Link::note_answer(Now now) {
  const bool crowded = crowded_ || peer_crowded_;
  round_trip_ = clock_.read(now) - echo_;
  if (round_trip_ >= timing::kLease) {
    stirred(now.running);
    return stuck_.answered_late(now.running, crowded);
  }
  round_trip_at_ = now.real;
  stuck_.answered_in_time(now.running, crowded);
  if (stalled_since_) stuck_.probed(now.running);  // a newer probe is under way
}

void Link::take(Bytes frames, Now now) {
  for (Bytes rest = frames; const auto header = wire::take<FrameHeader>(rest); frames = rest) {
    invariant(header->payload_bytes <= rest.size(), "a transport passes on whole frames");
    if (in.take(*header, rest.first(header->payload_bytes))) {
      read(*header, now);
    } else {
      in.set_aside(header->sequence, frames.first(sizeof *header + header->payload_bytes));
    }
    rest = rest.subspan(header->payload_bytes);
  }
}

void Link::acted_on_all_but(Bytes rest) {
  invariant(in.holding() && rest.size() <= in.front().size(), "only what is held is acted on");
  const std::size_t bytes = in.front().size() - rest.size();
  in.consume(bytes);
  unacknowledged_ += bytes;
  if (rest.empty()) answer_due_ |= std::exchange(front_awaits_answer_, false);
  answer_due_ |= unacknowledged_ >= kAcknowledgeEvery;
}

void Link::read(const FrameHeader& header, Now now) {
  clock_.catch_up(Time(header.stamp), now);
  const Time clock = clock_.read(now);
  out.acknowledge(header.acked);
  out.note_arrived(header.arrived);
  bypass.read(header);
  peer_crowded_ = header.crowded != 0;
  peer_load_ = header.load;
  peer_link_generation_ = std::max(peer_link_generation_, header.link_generation);
  if (Time(header.stamp) > peer_stamp_) {
    peer_stamp_ = Time(header.stamp);
    peer_stamp_at_ = now;
  }
  if ((header.ends & FrameHeader::kHasEnd) != 0) {
    echo_before_end_ = this->echo();
    last_end_ = header.sequence;
  }
  const Time echo = std::clamp(Time(header.echo), kLongAgo, clock);
  if (header.promise != 0) lease_until_ = std::max(lease_until_, echo + timing::kLease);
  echo_ = std::max(echo_, echo);
  if ((header.ends & FrameHeader::kLacksNoEnd) != 0) echo_for_all_ = echo;
  // A stale answer completes no round trip, so it would end the probing but not the suspicion.
  if (echo >= probed_at_ && !probe_due_ && clock - echo < timing::kLease) stalled_since_.reset();
  invariant(lease_until_ <= echo_ + timing::kLease && echo_ <= clock,
            "a lease runs from a past echo");
  unacknowledged_ += sizeof(FrameHeader);
  if (header.probe != 0) peer_probed_at_ = now.real;
  answer_due_ |= header.probe != 0 || unacknowledged_ >= kAcknowledgeEvery;
}

void Link::probe_at_once(Now now) {
  probe_due_ = true;
  stuck_.probed(now.running);
  if (stalled_since_) return;
  stalled_since_ = now.running;
  crept_ = false;
}

// Probes must leave room for the round trip that they are after, however many machines wait for
// one.
void Link::probe(Now now) {
  const Time gap = stalled_since_ ? std::max(pace_, timing::kProbeEvery) : timing::kProbeEvery;
  if (clock_.read(now) - probed_at_ >= gap) probe_at_once(now);
}

void Link::check(Now now) {
  if (stalled_since_) {
    // While the peer probes, its frames show whether ours arrive.
    if (now.real - peer_probed_at_ > std::max(pace_, timing::kProbeEvery) + timing::kTick)
      probe(now);
  } else if (clock_.read(now) - echo_ >=
             std::clamp(pace_, timing::kProbeEvery, timing::kLatestProbe)) {
    probe(now);
  }
}

void Link::tick(Now now) {
  bypass.tick();
  const auto waiting = out.waiting_since();
  if (stuck_.since() && !stalled_since_) {
    probe_at_once(now);  // it has still to show that it has recovered
  } else if (in.holding()) {
    probe(now);
  } else if (stalled_since_ || echo_ < echo_wanted_ ||
             (waiting && now.running - *waiting >= timing::kProbeEvery)) {
    check(now);
  }
  if (now.real - peer_stamp_at_.real > timing::kIdleAfter) out.trim();
}

// In running time, because a gap may be a jump of this clock, while the peer's lease stood still.
bool Link::promised(Now now) const { return now.running - promised_at_ < timing::kPromise; }

void Link::start_link_generation(std::uint32_t link_generation, Now now) {
  invariant(link_generation > link_generation_ && withholding_ && !promised(now),
            "a link generation begins after the last promise");
  link_generation_ = link_generation;
  withholding_ = false;
  probe_at_once(now);  // carries the news when contact returns
}

}  // namespace tidelock::protocol
