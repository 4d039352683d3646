// Says whom a blocking call is waiting for, once that has lasted long enough for someone to ask.
#pragma once

#include <vector>

#include "mpi/port/account.hpp"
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
  // For the answer of a window's target.
  explicit Waiting(Rank target) : is_labelled_(true) {
    idleness.use = Use::kAnswer;
    idleness.awaited = target < kMostRanks ? target : kNobody;  // a mirrored window
  }
  ~Waiting() {
    if (is_labelled_) idleness.use = Use::kOtherWait, idleness.awaited = kNobody;
    noted_ = began_;
    if (posted_) post({Activity::kNone});
  }
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;

  // Call before each wait(). `describe` returns an Awaited. It runs about twice a second, and
  // besides as often as the account of this rank's time can afford.
  template <class Describe>
  void note(Describe describe) {
    if (is_due()) post(describe());
    if (!idleness.can_afford_label() || idleness.use == Use::kAnswer) return;
    const Time began = read_clock();
    label(describe(), began);
  }

 private:
  bool is_due();
  void post(const Awaited& awaited);
  void label(const Awaited& awaited, Time began);

  Time began_{};
  Time noted_{};
  bool posted_ = false;
  bool is_labelled_ = false;
};

template <class Done, class Describe>
void wait_until(Done done, Describe describe) {
  for (Waiting waiting; !done(); wait()) waiting.note(describe);
}

}  // namespace tidelock::mpi::port
