// Making a queue ready for a job: a new one, or one that an earlier job has left.
#pragma once

#include <stdexcept>

#include "protocol/queue/host.hpp"

namespace tidelock::protocol::queue {

// The call does not suit the queue, and has changed nothing. The text follows the queue's name.
struct Refusal : std::invalid_argument {
  using std::invalid_argument::invalid_argument;
};

// Throws Refusal if a later release has made the queue.
Header read_header(Host& host);
// For a drop. From then on, no take in this job gets a task.
Header close(Host& host, Word job);

// Throws Refusal unless the job may use a queue that has this header with that layout.
void check_layout(const Header& header, const Layout& layout, Word job);

// Returns a header of this job. Any number of ranks may call this at once.
Header open(Host& host, const Layout& layout, Word job, std::int64_t seats);

}  // namespace tidelock::protocol::queue
