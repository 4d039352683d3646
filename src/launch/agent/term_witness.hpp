// Tells whether a SIGTERM that an agent got went to its ranks as well, as a scheduler's does and
// that of `pkill -f mpiexec` does not. The kernel keeps no record of it, so an idle process that
// looks like the ranks stands among them, and dies of that signal alone.
#pragma once

#include "base/fd.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {

class TermWitness {
 public:
  // It joins the process group `group`, and has `command` among its arguments.
  TermWitness(pid_t group, const Strings& command);
  ~TermWitness();
  TermWitness(const TermWitness&) = delete;
  TermWitness& operator=(const TermWitness&) = delete;

  pid_t pid() const { return pid_; }
  // Whether this change in a child is the witness's death by SIGTERM.
  bool testifies(pid_t pid, int wait_status);

 private:
  Fd input_;  // it waits for the end of this
  pid_t pid_ = 0;
};

}  // namespace tidelock::launch
