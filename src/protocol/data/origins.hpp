// What an origin's engine tells its targets about it: that it is paused, running or dead, or that
// it has heard of a lock's revocation. Each word follows all that the origin has published.
#pragma once

#include "protocol/data/fences.hpp"
#include "protocol/data/outboxes.hpp"

namespace tidelock::protocol::data {

class Origins {
 public:
  Origins(const Context& context, Handlers& handlers, Links& links, LocalRanks& ranks,
          Router& router, Outboxes& outboxes, Fences& fences);

  // Where the word of a rank's state lies in a link's stream.
  struct Notice {
    LinkId link;
    std::uint64_t frame_start = 0;
  };

  // Tells every target that the rank has used.
  std::vector<Notice> tell_targets(Turn& turn, Rank rank, wire::Condition condition);
  // Tells that machine too that the rank has failed, unless it has been told.
  void ensure_final_records(Turn& turn, Rank rank, MachineId machine);
  // The machines that have yet to act on their notice, which follows all that the rank had sent.
  std::vector<MachineId> still_owed(const std::vector<Notice>& notices);

 private:
  std::optional<Notice> tell_machine(Turn& turn, const LocalRank& origin, MachineId machine,
                                     wire::Condition condition);
  void take_state(Turn& turn, const SharedLink& from, const wire::Record& record);
  void take_revoke(Turn& turn, const wire::Record& request);
  void take_revoke_done(Turn& turn, const wire::Record& record);
  void end_revocation(Turn& turn, const wire::Header& done, std::uint64_t epoch);

  const Context& context_;
  Links& links_;
  LocalRanks& ranks_;
  Router& router_;
  Outboxes& outboxes_;
  Fences& fences_;
};

}  // namespace tidelock::protocol::data
