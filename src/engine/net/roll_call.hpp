// The start of a job: its machines find each other and agree on a key for this run alone.
#pragma once

#include "base/job.hpp"

namespace tidelock::engine {

// Blocks until every machine has answered on `datagram_socket`, and returns the session key. A
// machine that starts after the job has formed never learns it. Throws std::runtime_error, with a
// message for the user, if the job cannot form within `limit`.
Key roll_call(int datagram_socket, const Job& job, MachineId self, const Key& job_key, Time limit);

}  // namespace tidelock::engine
