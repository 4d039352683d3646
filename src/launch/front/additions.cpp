#include "launch/front/additions.hpp"

#include <random>

#include "base/format.hpp"
#include "launch/plan/new_host.hpp"

namespace tidelock::launch {

constexpr std::size_t kMembersToAsk = 8;
constexpr std::size_t kUnheardToAsk = 64;  // many of them may have left the job

std::string why_it_did_not_join(const Json& outcome) {
  if (outcome.value("reason", "").starts_with("lost contact") || outcome.value("expelled", false))
    return "it was admitted, but then heard nothing; the job must reach its UDP port";
  if (!outcome.contains("lost"))
    return outcome.at("status") == 0 ? "the job has ended" : outcome.value("reason", "");
  return outcome.value("lost", "").empty() ? "its engine was killed" : outcome.value("lost", "");
}

std::string late_start(const Plan& plan) {
  return formatted("it did not come up within {} s (--start-timeout)", plan.limits.start_timeout_s);
}

void Additions::request(Agents::Entry& through, const Json& message, bool job_is_ending) {
  const std::uint64_t token = message.at("token");
  const auto [result, is_new] = results_.try_emplace(token);
  try {
    if (is_new && job_is_ending) throw UserError("the job is ending", 1);
    if (is_new) start(token, locate(message.at("host")), {});
  } catch (const UserError& error) {
    result->second = pack({{"error", error.what()}, {"status", error.status}});
  } catch (const std::system_error& error) {
    result->second = pack({{"error", error.what()}});
  }
  if (!result->second.empty())
    Agents::send(through, "added", {{"token", token}, {"result", unpack(result->second)}});
}

void Additions::add(std::uint64_t token, const Host& host, const std::vector<Host>& others) try {
  start(token, host, others);
} catch (const std::runtime_error& error) {
  results_[token] = pack({{"error", error.what()}});
}

Host Additions::locate(const std::string& text) const {
  if (plan_.self) {
    throw UserError(
        formatted("this job has an mpiexec on each host, so run this on the new one: "
                  "mpiexec --join {} --self HOST --key-file FILE",
                  plan_.hosts[*plan_.self].name));
  }
  return locate_new_host(plan_, text);
}

void Additions::start(std::uint64_t token, const Host& host, const std::vector<Host>& others) {
  std::vector<Address> members;
  std::ranges::transform(others, std::back_inserter(members), &Host::address);
  for (const auto& [id, agent] : agents_.entries()) {
    if (!agent.joining && !agent.ended && !agent.stopped && !agents_.silent(agent))
      members.push_back(plan_.hosts[id].address);
  }
  if (members.empty()) throw UserError("mpiexec hears no machine of the job", 1);
  plan_.members.clear();
  std::ranges::sample(members, std::back_inserter(plan_.members),
                      others.empty() ? kMembersToAsk : kUnheardToAsk, std::mt19937_64(token));
  pending_[agents_.add(host).machine] = {
      token, clock_.running() + from_seconds(plan_.limits.start_timeout_s)};
}

void Additions::succeed(Agents::Entry& agent, MachineId id) {
  Host& host = plan_.hosts[agent.machine];
  host.added_as = id;
  agent.joining = false;
  conclude(agent, {{"host", host}});
}

void Additions::fail(Agents::Entry& agent, const std::string& reason) {
  agent.ended = true;
  Agents::send(agent, "finish");
  conclude(agent,
           {{"error", formatted("cannot add {}: {}", plan_.hosts[agent.machine].name, reason)}});
}

void Additions::conclude(const Agents::Entry& agent, const Json& result) {
  if (const auto done = pending_.extract(agent.machine))
    results_[done.mapped().token] = pack(result);
}

void Additions::tick() {
  if (pending_.empty() || clock_.running() < pending_.begin()->second.deadline) return;
  fail(agents_.entries().at(pending_.begin()->first), late_start(plan_));
}

}  // namespace tidelock::launch
