// Decides, from what the agents report, whether the job has ended and with what result. No I/O.
#pragma once

#include <set>

#include "launch/link/json.hpp"
#include "launch/link/output_state.hpp"

namespace tidelock::launch {

class JobResult {
 public:
  // What the launcher has heard from one machine's agent, when it stops listening.
  struct LastWord {
    MachineId machine = 0;
    std::string name;
    bool has_ended = false;
    bool hung_up = false;  // as it does when it dies
    OutputState output = OutputState::kOpen;
    bool finalized = false;  // its last rank to end had
  };

  // `machines` is how many of the job's machines this launcher started.
  JobResult(std::size_t machines, bool is_ensemble)
      : machines_(machines), is_ensemble_(is_ensemble) {}

  void expect_another() { ++machines_; }
  // A machine has ended, with its engine's outcome or with "lost".
  void add(const std::string& host, const Json& outcome);
  // One machine knows enough to fail the job, whatever the others conclude.
  void note_flaw(const Json& flaw);
  // Fails the job unless the output of ranks that ended is known to be safe. Returns the machines
  // that were not lost, and whose end is unheard.
  Strings account_for_output(const std::vector<LastWord>& hosts, bool leftovers_matter);
  // Others have gone on without that machine, so its giving up on them says nothing of the job.
  void outlived(const std::string& host);
  bool is_outlived(const std::string& host) const { return outlived_.contains(host); }
  // With the hosts that have joined by themselves, when the launcher has no others.
  void note_contact(bool has_contact) { has_contact_ = has_contact; }
  // The launcher ends the job itself. The first such verdict stands.
  void impose(int status, const std::string& reason);
  // The same, but the job is left to end by itself.
  void foretell(const Json& verdict) { foretold_ = verdict; }

  // The result can no longer change, so machines that are still there are only leftovers.
  bool settled() const { return imposed_ || majority_; }
  const std::optional<Json>& imposed() const { return imposed_; }
  const std::optional<Json>& foretold() const { return foretold_; }
  bool has_majority() const { return majority_.has_value(); }
  bool has_verdict() const { return verdict() != nullptr; }
  // Of the machines that have not ended, `stopped` are stopped and `silent` cannot be heard.
  bool nothing_runs(std::size_t stopped, std::size_t silent) const;
  Json get() const;

 private:
  const Json* verdict() const;
  Json own_account() const;
  void doubt_output(const std::string& why);

  std::size_t machines_;
  bool is_ensemble_;
  bool has_contact_ = true;
  std::size_t ended_ = 0;
  std::optional<Json> majority_;
  std::vector<std::pair<std::string, Json>> minorities_;  // in order of arrival
  std::optional<Json> expelled_;
  std::set<std::string> outlived_;
  std::optional<Json> imposed_;
  std::optional<Json> foretold_;
  std::optional<Json> flaw_;
};

}  // namespace tidelock::launch
