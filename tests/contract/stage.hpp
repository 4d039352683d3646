// How the ranks of a contract test order their steps and inject faults without calling MPI, which
// would itself wait for grants and fail on deaths. Cues are files in the folder `cues=`.
#pragma once

#include <string>

#include "harness/window.hpp"

namespace test {

// The four roles. `swap=1` exchanges the ranks of the holder and the next holder, so that either
// can share the target's machine.
inline constexpr int kTarget = 0;
inline int holder = 1;
inline int next = 2;
inline constexpr int kBystander = 3;

inline constexpr double kBound = 5;  // seconds, from the fault
// For a request, an operation or the word of a flush to leave by itself. The contract says 50 ms.
inline constexpr double kLeavesWithin = 0.5;
// How long a case watches for something that must not happen.
inline constexpr double kQuiet = 0.5;
inline constexpr Cell kUntouched = 0x5a5a5a5a5a5a5a5a;

void cue(const std::string& name, double value = now());
bool cued(const std::string& name);
double await(const std::string& name);
// A barrier that no fault can fail, as long as every rank reaches it.
void meet(const std::string& name);

// The observations below make no MPI call, and so neither send anything nor wait for a grant.
// These two ask `tidelock status`, which is slow while a machine is silent.
// The target has the rank's request, and somebody is waiting for its lock.
void await_queued(int rank);
// The rank has long been in a send, a receive, a collective, a fence, MPIX_Comm_spare or a wait
// for an intent.
void await_waiting(int rank);
// For the calls that the status does not show. A thread gives this cue just before its call...
void cue_call(const std::string& name);
// ...and this returns once that thread is asleep.
void await_blocked(const std::string& name);
// The pause or freeze has taken hold of every thread.
void await_stopped(int victim, const std::string& kind);

// A window that every rank has finished creating before any goes on.
struct StagedWindow : Window {
  explicit StagedWindow(MPI_Aint size = 4096) : Window(size) {
    static int windows = 0;
    meet("window" + std::to_string(++windows));
  }
};

// Faults: kill and pause strike one process; crash, freeze and isolate strike its machine.
inline std::string fault() { return option("fault", "kill"); }
inline bool is_fatal(const std::string& kind) { return kind == "kill" || kind == "crash"; }
// Also gives the cue "fault", and returns its time. Another process's stop or cut is complete by
// then. Its death may not be, so that calls can race with it.
double inject(int victim, const std::string& kind = fault());
// Ends a fault that can end, and must have lasted. Also gives the cue "woken", and returns its
// time.
double wake(int victim, const std::string& kind = fault());
// Says that the rank must not finish.
void doom(int rank);
bool process_lives(int rank);
bool same_machine(int a, int b);
int cause_of(const std::string& kind);

template <class Condition>
void poll_until(const std::string& what, Condition condition) {
  const double began = now();
  while (!condition()) {
    CHECK_MSG(now() - began < 90, "waited in vain for %s", what.c_str());
    sleep_for(0.002);
  }
}

// Returns once MPI has told this rank of the other's failure.
void await_failure(int rank);
// The same, and once the target has been told too: its machine may hear later than this one. The
// target must also call this.
void await_failure_at_target(int rank);
// This rank's view of another, as MPIX_Comm_rank_state gives it.
int state_of(int rank);
// Watches this rank's own memory.
void await_cell(const Window& window, int cell, Cell value);

// Locks the target in the way that `lock=` names: exclusive, shared, nocheck or all.
void open_epoch(const Window& window);
int close_epoch(const Window& window);
// Locks the target exclusively, and returns the reports that the grant came with.
std::vector<Report> take_over(const Window& window);
// Returns once the holder has been killed, with its write of 7 to cell 1 unacknowledged and
// reported.
void leave_report(Window& window);

#define CHECK_WITHIN(seconds, since) \
  CHECK_MSG(test::now() - (since) < (seconds), "took %.3f s", test::now() - (since))
// A holder that is cut off keeps running, and may first find that its target does not answer.
#define CHECK_LOCK_LOST(call)                                                        \
  do {                                                                               \
    const int code_ = (call);                                                        \
    if (test::fault() != "isolate" || error_class_of(code_) != MPIX_ERR_UNREACHABLE) \
      check_class(__FILE__, __LINE__, #call, code_, MPIX_ERR_LOCK_LOST);             \
  } while (false)
#define CHECK_RANGES(actual, ...)                                              \
  CHECK_MSG((actual) == (test::Ranges{__VA_ARGS__}), "ranges %s, expected %s", \
            test::describe(actual).c_str(), test::describe(test::Ranges{__VA_ARGS__}).c_str())

}  // namespace test
