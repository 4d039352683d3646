// JSON values, which the launcher's processes and the tool exchange, and the plan's form as one.
#pragma once

#include <nlohmann/json.hpp>

#include "launch/plan/plan.hpp"

namespace tidelock {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Ip, bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Address, ip, port)

}  // namespace tidelock

namespace tidelock::launch {

using Json = nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SlurmShare, node, component, gpus)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Host, name, login, address, local, slurm, slots, extra_slots,
                                   failure_domain, added_as)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Program, command, ranks, environment, directory)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OutputOptions, label, shows_prompts, stdout_pattern,
                                   stderr_pattern, events_file)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Limits, expel_after_s, hold_limit_s, start_timeout_s,
                                   run_timeout_s, linger_s, checkpoint_every_s, grace_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Inheritance, umask, stack_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RemoteStart, by_srun, signals_only_agents, shell, fanout,
                                   mpiexec, launcher, key)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EnsemblePlan, state_dir, prepare, check, stdin_file,
                                   stall_after_s, attempt_timeout_s, leave_slow, program_path,
                                   member_count, member_names, max_restarts, max_retries,
                                   retry_failed, shows_progress)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeptSaves, keep, restore_before)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TeamPlan, size, span, max_restarts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Plan, key, hosts, machine_of, teams, programs, environment,
                                   inheritance, commands, scheduler_job, output, limits, remote,
                                   bind_to, units_per_rank, interface, stand_ins, reads_stdin,
                                   interactive, checkpoint_dir, saves, members, age_s, ensemble)

// MessagePack, whose strings may hold any bytes.
std::string pack(const Json& value);
Json unpack(std::string_view bytes);
// For people and other programs. An indent of -1 gives one line.
std::string to_text(const Json& value, int indent = -1);

}  // namespace tidelock::launch
