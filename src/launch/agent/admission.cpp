#include "launch/agent/admission.hpp"

#include <set>
#include <thread>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "launch/link/survey.hpp"
#include "launch/plan/host_identity.hpp"
#include "protocol/timing.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kAnswerWithin = 2s;
// A member needs less to find that it has no majority.
constexpr Time kAdmitWithin = 8s;
constexpr Time kAskEvery = 100ms;
constexpr int kTrials = 3;  // a path that loses many packets may pass one by luck

[[noreturn]] void refuse_second_machine() { throw UserError("it is in the job already", 1); }

// If there are others to ask, they are tried instead.
void await_member(const Plan& plan, Survey& survey, Time limit) {
  plan.members.size() == 1 ? survey.wait_through_queues(limit) : survey.wait(limit);
}

// Those machines of the job that are this host, and in that state.
std::vector<Callee> selves_in(const Plan& plan, const Json& job, std::string_view state) {
  std::vector<Callee> found;
  for (MachineId id = 0; id < job.at("machines").size(); ++id) {
    const Json& other = job["machines"][id];
    const Address address = other.at("address");
    if (other.at("state").get<std::string>() == state &&
        is_this_host(plan, plan.hosts.back(), other.at("name"), address.ip))
      found.push_back({address, plan.job_id(), id});
  }
  return found;
}

// A machine that is joining holds its port before it can answer.
void refuse_if_one_runs(const Plan& plan, const Json& job, engine::Poller& poller) {
  for (const std::string_view state : {"live", "joining"}) {
    std::vector<Callee> selves = selves_in(plan, job, state);
    std::erase_if(selves,
                  [&](const Callee& one) { return one.address == plan.hosts.back().address; });
    Survey survey(poller, plan.key, selves);
    survey.ask("machine");
    survey.wait(kAnswerWithin / 2);
    for (const Survey::Respondent& one : survey.respondents()) {
      if (!one.answers.empty() || (state == "joining" && one.channel && one.channel->is_on_hold()))
        refuse_second_machine();
    }
  }
}

// Returns the member's account of the job, once that no longer takes this host for a live machine.
// One that is merely slow to answer must not be replaced. Null if the member stops answering.
Json await_own_absence(const Plan& plan, const Survey::Respondent& member, engine::Poller& poller,
                       Time deadline) {
  for (Json job = member.answers[0];;) {
    refuse_if_one_runs(plan, job, poller);
    if (selves_in(plan, job, "live").empty()) return job;
    if (read_clock() > deadline) refuse_second_machine();
    std::this_thread::sleep_for(kAskEvery);
    Survey survey(poller, plan.key, {member.callee});
    survey.ask("job");
    await_member(plan, survey, kAnswerWithin);
    if (survey.answered() == 0) return nullptr;
    job = survey.respondents().front().answers[0];
  }
}

// The complaints about a host stand until it shows that those paths work. Otherwise it would hold
// the job up again, each time that it joins.
void refuse_if_still_stuck(const Plan& plan, const Json& job, engine::Poller& poller) {
  std::set<MachineId> accusers;
  for (const Callee& old : selves_in(plan, job, "expelled"))
    accusers.merge(
        job.at("machines").at(old.machine.value()).value("stuck_with", std::set<MachineId>()));
  std::vector<Callee> callees;
  for (const MachineId id : accusers)
    callees.push_back({job.at("machines").at(id).at("address"), plan.job_id(), id});
  for (int left = kTrials; left > 0; --left) {
    Survey trial(poller, plan.key, callees);
    trial.ask("machine");
    trial.wait(timing::kTrialLimit);
    for (const Survey::Respondent& one : trial.respondents()) {
      if (!one.answers.empty()) continue;
      const std::string name = job.at("machines").at(one.callee.machine.value()).at("name");
      throw UserError(
          formatted("it was expelled for its link with {}, which is still late or cut", name), 1);
    }
  }
}

// Admissions are ordered. So of two that overlap, the later finds the other in its welcome.
void refuse_if_overtaken(const Plan& plan, const Json& job, const Json& answer) {
  std::vector<Host> earlier = answer.at("added");
  earlier.pop_back();
  for (const Host& other : earlier) {
    if (other.added_as >= job.at("machines").size() && other.address != plan.hosts.back().address &&
        is_this_host(plan, plan.hosts.back(), other.name, other.address.ip))
      refuse_second_machine();
  }
}

void take_welcome(Plan& plan, MachineParts& parts, const Json& answer) {
  Host own = plan.hosts.back();
  plan.hosts.resize(plan.first_hosts());
  for (const Json& host : answer.at("added")) plan.hosts.push_back(host);
  parts.self = own.added_as = plan.hosts.back().added_as;
  plan.hosts.back() = std::move(own);
  if (plan.self) plan.self = parts.self;
  plan.age_s = answer.at("seconds");
  parts.run = answer.at("run");
  parts.welcome = protocol::Welcome{answer.at("from")};
  for (const Json& part : answer.at("parts")) {
    const Bytes bytes = std::as_bytes(std::span(part.get_ref<const std::string&>()));
    parts.welcome->parts.emplace_back(bytes.begin(), bytes.end());
  }
}

}  // namespace

void seek_admission(Plan& plan, MachineParts& parts, engine::Poller& poller, bool rejoins) {
  std::vector<Callee> members;
  members.reserve(plan.members.size());
  for (const Address& address : plan.members) members.push_back({address, plan.job_id()});
  Survey awake(poller, plan.key, members);
  awake.ask("job");
  awake.wait_through_queues(kAnswerWithin, members.size() / 2 + 1);
  std::string trouble = "it cannot reach the job: " + awake.respondents().front().trouble();
  const Time deadline = read_clock() + kAdmitWithin;
  for (const Survey::Respondent& member : awake.respondents()) {
    if (member.answers.empty() || read_clock() > deadline) continue;
    const Json job = await_own_absence(plan, member, poller, deadline);
    if (job.is_null()) continue;
    refuse_if_still_stuck(plan, job, poller);
    Json old_selves = Json::array();
    for (const Callee& one : selves_in(plan, job, "unreachable"))
      old_selves.push_back(one.machine.value());
    Survey survey(poller, plan.key, {member.callee});
    survey.ask("admit",
               {{"host", plan.hosts.back()}, {"old_selves", old_selves}, {"rejoins", rejoins}});
    await_member(plan, survey, kAdmitWithin);
    const Survey::Respondent& sponsor = survey.respondents().front();
    const std::string why =
        sponsor.answers.empty() ? sponsor.trouble() : sponsor.answers[0].value("error", "");
    if (why.empty()) {
      refuse_if_overtaken(plan, job, sponsor.answers[0]);
      return take_welcome(plan, parts, sponsor.answers[0]);
    }
    const std::string name = job.at("machines").at(job.at("self").get<MachineId>()).at("name");
    trouble = formatted("{} did not admit it: {}", name, why);
  }
  throw UserError(trouble, 1);
}

}  // namespace tidelock::launch
