// How much a link may queue. It may always queue a little, and more while that moves quickly and
// all links together stay within a budget.
#pragma once

#include "protocol/data/links.hpp"

namespace tidelock::protocol::data {

// A piece of a long put or message.
constexpr bool is_bulk(const wire::Header& header) { return header.body_bytes >= 60 * 1024; }

class Backlogs {
 public:
  Backlogs(const Context& context, Links& links) : context_(context), links_(links) {}

  // Whether local ranks must wait with their records for that link, whose state is locked.
  bool is_congested(const SharedLink& shared, const Turn& turn) const;
  // Whether some local ranks send bulk while others have short epochs. Short
  // records then pass the line, and bulk must wait while the link's window is full.
  bool favours_short_epochs(const Turn& turn) const;
  bool holds_bulk_back(const SharedLink& shared, const Turn& turn) const;
  // A local rank's record has been put on that link.
  void note_sent(SharedLink& shared, const wire::Header& header, Time& sent_bulk_at,
                 const Turn& turn);
  // For Server::Host: whether the target may send the origin another share of answers.
  bool has_room(Turn& turn, Rank origin, Rank target, std::uint64_t& place);

  // In each tick, the first is called for every open link, and then the second.
  void measure(SharedLink& shared);
  void end_tick();

 private:
  bool is_backed_up(const Outbound& out, std::size_t most, const Turn& turn) const;

  const Context& context_;
  Links& links_;
  std::size_t measured_ = 0;               // in this tick
  std::atomic<bool> over_budget_ = false;  // in the last
  // When a local rank last sent bulk, and when one that sends none then needed an answer.
  std::atomic<Time> bulk_at_ = kLongAgo;
  std::atomic<Time> short_epoch_at_ = kLongAgo;
};

}  // namespace tidelock::protocol::data
