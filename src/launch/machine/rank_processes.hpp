// Starts one machine's ranks, and tells the engine their fate from inside its loop.
#pragma once

#include <map>

#include "base/clock.hpp"
#include "base/running_clock.hpp"
#include "engine/engine.hpp"
#include "launch/machine/other_mpi_trap.hpp"
#include "launch/machine/rank_starter.hpp"
#include "launch/system/files.hpp"
#include "launch/system/process.hpp"
#include "launch/system/process_state.hpp"

namespace tidelock::launch {

class RankProcesses {
 public:
  struct Handlers {
    // The process that a rank now is, or 0 once it has ended.
    std::function<void(Rank, pid_t)> moved;
    // A halt has lasted long enough to be told of, or such a halt is over (kNone).
    std::function<void(Rank, Halt, Time lasted)> halted;
  };

  struct View {
    Rank rank;
    pid_t pid;
    Halt halt;
    Time halted_for;
  };

  RankProcesses(std::vector<RankSpec> specs, Handlers handlers);

  void prepare(const Plan& plan, engine::Engine& engine);
  void start();
  void tick(Time now);
  void attached(Rank rank, pid_t pid);
  // Of the ranks that have started and not ended.
  std::vector<View> views() const;

  // Signals the process that called MPI_Init, if any has. False if the rank is not running here.
  bool signal(Rank rank, int signal);
  void signal_all(int signal);
  // Asks each running rank to end, unless it has been asked before.
  void dismiss();
  // Once the engine has returned: dismisses the ranks that are left, and gives them a moment.
  void terminate();

 private:
  struct Process {
    Rank rank = 0;
    std::shared_ptr<const Executable> executable;
    pid_t child = 0;  // 0 before it starts and after it is reaped
    // The process that called MPI_Init, if the child is only a wrapper around it.
    pid_t inner = 0;
    Fd inner_watch;
    bool inner_running = false;
    std::optional<Time> ended_at;
    std::optional<ProcessProbe> probe;  // of the inner process, or else the child
    Time next_look{};
    Halt halt = Halt::kNone;
    Time halted_at{};  // in running time
    bool halt_told = false;
    bool dismissed = false;
    bool ended = false;
  };

  void give_up_starting(Rank rank, int error);
  void read_reports();
  void reap();
  void on_child(pid_t pid, int wait_status);
  void on_unreaped_end(Process& process);
  void forget_inner(Process& process);
  void follow(Process& process, pid_t pid);
  void look_at(Process& process);
  void set_halt(Process& process, Halt halt);
  void set_ended(Process& process, int wait_status);

  engine::Engine* engine_ = nullptr;
  Handlers handlers_;
  RunningClock clock_{read_clock, 1s};
  std::map<Rank, Process> processes_;
  std::vector<RankSpec> unstarted_;
  std::map<pid_t, Process*> by_child_;
  std::optional<Signals> child_signals_;
  std::optional<OtherMpiTrap> trap_;
  Fd reports_;
  std::optional<RankStarter> starter_;
};

}  // namespace tidelock::launch
