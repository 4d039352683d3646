// Records and words the events.
#include "report/events.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>

#include "world.hpp"

namespace ensemble::events {
namespace {

List list{};

void record(const Event& event) {
  // Each captain finds the queue's new host; one line is enough, and the summary has it.
  if (event.kind != Event::kQueueMoved) {
    fmt::print(stderr, "{:7.2f} s  rank {}: {}\n", event.time, world_rank(), describe(event));
  }
  auto* free = std::ranges::find(list, Event::kNone, &Event::kind);
  const auto is_same_move = [&](const Event& old) {
    return old.kind == Event::kQueueMoved && event.kind == old.kind && event.rank == old.rank;
  };
  if (std::any_of(list.begin(), free, is_same_move)) return;
  if (free != list.end()) *free = event;
}

std::string_view name_of([[maybe_unused]] int cause) {
#ifdef TIDELOCK
  if (cause == MPIX_RECLAIM_FAILED) return "failed";
  if (cause == MPIX_RECLAIM_PAUSED) return "paused";
  if (cause == MPIX_RECLAIM_UNREACHABLE) return "unreachable";
#endif
  return "held too long";
}

}  // namespace

const List& seen() { return list; }

std::string describe(const Event& event) {
  if (event.kind == Event::kDropped)
    return fmt::format("rank {}'s group goes on without it", event.rank);
  if (event.kind == Event::kQueueMoved) return fmt::format("a queue is now on rank {}", event.rank);
  if (event.kind == Event::kResumed)
    return fmt::format("member {} resumes from its checkpoint at step {}", event.rank,
                       event.target);
  return fmt::format("reclaimed rank {}'s {} lock from rank {} ({}); erased {} bytes", event.target,
                     event.window.data(), event.rank, event.cause.data(), event.erased_bytes);
}

void dropped(int rank) { record({.time = now(), .kind = Event::kDropped, .rank = rank}); }

void queue_moved(int host) { record({.time = now(), .kind = Event::kQueueMoved, .rank = host}); }

void resumed(int member, int step) {
  record({.time = now(), .kind = Event::kResumed, .rank = member, .target = step});
}

void reclaimed(const char* window, int target, int origin, int cause, std::size_t erased_bytes) {
  Event event{now(), Event::kReclaimed, origin, target, static_cast<std::int32_t>(erased_bytes)};
  std::string_view(window).copy(event.window.data(), event.window.size() - 1);
  name_of(cause).copy(event.cause.data(), event.cause.size() - 1);
  record(event);
}

}  // namespace ensemble::events
