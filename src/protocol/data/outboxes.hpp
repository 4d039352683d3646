// Whose records go next. A rank's records wait in its outbox while their link is congested, which
// bounds the engine's memory. The ranks that wait for one link stand in line, and take equal turns.
#pragma once

#include "protocol/data/backlogs.hpp"
#include "protocol/data/router.hpp"

namespace tidelock::protocol::data {

enum class Reach : std::uint8_t { kUntilCongested, kEverything };

class Outboxes {
 public:
  Outboxes(const Context& context, Chores& chores, EndLog& ends, Links& links, Backlogs& backlogs,
           LocalRanks& ranks, Router& router)
      : context_(context),
        chores_(chores),
        ends_(ends),
        links_(links),
        backlogs_(backlogs),
        ranks_(ranks),
        router_(router) {}

  // Passes on what a local rank has published. Returns whether there was any.
  bool drain(Turn& turn, Rank rank, Reach reach);
  // The same, if its outbox is locked. It may send one share to `admitted_to` without waiting.
  bool drain_locked(Turn& turn, LocalRank& sender, Reach reach,
                    const SharedLink* admitted_to = nullptr);
  // Passes on the last records of a rank that has ended.
  void close(Turn& turn, Rank rank);
  // The link's state must be locked.
  void move_line_if_due(SharedLink& shared, const Turn& turn);

 private:
  SharedLink* link_for(LocalRank& sender, const wire::Header& header);
  wire::Record send_share(Turn& turn, SharedLink& shared, LocalRank& sender, wire::Record record);
  bool set_aside(Turn& turn, SharedLink& shared, LocalRank& sender, const wire::Record& record);
  void send_set_aside(Turn& turn, LocalRank& sender, Reach reach, const SharedLink*& admitted_to);
  bool is_local_operation(const wire::Header& header) const;
  bool pass(Turn& turn, const wire::Record& record);
  bool must_wait(Turn& turn, SharedLink& shared, Rank sender, bool has_bulk);
  void move_line(Turn& turn, SharedLink& shared);

  const Context& context_;
  Chores& chores_;
  EndLog& ends_;
  Links& links_;
  Backlogs& backlogs_;
  LocalRanks& ranks_;
  Router& router_;
  std::atomic<std::size_t> bytes_aside_ = 0;
};

}  // namespace tidelock::protocol::data
