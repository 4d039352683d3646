// Everything that any host needs to know to start its share of a job.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/job.hpp"
#include "launch/system/network.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {

inline constexpr long kMaxRanks = 1 << 20;
// A scheduler lists the job's GPUs in these, on each host afresh.
inline constexpr std::array kGpuVariables{"CUDA_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES",
                                          "ZE_AFFINITY_MASK", "GPU_DEVICE_ORDINAL"};

// What a Slurm allocation has on a node.
struct SlurmShare {
  static constexpr int kWhole = -1;

  std::string node;        // as Slurm names it; empty if the host is not in the allocation
  int component = kWhole;  // of a heterogeneous allocation
  std::size_t gpus = 0;
};

struct Host {
  std::string name;    // unique within the job
  std::string login;   // what the remote shell is given
  Address address;     // port 0 until its agent has picked one
  bool local = false;  // the launcher forks its agent
  SlurmShare slurm;
  std::uint32_t slots = 0;        // no fewer than its first ranks
  std::uint32_t extra_slots = 0;  // as in MachineEntry
  std::string failure_domain;
  // Of a host that was added to the running job: its MachineId, or kMostMachines until it has one.
  // A launcher lists only the additions that it has made, so the place in its plan may differ.
  MachineId added_as = 0;

  bool is_added() const { return added_as != 0; }
  MachineEntry entry() const;
  std::uint32_t planned_slots() const { return slots - extra_slots; }
};

struct Program {
  Strings command;
  Rank ranks = 0;
  Strings environment;  // NAME=VALUE, on top of the job's
  std::string directory;
};

struct OutputOptions {
  bool label = false;
  // By descriptor: somebody sees it at the terminal where they type, so prompts must show.
  std::array<bool, 3> shows_prompts{};
  std::string stdout_pattern;  // a file for each rank, if not empty
  std::string stderr_pattern;
  std::string events_file;
};

struct Limits {
  double expel_after_s = 30;
  double hold_limit_s = 600;
  double start_timeout_s = 60;
  double run_timeout_s = 0;  // 0 for none
  double linger_s = 30;
  double grace_s = 25;             // from SIGTERM to the end. Slurm's SIGKILL follows after 30 s
  double checkpoint_every_s = -1;  // negative unless it is fixed
};

// How hosts other than the launcher's are started, and how they call back.
struct RemoteStart {
  bool by_srun = false;
  bool signals_only_agents = false;  // Slurm does, since it knows a step by its process group
  Strings shell{"ssh"};
  std::size_t fanout = 64;  // logins under way at once
  std::string mpiexec;      // its path, which is the same on every host
  Address launcher;
  Key key{};  // for calls to this launcher alone, since a later one may get its port and key file
};

// What a child would get from the launcher, and a login on another host does not.
struct Inheritance {
  unsigned umask = 0;
  std::uint64_t stack_bytes = 0;
};

// For `tidelock ensemble`. Its job starts with no rank, and each attempt runs its one program.
struct EnsemblePlan {
  std::string state_dir;  // an absolute path; empty in any other job
  std::string prepare;    // these three may be empty
  std::string check;
  std::string stdin_file;
  double stall_after_s = 0;  // 0 for never, as is the next
  double attempt_timeout_s = 0;
  bool leave_slow = false;
  std::string program_path;  // absolute
  std::uint32_t member_count = 0;
  Strings member_names;  // none if they are numbered
  std::uint32_t max_restarts = 5;
  std::uint32_t max_retries = 0;
  bool retry_failed = false;
  bool shows_progress = false;
};

// Which saves a folder keeps, and which of them a job goes on from.
struct KeptSaves {
  std::uint32_t keep = 1;
  std::int64_t restore_before = -1;  // a step, or negative for the last save
};

struct TeamPlan {
  Rank size = 0;       // 0 without teams
  MachineId span = 0;  // 0 for as few machines as can be
  std::uint32_t max_restarts = 5;
};

struct Plan {
  Key key{};
  std::vector<Host> hosts;
  std::vector<MachineId> machine_of;  // by rank; with teams, of their first attempts in turn
  std::vector<Program> programs;      // in order of rank
  Strings environment;
  Inheritance inheritance;
  std::string commands;       // as typed, less what may differ between hosts
  std::string scheduler_job;  // its id, if any
  OutputOptions output;
  Limits limits;
  RemoteStart remote;
  EnsemblePlan ensemble;
  TeamPlan teams;
  std::string bind_to = "auto";
  std::size_t units_per_rank = 1;  // of those that bind_to names
  std::string interface;
  std::string checkpoint_dir;  // an absolute path, or empty
  KeptSaves saves;
  bool stand_ins = false;
  bool reads_stdin = true;
  bool interactive = false;  // the launcher's input is a terminal
  // For a host that joins the running job: whom to ask, and for how long the job has run, less
  // its suspensions.
  std::vector<Address> members;
  double age_s = 0;

  // Set if a scheduler starts every host, so that this launcher has only that one. Never sent.
  std::optional<MachineId> self;
  // If srun has started the first ranks: a socket to each on this host, in order. Never sent.
  std::vector<int> srun_tasks;

  bool is_ensemble() const { return !ensemble.state_dir.empty(); }
  bool has_teams() const { return teams.size != 0; }
  bool has_attempts() const { return is_ensemble() || has_teams(); }
  // As -n gives it.
  std::size_t world_size() const { return is_ensemble() ? programs[0].ranks : machine_of.size(); }
  std::vector<Rank> ranks_on(MachineId machine) const;
  std::size_t program_of(Rank rank) const;
  std::size_t first_hosts() const;  // with which the job started
  // By which the job knows the host at that place in `hosts`.
  MachineId id_at(MachineId place) const {
    return hosts[place].is_added() ? hosts[place].added_as : place;
  }
  std::vector<Host> added_hosts() const;
  bool on_loopback() const;
  bool share_host(MachineId one, MachineId other) const;
  // Rank 0 reads the launcher's own descriptor where it can. A terminal would stop its machine.
  bool inherits_stdin() const { return reads_stdin && !interactive && hosts[machine_of[0]].local; }
  // Its agent has the job's environment and limits from its parent.
  bool inherits_surroundings(MachineId id) const {
    return hosts[id].local && !(self && hosts[id].is_added());
  }
  // These need every port.
  Job job() const;
  std::string job_id() const;
  // The file for a host's output while it cannot reach the launcher.
  std::string spool_name(const std::string& host) const;
};

// A host that knows no scheduler's id has only the start of the job's.
bool is_same_job(const std::string& one_id, const std::string& other_id);

Time from_seconds(double seconds);
double to_seconds(Time time);

}  // namespace tidelock::launch
