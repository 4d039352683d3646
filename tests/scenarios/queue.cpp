// Every other rank queues for rank 0's exclusive lock, which the last rank holds until it is
// struck, along with any of the waiters. `limit=` is the longest stall that passes, in seconds.
#include <thread>

#include "scenario.hpp"

using namespace test;

namespace {

constexpr int kBeat = 0;
constexpr int kServed = 1;
constexpr double kPlainTurn = 0.025;  // a longer gap between grants counts as a stall

// Watches rank 0's memory, so that every time is on one clock. The holder's last beat dates the
// fault to within a few milliseconds, and never late.
struct Watch {
  void run(const Window& window, const std::stop_token& stop) {
    for (Cell beat = 0, served = 0; !stop.stop_requested(); sleep_for(0.0005)) {
      const double time = now();
      if (window.peek(kBeat) != beat) {
        beat = window.peek(kBeat);
        last_beat = last_change = time;
        announce_work();
      }
      if (window.peek(kServed) == served) continue;
      if (served == 0) first_grant = time - last_beat;
      if (served == 0 || time - last_change > kPlainTurn) stalled += time - last_change;
      served = window.peek(kServed);
      last_change = time;
    }
  }

  double last_beat = 0;
  double last_change = 0;
  double first_grant = 0;
  double stalled = 0;
};

void hold_until_struck(Window& window) {
  for (const double end = now() + number("patience", 300); now() < end; sleep_for(0.002)) {
    window.add(0, kBeat, 1);
    if (window.flush(0) != MPI_SUCCESS) break;
  }
  CHECK_MSG(window.unlock(0) != MPI_SUCCESS, "the holder was never struck");
}

// Holds the lock across the network, so that granting it to a dead waiter would stall the queue.
// Returns the number drawn, or -1 if this rank turns out to be among the struck.
Cell take_turn(Window& window, int* reports_seen) {
  std::vector<Report> reports;
  Cell drawn = -1;
  if (window.lock(0) != MPI_SUCCESS) return -1;
  window.try_reports(0, &reports);
  *reports_seen = static_cast<int>(reports.size());
  window.get(0, kServed, &drawn);
  if (reports.empty() ? window.flush(0) : MPIX_Win_repaired(window.win, 0)) drawn = -1;
  window.put(0, kServed, drawn + 1);
  return window.unlock(0) == MPI_SUCCESS ? drawn : -1;
}

}  // namespace

CASE(queue) {
  Window window;
  const int holder = ranks - 1;
  if (me == holder) window.hold(0);
  Watch watch;
  std::jthread watcher;
  if (me == 0)
    watcher = std::jthread([&](const std::stop_token& stop) { watch.run(window, stop); });
  announce_ready();
  if (me == holder) hold_until_struck(window);
  int reports = 0;
  const Cell drawn = me == 0 || me == holder ? -1 : take_turn(window, &reports);

  const Survivors survivors;
  const std::vector<double> draws = survivors.gather(static_cast<double>(drawn));
  const double all_reports = survivors.reduce(reports, MPI_SUM);
  if (me != 0) return;
  watcher = {};
  const bool served_once = static_cast<int>(draws.size()) == survivors.size - 1 &&
                           std::ranges::adjacent_find(draws) == draws.end();
  verdict("queue", served_once && all_reports >= 1 && watch.stalled < number("limit", kBound),
          {{"lost", ranks - survivors.size},
           {"served", draws.size()},
           {"reports", all_reports},
           {"first_grant_s", watch.first_grant},
           {"stalled_s", watch.stalled},
           {"drained_s", watch.last_change - watch.last_beat}});
}
