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
// Long enough for a request to have reached its target on a busy host. The contract says 50 ms.
inline constexpr double kSettle = 0.5;
inline constexpr Cell kUntouched = 0x5a5a5a5a5a5a5a5a;

void cue(const std::string& name, double value = now());
bool cued(const std::string& name);
double await(const std::string& name);
// A barrier that no fault can fail, as long as every rank reaches it.
void meet(const std::string& name);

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
// Also gives the cue "fault", and returns its time.
double inject(int victim, const std::string& kind = fault());
// Ends a fault that can end. Also gives the cue "woken", and returns its time.
double wake(int victim, const std::string& kind = fault());
// Says that the rank is not expected to finish.
void doom(int rank);
bool process_lives(int rank);
bool same_machine(int a, int b);
int cause_of(const std::string& kind);

// Returns once MPI has told this rank of the other's failure.
void await_failure(int rank);
// The same, and once the target has been told too: its machine may hear later than this one. The
// target must also call this.
void await_failure_at_target(int rank);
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
