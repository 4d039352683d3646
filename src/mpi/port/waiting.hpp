// Says whom a blocking call is waiting for, once that has lasted long enough for someone to ask.
#pragma once

#include <vector>

#include "mpi/port/port.hpp"
#include "wire/wait_notice.hpp"

namespace tidelock::mpi::port {

using wire::Activity;

struct Awaited {
  Activity activity = Activity::kRequest;
  std::vector<Rank> ranks;  // of the world
};

// For a wait that the engine can describe by itself, and of which it needs only the length.
inline Awaited undescribed() { return {Activity::kNone}; }

// Lasts as long as one blocking call.
class Waiting {
 public:
  Waiting() = default;
  ~Waiting() {
    noted_ = began_;
    if (posted_) post({Activity::kNone});
  }
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;

  // Call before each wait(). `describe` returns an Awaited, and runs about twice a second.
  template <class Describe>
  void note(Describe describe) {
    if (is_due()) post(describe());
  }

 private:
  bool is_due();
  void post(const Awaited& awaited);

  Time began_{};
  Time noted_{};
  bool posted_ = false;
};

template <class Done, class Describe>
void wait_until(Done done, Describe describe) {
  for (Waiting waiting; !done(); wait()) waiting.note(describe);
}

}  // namespace tidelock::mpi::port
