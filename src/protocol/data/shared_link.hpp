// A link as the data path's threads share it: with its locks, its route and its line of senders.
#pragma once

#include <boost/container/flat_set.hpp>

#include "base/fifo.hpp"
#include "protocol/data/turn.hpp"
#include "protocol/link/bulk_window.hpp"
#include "protocol/link/link.hpp"
#include "protocol/link/series.hpp"
#include "wire/queue.hpp"

namespace tidelock::protocol::data {

// The way of a link's frames. A trunk is a link that carries those of others.
struct Route {
  std::optional<MachineId> relay;
  std::optional<MachineId> arrived_by;
  Time direct_until = kLongAgo;
  Time trunk_until = kLongAgo;
  bool batch_kept = false;  // in a trunk's open frame
  bool batch_under_way = false;

  void use_as_trunk(Time now) { direct_until = trunk_until = now + timing::kDirectFor; }
};

struct SharedLink {
  SharedLink(LinkId its_id, std::uint32_t link_generation, LeaseClock& clock, std::size_t machines,
             DatagramTerms terms, SeriesBudgets& budgets)
      : id(its_id),
        received(budgets.received),
        link(std::make_unique<Link>(link_generation, clock, machines, terms)),
        sent(budgets.sent) {}

  // The turn will send what the link has ready. It must hold `mutex`.
  void mark(Turn& turn) {
    if (std::exchange(to_flush, &turn) == &turn) return;
    turn.links.push_back(this);
    // The first tick after this still comes within the 50 ms in which every operation leaves.
    gathers_until = turn.beat != Time{} ? turn.now.real + turn.beat * 5 / 4 : Time{};
  }
  // Whether a turn is gathering a burst for it, and is not late.
  bool is_gathering(Now now) const { return to_flush != nullptr && now.real < gathers_until; }
  // Space for the record's body, with no End ahead of it. The link must be open.
  std::byte* start_record(const wire::Header& header, Now now) {
    return wire::start_record(link->append(wire::record_bytes(header.body_bytes), now), header);
  }

  const LinkId id;
  Mutex input_mutex;  // also keeps what link->in holds in place
  std::uint64_t deliveries = 0;
  bool is_ignored = false;  // since an amendment that was refused
  ReceivedSeries received;

  alignas(wire::kCacheLine) Mutex mutex;
  std::unique_ptr<Link> link;  // null once it is closed
  SentSeries sent;
  std::uint32_t reclaimed_link_generation = 0;  // the epochs of earlier ones have been reclaimed
  std::size_t log_sent = 0;                     // a position in the log of ends
  boost::container::flat_set<Rank> to_retry;    // whose servers wait for its next frame
  const Turn* to_flush = nullptr;               // a turn that will
  Time gathers_until{};
  bool is_pressed = false;  // it has records of the engine's own, which wait for no beat
  std::optional<Time> unhurried_since;  // it has answers that no turn is bound to send
  Route route;
  Fifo<Rank> line;                 // local ranks that found it congested
  std::uint64_t line_paid_at = 0;  // the bytes acknowledged when the line last moved
  BulkWindow bulk_window;
  std::uint64_t acknowledged_at_tick = 0;
  bool stands_still = false;  // nothing was acknowledged in the last tick
  bool input_queued = false;  // as chores
  bool line_queued = false;
};

}  // namespace tidelock::protocol::data
