// Which member of an ensemble runs next, where, and when the run is over. It does no I/O. A team is
// a member without a folder, under the rules in teams.cpp.
//
// Every machine has a copy. All begin with the same history and hear the same starts and ends, so
// any can take over the lead with nothing handed to it.
#pragma once

#include <set>

#include "protocol/attempt.hpp"
#include "protocol/ensemble/history.hpp"
#include "protocol/ensemble/suspicion.hpp"

namespace tidelock::protocol::ensemble {

class Scheduler final : public AttemptScheduler {
 public:
  class Host {
   public:
    virtual Date date() const = 0;
    virtual std::string machine_name(MachineId machine) const = 0;
    virtual bool is_held(std::uint32_t /*member*/) const { return false; }  // see Holds

    // The rest are for a folder, and are called only while this machine leads.
    // Whatever the folder lacks of the history must be written there.
    virtual void record_all(const History& /*history*/) {}
    // And so must the start or end of this member's last attempt.
    virtual void record(const Member& /*member*/) {}
    virtual bool has_recorded_all() const { return true; }
    // Why the folder cannot be written just now, or nothing.
    virtual std::string folder_trouble() const { return {}; }

   protected:
    ~Host() = default;
  };

  // `history` is as this run began.
  Scheduler(History history, bool leave_slow, Host& host);
  Scheduler(const Teams& teams, Host& host);

  void started(const AttemptStart& start) override;
  void ended(AttemptId id, const AttemptResult& result) override;
  void set_leading(bool leading) override;
  std::vector<AttemptStart> next(const std::vector<MachineOffer>& offers) override;
  std::optional<Ending> ending(const std::vector<MachineOffer>& offers) override;
  void rehome(std::uint32_t team, MachineId from, MachineId to) override;
  std::optional<Ending> failure() const override { return failure_; }

  const History& history() const { return history_; }
  const Tally& tally() const { return tally_; }
  bool is_leading() const { return is_leading_; }
  // A guess, from the members that this run has done.
  std::optional<Time> time_left() const;

 private:
  void note(std::uint32_t index, const Attempt& attempt);
  void file_member(std::uint32_t index);
  void recall_excuse(std::uint32_t index, std::size_t machines);
  // teams.cpp
  bool has_teams() const { return !homes_.empty(); }
  void team_ended(AttemptId id, const AttemptResult& result);
  std::vector<AttemptStart> next_teams(std::vector<MachineOffer> offers) const;
  std::optional<Ending> end_of_wait() const;

  History history_;
  const bool leave_slow_;
  Host& host_;
  bool is_leading_ = false;
  std::set<std::uint32_t> waiting_;
  std::set<std::uint32_t> running_;
  Suspicion suspicion_;
  std::string unrunnable_;  // why, if the last attempt could not start the program
  Tally tally_;
  Date time_used_ = 0;  // by the attempts that have ended in this run
  std::uint32_t done_before_ = 0;
  std::vector<std::vector<SlotRun>> homes_;  // by team: the slots of its latest attempt
  std::set<MachineId> relieved_;  // those that have shared out their teams, on either side
  Date last_end_ = 0;             // of a team's attempt
  std::optional<Ending> failure_;
};

}  // namespace tidelock::protocol::ensemble
