// What one thread of the data path has done and not yet sent, and the locks that it has kept from
// one record to the next. It holds none between its calls of the data path.
#pragma once

#include <utility>
#include <vector>

#include "base/buffer.hpp"
#include "base/mutex.hpp"
#include "protocol/now.hpp"

namespace tidelock::protocol::data {

struct LocalRank;
struct SharedLink;

struct Turn {
  // Takes the lock of a link's state or of an inbox, in place of any such that it has.
  void start_writing(Mutex& mutex) {
    if (writing == &mutex) return;
    stop_writing();
    mutex.lock();
    writing = &mutex;
  }
  void stop_writing() {
    if (writing != nullptr) std::exchange(writing, nullptr)->unlock();
  }

  Now now;
  Time served_at{};             // when a request, a reply or a message last came
  Time beat{};                  // the longest that it holds bulk back, if its worker runs rounds
  bool is_behind = false;       // many ranks are ready, and wait for that worker's core
  bool follows_copies = false;  // its last record was about early copies
  LocalRank* target = nullptr;  // whose server is locked
  Mutex* writing = nullptr;     // the lock of the space that was last handed out
  std::vector<SharedLink*> links;
  std::vector<LocalRank*> inboxes;
  Buffer loopback;  // engine-to-engine records for this machine itself
  Buffer recoded;   // the body of one operation, compressed or restored
  Buffer nowhere;   // takes records for links that are closed
};

}  // namespace tidelock::protocol::data

namespace tidelock::protocol {
using data::Turn;
}  // namespace tidelock::protocol
