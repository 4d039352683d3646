// Starts one machine's ranks, and tells the engine their fate from inside its loop.
#pragma once

#include <map>

#include "base/clock.hpp"
#include "base/running_clock.hpp"
#include "engine/engine.hpp"
#include "launch/machine/descriptor_server.hpp"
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
    // For a later rank, before its end. One of the first world ends the job instead.
    std::function<void(Rank, const std::string& why)> not_started;
    std::function<void(const EndedChild&)> other_child_ended;
  };

  struct View {
    Rank rank;
    pid_t pid;
    Halt halt;
    Time halted_for;
    Time finalized_for;
  };

  RankProcesses(std::vector<RankSpec> specs, Handlers handlers);

  void prepare(const Plan& plan, engine::Engine& engine);
  void start(int lifeline);
  void start_later(std::vector<RankStart> starts);
  void tick(Time now);
  void attached(Rank rank, pid_t pid);
  // Of the ranks that have started and not ended.
  std::vector<View> views() const;
  const std::vector<Rank>& ended() const { return ended_; }
  void forget_ended(Rank first, Rank end) {
    std::erase_if(ended_, [=](Rank rank) { return rank >= first && rank < end; });
  }

  // Signals the process that called MPI_Init, if any has. False if the rank is not running here.
  bool signal(Rank rank, int signal);
  // The same for a fault. Until a rank has called MPI_Init, it takes in all that the rank started.
  bool strike(Rank rank, int signal);
  // Now, or as soon as it has started.
  void kill_rank(Rank rank);
  // Ahead of their programs, after which they would run their next commands.
  void kill_scripts(Rank first, Rank end);
  void signal_all(int signal);
  // Asks each running rank to end, unless it has been asked before.
  void dismiss(Rank first = 0, Rank end = kMostRanks);
  // Dismisses every rank, also those that have yet to start. If `signalled`, those that run have
  // had their SIGTERM from elsewhere. Those that a signal has stopped are resumed, to save.
  void warn(bool signalled);
  // Neither of those sends it SIGTERM. Once the job has ended, it is killed instead.
  void spare(Rank rank);
  void spare(Rank first, Rank end);
  void stop_sparing(Rank rank);  // it gets the SIGTERM that it was spared, or has ignored
  bool are_all_spared() const;   // of those that have not ended
  void dismiss_for_good();
  // SIGTERM is ending the whole job, and gives it its status. So the death of a rank's script tells
  // nothing more, and a program that outlives the script ends with its own status.
  void note_job_ending() { job_is_ending_ = true; }
  // Whether each rank here has run its course, so that none has taken others along with it.
  bool have_all_ended_well() const { return have_all_ended() && !any_has_failed_; }
  // Once the engine has returned: dismisses the ranks that are left, and gives them a moment.
  void terminate();

 private:
  struct Process {
    Rank rank = 0;
    bool is_later = false;
    bool doomed = false;
    pid_t child = 0;  // 0 before it starts and after it is reaped
    // The process that called MPI_Init, if the child is only a wrapper around it.
    pid_t inner = 0;
    Fd inner_watch;
    std::array<Fd, 2> inner_tether;  // a wrapper may take it out of the machine's process group
    bool inner_running = false;
    std::optional<Time> unwrapped_at;  // when SIGTERM killed its wrapper, in running time
    std::optional<Time> ended_at;
    std::optional<int> wait_status;     // of the process that was last probed
    std::optional<ProcessProbe> probe;  // of the inner process, or else the child
    Time next_look{};
    Halt halt = Halt::kNone;
    Time halted_at{};  // in running time
    std::optional<Time> finalized_at;
    bool attached = false;
    std::vector<pid_t> paused;  // by strike()
    bool halt_told = false;
    bool dismissed = false;
    bool spared = false;
    bool ended = false;
  };

  bool have_all_ended() const;
  bool can_save(const Process& process) const;
  bool may_be_cut_short(const Process& process) const;
  void hand_to_starter(std::vector<RankStart> starts);
  void give_up_starting(Rank rank, const std::string& why);
  void read_reports();
  void reap();
  void on_child(const EndedChild& child);
  bool spare_srun_task(Process& process, int wait_status) const;
  int status_of_program(const Process& process, int wrappers_status) const;
  void conclude(Process& process, int wait_status);
  void on_unreaped_end(Process& process);
  void forget_inner(Process& process);
  void follow(Process& process, pid_t pid);
  void look_at(Process& process);
  void set_halt(Process& process, Halt halt);
  void set_ended(Process& process, int wait_status);

  engine::Engine* engine_ = nullptr;
  Handlers handlers_;
  RunningClock clock_{read_clock, 1s};
  std::map<Rank, Process> processes_;  // until nothing is left of them
  std::vector<Rank> ended_;
  Strings settings_;  // for every rank
  std::vector<RankSpec> unstarted_;
  std::map<pid_t, Process*> by_child_;
  std::optional<Signals> child_signals_;
  std::optional<OtherMpiTrap> trap_;
  std::optional<DescriptorServer> descriptor_server_;
  bool has_srun_tasks_ = false;
  bool any_has_failed_ = false;
  bool warned_ = false;
  bool job_is_ending_ = false;
  bool is_ensemble_ = false;
  bool has_attempts_ = false;
  Fd reports_;
  std::optional<RankStarter> starter_;
};

}  // namespace tidelock::launch
