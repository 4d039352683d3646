// What this rank saw go wrong: printed as it happens, and kept for the summary.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

namespace ensemble::events {

struct Event {
  enum Kind : std::int32_t { kNone, kDropped, kReclaimed, kQueueMoved, kResumed };

  double time;
  Kind kind;
  std::int32_t rank;    // who was dropped, lost the lock, or now hosts a queue; or the member
  std::int32_t target;  // or the step. The rest is for kReclaimed
  std::int32_t erased_bytes;
  std::array<char, 8> window;
  std::array<char, 16> cause;
};

// The first events only: the list has a fixed size so that it can be copied with one put.
using List = std::array<Event, 24>;
const List& seen();
std::string describe(const Event& event);

void dropped(int rank);
void reclaimed(const char* window, int target, int origin, int cause, std::size_t erased_bytes);
void queue_moved(int host);
void resumed(int member, int step);

}  // namespace ensemble::events
