// The keepers of one rank's intents, one for each of its windows.
#pragma once

#include <map>
#include <set>

#include "protocol/intent/keeper.hpp"

namespace tidelock::protocol::intent {

class Keepers {
 public:
  // `now` is the running time, which the host keeps current.
  Keepers(Host& host, const Time& now, Time hold_limit)
      : host_(host), now_(now), hold_limit_(hold_limit) {}

  void handle(const wire::Record& record);
  // Any rank may be named. Only the keepers' own matters.
  void rank_changed(Rank rank, wire::Condition condition);
  void withdraw(ContextId window);
  void tick();
  bool is_busy() const { return !busy_.empty(); }

 private:
  Member member_for(Rank rank, const wire::IntentRecord& record) const {
    return {host_, now_, hold_limit_, rank, record.window, record.term};
  }
  void hear(const wire::Record& record);
  void add_members(Rank rank, const wire::IntentRecord& record, Bytes ranks);
  void answer_without_window(const wire::Header& header, const wire::IntentRecord& record) const;

  Host& host_;
  const Time& now_;
  const Time hold_limit_;
  std::optional<Rank> rank_;  // once it has a window
  std::map<ContextId, Keeper> keepers_;
  std::set<ContextId> busy_;
};

}  // namespace tidelock::protocol::intent
