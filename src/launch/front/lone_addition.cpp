#include "launch/front/lone_addition.hpp"

#include <csignal>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "launch/front/additions.hpp"
#include "launch/plan/new_host.hpp"
#include "launch/plan/slurm.hpp"
#include "launch/system/process.hpp"
#include "launch/watch/registry.hpp"

namespace tidelock::launch {
namespace {

// Even this host is started as a remote one, so that it keeps none of the caller's streams.
Host prepare_start(Plan& plan, const std::string& text) {
  if (plan.remote.by_srun && !plan.stand_ins && !slurm::in_allocation()) {
    throw UserError("the job has lost its mpiexec, so run this inside its Slurm allocation");
  }
  const Ip member = plan.members.at(0).ip;
  plan.remote.launcher = {source_address_for(to_string(member), member)};
  Host host = locate_new_host(plan, text);
  host.local = false;
  if (host.slurm.node.empty()) plan.remote.by_srun = false;
  if (is_own_address(host.address.ip)) plan.remote.shell = {"sh", "-c", "eval \"$1\""};
  return host;
}

// One that a lost mpiexec has left. The hosts in it may all leave the job.
void renew_note(const Plan& plan) try {
  for (const JobNote& note : list_job_notes()) {
    if (note.id == plan.job_id() && !note.runs_here) Registration(plan, false, true).abandon();
  }
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): this host keeps no notes
}

}  // namespace

Host add_without_launcher(Plan plan, const std::string& text) {
  Host host = prepare_start(plan, text);
  std::string trouble;
  const auto on_message = [&](Agents::Entry& agent, const std::string& type, const Json& message) {
    if (type == "ready") {
      host.address = message.at("address");
      Agents::send(agent, "start", {{"addresses", Json::array()}});
    }
    if (type == "failed") trouble = message.at("reason");
    if (type == "done") trouble = why_it_did_not_join(message.at("outcome"));
    if (type == "joined") host.added_as = message.at("machine");
  };
  engine::Poller poller;
  RunningClock clock(read_clock, kBeatInterval);
  Agents agents(plan, poller, clock,
                {on_message, [](Agents::Entry&) {},
                 [&](Agents::Entry&, const std::string& why) { trouble = why; }},
                Agents::Start::kNone);
  const Signals children(poller, {SIGCHLD}, [&](int) { agents.reap(); });
  agents.add(host);
  while (host.added_as == kMostMachines) {
    if (clock.running() > from_seconds(plan.limits.start_timeout_s)) trouble = late_start(plan);
    if (!trouble.empty()) throw UserError(formatted("cannot add {}: {}", host.name, trouble), 1);
    if (poller.wait(100ms)) poller.dispatch();
    clock.advance();
  }
  plan.hosts.back() = host;
  renew_note(plan);
  return host;
}

}  // namespace tidelock::launch
