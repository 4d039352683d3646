#include "launch/agent/admission.hpp"

#include "base/clock.hpp"
#include "base/format.hpp"
#include "launch/link/survey.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kAnswerWithin = 2s;
// A member needs less to find that it has no majority.
constexpr Time kAdmitWithin = 8s;

// Two machines are trusted to fail apart. One that does not answer is on its way out.
void refuse_second_machine(const Plan& plan, const Json& job, engine::Poller& poller) {
  const Host& own = plan.hosts.back();
  std::vector<Callee> namesakes;
  for (MachineId id = 0; id < job.at("machines").size(); ++id) {
    const Json& other = job["machines"][id];
    const Address address = other.at("address");
    if (other.at("name") == own.name && other.at("state") == "live" && address != own.address)
      namesakes.push_back({address, plan.job_id(), id});
  }
  Survey survey(poller, plan.key, namesakes);
  survey.ask("machine");
  survey.wait(kAnswerWithin / 2);
  if (survey.answered() > 0) throw UserError("it is in the job already", 1);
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

void seek_admission(Plan& plan, MachineParts& parts, engine::Poller& poller) {
  std::vector<Callee> members;
  members.reserve(plan.members.size());
  for (const Address& address : plan.members) members.push_back({address, plan.job_id()});
  Survey awake(poller, plan.key, members);
  awake.ask("job");
  awake.wait(kAnswerWithin, members.size() / 2 + 1);
  std::string trouble = "it cannot reach the job: " + awake.respondents().front().trouble();
  const Time deadline = read_clock() + kAdmitWithin;
  for (const Survey::Respondent& member : awake.respondents()) {
    if (member.answers.empty() || read_clock() > deadline) continue;
    const Json& job = member.answers[0];
    refuse_second_machine(plan, job, poller);
    Survey survey(poller, plan.key, {member.callee});
    survey.ask("admit", {{"host", plan.hosts.back()}});
    survey.wait(kAdmitWithin);
    const Survey::Respondent& sponsor = survey.respondents().front();
    const std::string why =
        sponsor.answers.empty() ? sponsor.trouble() : sponsor.answers[0].value("error", "");
    if (why.empty()) return take_welcome(plan, parts, sponsor.answers[0]);
    const std::string name = job.at("machines").at(job.at("self").get<MachineId>()).at("name");
    trouble = formatted("{} did not admit it: {}", name, why);
  }
  throw UserError(trouble, 1);
}

}  // namespace tidelock::launch
