// The stream of records between this engine and one other: once each and in order, across any
// number of connections, and under a lease.
//
// The lease keeps an abandoned request from landing late. Each frame echoes the other side's clock,
// and promises not to give up on it for kPromise. The other side acts on requests only within
// kLease of the echoed instant. Past that it holds them and probes, and the answer says whether
// they were abandoned. The clocks are those of lease_clock.hpp.
#pragma once

#include "protocol/link/bypass.hpp"
#include "protocol/link/inbound.hpp"
#include "protocol/link/lease_clock.hpp"
#include "protocol/link/outbound.hpp"
#include "protocol/link/repeater.hpp"
#include "protocol/link/squeezer.hpp"
#include "protocol/link/stuck_clock.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol {

class Link {
 public:
  static constexpr std::size_t kAcknowledgeEvery = 256 * 1024;

  // All the links of a machine share one clock.
  Link(std::uint32_t link_generation, LeaseClock& clock, std::size_t machines,
       DatagramTerms terms = {})
      : bypass(terms),
        clock_(clock),
        pace_(timing::retry_pace(machines)),
        link_generation_(link_generation) {}

  // The least time between two tries that bring no answer.
  Time pace() const { return pace_; }
  // A new connection carries the link, from its first frame that is not known to have arrived.
  void connected(Now now);

  // Space for one record, valid until the next call.
  std::byte* append(std::size_t bytes, Now now) {
    make_room(bytes, now);
    return out.append(bytes);
  }
  // Has the next records, up to that many bytes, share a frame.
  void make_room(std::size_t bytes, Now now) {
    if (!out.fits(bytes)) seal(now);
  }
  // Turns the records, and any probe or answer that is due, into a frame for `out`.
  void flush(Now now, bool lacks_no_end = false);
  // Takes in whole frames, which must last until in.keep(). `now` must be read after they came.
  void received(Bytes frames, Now now);
  // Of in.front(), only `rest` is left.
  void acted_on_all_but(Bytes rest);
  // Whether a round trip that began moments ago has ended since the last call, and `within` that.
  bool take_round_trip(Now now, Time within) {
    return now.real - std::exchange(round_trip_at_, kLongAgo) <= within;
  }
  void tick(Now now);

  // Any other link may end the lease, so ask just before acting.
  bool leased(Now now) const { return clock_.read(now) < lease_until_; }
  std::uint32_t peer_link_generation() const { return peer_link_generation_; }

  // The record that was appended last is an End.
  void note_end() { end_unsealed_ = true; }

  // The newest of our stamps that the peer had seen when it sent a frame of peer_link_generation().
  // One that came with an End, or behind it, counts only once that has been acted on.
  Time echo() const { return in.delivered() < last_end_ ? echo_before_end_ : echo_; }
  // One that counts for the peer's other links too, since no End can be on its way by those alone.
  Time echo_for_all() const { return in.delivered() < last_end_ ? kLongAgo : echo_for_all_; }
  // Has the peer answer a frame that is stamped no earlier than `stamp`, which has passed.
  void ask_for_echo(Time stamp) { echo_wanted_ = std::max(echo_wanted_, stamp); }
  bool awaits_echo() const { return echo_ < echo_wanted_; }

  void probe_at_once(Now now);
  // The same, unless there has been a probe lately.
  void probe(Now now);
  // The same, unless there has been a probe or a round trip lately.
  void check(Now now);
  void answer() { answer_due_ = true; }
  // The same once all of in.front() has been acted on, so that the answer acknowledges it.
  void acknowledge_front() { front_awaits_answer_ = true; }
  bool frame_due() const { return probe_due_ || answer_due_ || must_ask(); }
  // The running time since which a probe has gone unanswered and nothing has moved. A new
  // connection may help then.
  std::optional<Time> stalled_since() const { return stalled_since_; }
  // The running time since which it has been unable to carry epochs, even if something moves.
  std::optional<Time> stuck_since() const { return stuck_.since(); }
  // The latest that has ended.
  Time round_trip() const { return round_trip_; }
  // Whether it has waited for longer than a lease, even if work explains that.
  bool is_late(Time running) const { return stuck_.is_late(running); }
  bool is_limping(Time running) const { return stuck_.is_limping(running); }
  // Its connection has carried more than probes, so a new one would do no better.
  void moved(Time running) {
    if (stalled_since_) stalled_since_ = running;
  }
  // It has carried something, however little. Behind a full path, no more can be asked of it.
  void stirred(Time running) {
    if (behind_full_path_) moved(running);
    stuck_.stirred(running);
  }
  // Says in each tick whether a full path explains its delays: see PathLoad.
  void set_behind_full_path(bool is_behind, Time running);
  bool is_behind_full_path() const { return behind_full_path_; }
  bool was_behind_full_path(Time running) const {
    return running - behind_full_path_at_ < timing::kFullPathMemory;
  }
  // Says in each tick whether its records are to wait: see Sounder.
  void hold_back(bool holds) {
    answer_due_ |= out.is_held_back() && !holds;  // so that they leave
    out.hold_back(holds);
  }
  void set_lossy(bool is_lossy) { stuck_.set_lossy(is_lossy); }
  bool is_stalled(Now now) const {
    return stalled_since_ && now.running - *stalled_since_ >= timing::kProbeEvery;
  }

  void announce_crowd(bool crowded) { crowded_ = crowded; }
  bool announces_crowd() const { return crowded_; }
  bool peer_is_crowded(Now now) const {
    return peer_crowded_ && now.real - peer_stamp_at_.real < timing::kCrowdMemory;
  }
  // What its frames say of the sender: see FrameHeader.
  void set_load(bool is_behind, bool is_full) {
    load_ = (is_behind ? FrameHeader::kBehind : 0) | (is_full ? FrameHeader::kFull : 0);
  }
  bool peer_is_full() const { return (peer_load_ & FrameHeader::kFull) != 0; }
  bool peer_is_behind(Now now, Time within) const {
    return (peer_load_ & FrameHeader::kBehind) != 0 && now.real - peer_stamp_at_.real < within;
  }
  // The age of the newest frame that has come.
  Time transit(Now now) const { return clock_.read(now) - peer_stamp_; }

  // Giving up takes two steps: stop promising, and when the last promise has run out, start a link
  // generation.
  void withhold_promises(bool withhold) {
    answer_due_ |= withholding_ && !withhold;  // the peer may be waiting for a lease
    withholding_ = withhold;
  }
  bool promised(Now now) const;
  void start_link_generation(std::uint32_t link_generation, Now now);

  Inbound in;
  Outbound out;
  Bypass bypass;
  Repeater repeater;
  Squeezer squeezer;

 private:
  bool must_ask() const { return echo_wanted_ > std::max(asked_at_, echo_); }
  void seal(Now now, std::uint8_t ends = 0);
  void take(Bytes frames, Now now);
  void read(const FrameHeader& header, Now now);
  void note_answer(Now now);

  LeaseClock& clock_;
  const Time pace_;
  bool was_connected_ = false;
  std::uint32_t link_generation_;
  std::uint32_t peer_link_generation_ = 0;

  Time peer_stamp_ = kLongAgo;             // on the peer's clock
  Now peer_stamp_at_{kLongAgo, kLongAgo};  // when it arrived
  Time promised_at_ = kLongAgo;            // in running time
  bool withholding_ = false;
  bool crowded_ = false;
  bool peer_crowded_ = false;
  std::uint8_t load_ = 0;
  std::uint8_t peer_load_ = 0;
  bool behind_full_path_ = false;
  Time behind_full_path_at_ = kLongAgo;

  bool end_unsealed_ = false;
  std::uint64_t last_end_ = 0;  // the sequence number of the last frame that has come with one

  // These seven are on the lease clock.
  Time echo_ = kLongAgo;  // the newest of our stamps that has come back
  Time echo_before_end_ = kLongAgo;
  Time echo_for_all_ = kLongAgo;
  Time echo_wanted_ = kLongAgo;
  Time asked_at_ = kLongAgo;
  Time lease_until_ = kLongAgo;
  Time probed_at_ = kLongAgo;
  std::optional<Time> stalled_since_;
  bool crept_ = false;  // the echo has advanced during this stall
  StuckClock stuck_;
  Time round_trip_{};

  Time peer_probed_at_ = kLongAgo;  // in real time
  Time round_trip_at_ = kLongAgo;   // in real time
  std::size_t unacknowledged_ = 0;  // bytes acted on since our last frame
  bool probe_due_ = false;
  bool answer_due_ = false;
  bool front_awaits_answer_ = false;
};

}  // namespace tidelock::protocol
