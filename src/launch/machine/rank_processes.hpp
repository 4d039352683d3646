// Starts one machine's ranks from inside its engine's loop, and tells the engine their fate.
#pragma once

#include <map>

#include "engine/engine.hpp"
#include "launch/machine/rank_spec.hpp"
#include "launch/system/files.hpp"
#include "launch/system/process.hpp"

namespace tidelock::launch {

class RankProcesses {
 public:
  explicit RankProcesses(std::vector<RankSpec> specs);

  void prepare(engine::Engine& engine);
  void start();
  void tick(Time now);
  void attached(Rank rank, pid_t pid);

  // Signals the process that called MPI_Init, if any has. False if the rank is not running here.
  bool signal(Rank rank, int signal);
  void signal_all(int signal);
  // Asks each running rank to end, unless it has been asked before.
  void dismiss();
  // Once the engine has returned: dismisses the ranks that are left, and gives them a moment.
  void terminate();

 private:
  struct Process {
    RankSpec spec;
    pid_t child = 0;  // 0 before it starts and after it is reaped
    // The process that called MPI_Init, if the child is only a wrapper around it.
    pid_t inner = 0;
    Fd inner_watch;
    bool inner_running = false;
    std::optional<Time> inner_ended_at;
    bool stopped = false;
    bool dismissed = false;
    bool ended = false;
  };

  void start_some();
  void on_start_failure();
  void on_child(pid_t pid, int wait_status);
  void forget_inner(Process& process);
  void set_stopped(Process& process, bool stopped);
  void set_ended(Process& process, int wait_status);

  engine::Engine* engine_ = nullptr;
  std::map<Rank, Process> processes_;
  std::map<Rank, Process>::iterator next_to_start_;
  std::map<pid_t, Process*> by_child_;
  std::optional<Signals> child_signals_;
  Fd always_ready_;
  Pipe start_failures_;
  Time next_poll_{};
};

}  // namespace tidelock::launch
