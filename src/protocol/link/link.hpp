// The stream of records between this engine and one other: once each and in order, across any
// number of connections, and under a lease.
//
// The lease keeps an abandoned request from landing late. Each frame echoes the other side's clock,
// and promises not to give up on it for kPromise. The other side acts on requests only within
// kLease of the echoed instant. Past that it holds them and probes, and the answer says whether
// they were abandoned. Only the rates of the two clocks matter.
#pragma once

#include "protocol/link/inbound.hpp"
#include "protocol/link/outbound.hpp"

namespace tidelock::protocol {

class Link {
 public:
  static constexpr Time kLease = 850ms;
  // Longer by what a jump of the clock can add to the running time, and by 15% for its rate.
  static constexpr Time kPromise = kLease + 350ms;
  static constexpr Time kProbeEvery = 500ms;

  explicit Link(std::uint32_t era) : era_(era) {}

  // Space for one record, valid until the next call.
  std::byte* append(std::size_t bytes, Now now) {
    if (!out.fits(bytes)) seal(now);
    return out.append(bytes);
  }
  // Turns the records, and any probe or answer that is due, into a frame for `out`.
  void flush(Now now);
  // Takes in bytes that were written to in.space(). `now` must be read after they were.
  // Returns whether they completed a round trip that began moments ago.
  bool received(std::size_t bytes, Now now);
  // A new connection has replaced the old one.
  void restart();
  void tick(Now now);

  bool leased(Now now) const { return now.real < lease_until_; }
  std::uint32_t peer_era() const { return peer_era_; }

  void probe_at_once(Now now);
  // The same, unless there has been a probe lately.
  void probe(Now now);
  // The same, unless there has been a probe or a round trip lately.
  void check(Now now);
  bool frame_due() const { return probe_due_ || answer_due_; }
  // The running time since which a probe has gone unanswered.
  std::optional<Time> stalled_since() const { return stalled_since_; }

  // Giving up takes two steps: stop promising, and when the last promise has run out, start an era.
  void withhold_promises(bool withhold) {
    answer_due_ |= withholding_ && !withhold;  // the peer may be waiting for a lease
    withholding_ = withhold;
  }
  bool promised(Now now) const;
  void start_era(std::uint32_t era, Now now);

  Inbound in;
  Outbound out;

 private:
  void seal(Now now);
  void read(const FrameHeader& header, Now now);

  std::uint32_t era_;
  std::uint32_t peer_era_ = 0;

  Time peer_stamp_ = kLongAgo;             // on the peer's clock
  Now peer_stamp_at_{kLongAgo, kLongAgo};  // when it arrived
  Time promised_at_ = kLongAgo;            // in running time
  bool withholding_ = false;

  Time echo_ = kLongAgo;  // the newest of our stamps that has come back
  Time lease_until_ = kLongAgo;
  Time probed_at_ = kLongAgo;
  std::optional<Time> stalled_since_;
  bool crept_ = false;  // the echo has advanced during this stall

  std::size_t unacknowledged_ = 0;  // bytes received since our last frame
  bool probe_due_ = false;
  bool answer_due_ = false;
};

}  // namespace tidelock::protocol
