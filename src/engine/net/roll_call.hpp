// The start of a job: its machines find each other and agree on a key for this run alone.
#pragma once

#include <functional>
#include <optional>

#include "engine/net/session.hpp"

namespace tidelock::engine {

// What must be the same on every machine, beside the Job.
struct Launch {
  std::string programs;
  std::string scheduler_job;

  // These two are for a job with a folder, which its first machine has marked with the run's name.
  // Each other machine counts as present once it has checked that name. The check throws
  // std::runtime_error.
  std::optional<Key> run;
  std::function<void(const Key&)> check_run;
};

// Blocks until every machine has answered on `datagram_socket`. A machine that starts after the job
// has formed never learns the session key. Throws std::runtime_error, with a message for the user,
// if the job cannot form within `limit`.
Session roll_call(int datagram_socket, const Job& job, MachineId self, const Key& job_key,
                  Time limit, const Launch& launch = {});

}  // namespace tidelock::engine
