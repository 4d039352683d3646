// Finds the job that the user means, and gets one machine's description of it.
#pragma once

#include "launch/link/survey.hpp"
#include "launch/watch/registry.hpp"

namespace tidelock::launch {

inline constexpr Time kAnswerWithin = 2s;

struct Choice {
  std::string job;
  std::string host;
  std::uint16_t port = kDefaultPort;
  std::string key_file;
};

struct Contact {
  Key key{};
  Json job;  // the answer to "job"

  std::vector<MachineId> machines_in(const Strings& states) const;
  std::vector<Callee> callees(const std::vector<MachineId>& machines) const;
};

// The jobs that this host knows of, less those that turn out to have ended.
std::vector<JobNote> running_jobs();
// Throws UserError.
Contact contact_job(const Choice& choice);

// For an ensemble, only the ranks of the attempts that run.
std::map<Rank, MachineId> machines_by_rank(const Json& job);

}  // namespace tidelock::launch
