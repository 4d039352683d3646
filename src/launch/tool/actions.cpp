#include "launch/tool/actions.hpp"

#include "base/format.hpp"
#include "base/point.hpp"
#include "launch/link/survey.hpp"
#include "launch/watch/printable.hpp"
#include "launch/watch/words.hpp"
#include "protocol/ensemble/holds.hpp"

namespace tidelock::launch {
namespace {

using protocol::ensemble::Hold;

constexpr Time kStopWithin = 10s;
constexpr double kDefaultPauseSeconds = 10;

MachineId machine_of(const Json& job, Rank rank) {
  const std::map<Rank, MachineId> machines = machines_by_rank(job);
  if (machines.contains(rank)) return machines.at(rank);
  if (job.at("machine_of").empty())
    throw UserError(
        formatted("no running attempt has rank {}; tidelock status lists their ranks", rank));
  throw UserError(formatted("the job's ranks are 0 to {}", machines.size() - 1));
}

// A host that has joined again goes by its latest machine.
MachineId find_machine(const Json& job, const std::string& host) {
  Strings names;
  for (const Json& machine : job.at("machines")) names.push_back(machine.at("name"));
  for (MachineId id = names.size(); id-- > 0;) {
    if (names[id] == host || names[id] == plain_host(host) || std::to_string(id) == host) return id;
  }
  throw UserError(
      formatted("the job has no machine {}; it has {}, numbered from 0", host, list_names(names)));
}

std::string name_in(const Json& job, MachineId machine) {
  return job.at("machines").at(machine).at("name");
}

// It is enough that one of the machines takes it.
void give_order(const Contact& contact, const std::vector<MachineId>& machines, const char* type,
                const Json& request) {
  engine::Poller poller;
  Survey survey(poller, contact.key, contact.callees(machines));
  survey.ask(type, request);
  survey.wait_through_queues(kAnswerWithin);
  for (const Survey::Respondent& each : survey.respondents()) {
    if (!each.answers.empty() && !each.answers[0].contains("error")) return;
  }
  const Survey::Respondent& first = survey.respondents().front();
  if (!first.answers.empty()) throw UserError(first.answers[0]["error"], 1);
  throw UserError(
      formatted("cannot ask {}: {}", name_in(contact.job, machines[0]), first.trouble()), 1);
}

// Returns the member's last order. Each is taken by a majority, so one of these machines has it.
std::uint32_t ask_about_member(const Contact& contact, const Json& request) {
  const std::vector<MachineId> machines = contact.machines_in({"live", "unreachable"});
  engine::Poller poller;
  Survey survey(poller, contact.key, contact.callees(machines));
  survey.ask("member", request);
  survey.wait_through_queues(kAnswerWithin);
  std::uint32_t last_order = 0;
  std::size_t heard = 0;
  for (const Survey::Respondent& each : survey.respondents()) {
    if (each.answers.empty()) continue;
    if (each.answers[0].contains("error")) throw UserError(printable(each.answers[0]["error"]), 1);
    last_order = std::max(last_order, each.answers[0].at("last_order").get<std::uint32_t>());
    ++heard;
  }
  if (2 * heard <= machines.size())
    throw UserError("most of the run's machines did not answer; give the order again", 1);
  return last_order;
}

// It is numbered here, so that a machine that reads it late cannot take it for a new one.
std::uint32_t order_member(const Contact& contact, const std::string& member, std::uint32_t last,
                           Hold hold) {
  return ask_about_member(contact, {{"member", member}, {"order", order_after(last, hold)}});
}

}  // namespace

std::string stop_member(const Contact& contact, const std::string& member) {
  order_member(contact, member, ask_about_member(contact, {{"member", member}}), Hold::kStopped);
  return formatted("member {} is stopped and held back", printable(member));
}

std::string resume_member(const Contact& contact, const std::string& member) {
  std::uint32_t last = ask_about_member(contact, {{"member", member}});
  if (protocol::ensemble::hold_of(last) == Hold::kResumed)
    return formatted("member {} was not held back", printable(member));
  last = order_member(contact, member, last, Hold::kSpared);
  point("resuming_member");
  order_member(contact, member, last, Hold::kResumed);
  return formatted("member {} is resumed", printable(member));
}

// Every machine is told directly, since a cut may keep them from telling each other.
std::string stop_job(const Contact& contact) {
  const std::vector<MachineId> machines = contact.machines_in({"live", "unreachable", "cut_off"});
  engine::Poller poller;
  Survey survey(poller, contact.key, contact.callees(machines));
  survey.ask("stop");
  survey.wait_through_queues(kAnswerWithin);
  survey.wait_for_hangups(kStopWithin);

  Strings unheard;
  auto machine = machines.begin();
  for (const Survey::Respondent& respondent : survey.respondents()) {
    const std::string name = contact.job.at("machines").at(*machine++).at("name");
    if (respondent.answers.empty() && !respondent.gone()) unheard.push_back(name);
  }
  const std::string job = contact.job.at("job");
  if (unheard.size() == machines.size()) throw UserError("no machine took the order to stop", 1);
  if (2 * unheard.size() > machines.size()) {
    throw UserError(formatted("job {} may run on, since most of its machines did not answer: {}",
                              job, list_names(unheard)),
                    1);
  }
  if (unheard.empty()) return formatted("stopped job {}", job);
  return formatted("stopped job {}; no answer from {}", job, list_names(unheard));
}

std::string inject_fault(const Contact& contact, const Fault& fault) {
  const bool kill = fault.kind == "kill";
  if (kill && fault.seconds) throw UserError("--for goes with pause and silence; a kill is final");
  const double seconds = fault.seconds.value_or(fault.kind == "pause" ? kDefaultPauseSeconds : 0);
  const MachineId machine =
      fault.rank ? machine_of(contact.job, *fault.rank) : find_machine(contact.job, fault.machine);
  const std::string name = name_in(contact.job, machine);

  Json request{{"kill", kill}, {"seconds", seconds}};
  if (fault.rank) request["rank"] = *fault.rank;
  give_order(contact, {machine}, "fault", request);

  const std::string who =
      fault.rank ? formatted("rank {} on {}", *fault.rank, name) : "machine " + name;
  if (kill) return "killed " + who;
  return formatted("{} {}{}", fault.kind == "pause" ? "paused" : "silenced", who,
                   seconds > 0 ? formatted(" for {} s", seconds) : "");
}

// The machine to drain may hardly answer, and the one that has just answered may be retiring.
std::string drain_machine(const Contact& contact, const std::string& host, bool undo) {
  const MachineId machine = find_machine(contact.job, host);
  give_order(contact, {contact.job.at("self").get<MachineId>(), machine}, "drain",
             {{"machine", machine}, {"draining", !undo}});
  return formatted("machine {} is {}draining", name_in(contact.job, machine), undo ? "not " : "");
}

}  // namespace tidelock::launch
