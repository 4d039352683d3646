#include "launch/front/join_plan.hpp"

#include "base/format.hpp"
#include "launch/link/survey.hpp"
#include "launch/plan/ip_version.hpp"
#include "launch/plan/key.hpp"
#include "launch/plan/new_host.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kAnswerWithin = 5s;

// HOST or HOST:PORT, which is how machines are named.
Address address_of_machine(const std::string& name, std::uint16_t usual_port, int family) {
  const auto [host, port] = split_host(name);
  Address address{resolve(host, family), usual_port};
  if (port) address.port = parse_integer(*port, "a port", 1, UINT16_MAX);
  return address;
}

// What the plan says of the member's own launcher does not hold for this one.
void fit_to_this_launcher(Plan& plan, const CommandLine& request) {
  for (Host& host : plan.hosts) host.local = false;
  plan.stand_ins = plan.interactive = plan.remote.by_srun = false;
  plan.output.shows_prompts = {};
  plan.interface.clear();
  if (const std::string& own = request.plan.output.events_file; !own.empty())
    plan.output.events_file = own;
  std::erase_if(plan.environment, [](const std::string& setting) {
    return setting.starts_with("SLURM_") || setting.starts_with("PBS_");
  });
}

}  // namespace

Plan ask_for_plan(const std::string& name, const Address& member, const Key& key) {
  engine::Poller poller;
  Survey survey(poller, key, {{.address = member}});
  survey.ask("plan");
  survey.wait_through_queues(kAnswerWithin);
  const Survey::Respondent& respondent = survey.respondents().front();
  if (respondent.answers.empty()) {
    throw UserError(formatted("cannot join the job on {}, at {}: {}", name, to_string(member),
                              respondent.trouble()),
                    1);
  }
  Plan plan = respondent.answers[0].at("plan");
  plan.age_s = respondent.answers[0].at("seconds");
  plan.members = {member};
  // Many systems map their own name to a loopback address, which means another host elsewhere.
  Ip& its = plan.hosts.at(respondent.answers[0].at("self")).address.ip;
  if (its.is_loopback() && !member.ip.is_loopback()) its = member.ip;
  return plan;
}

Plan fetch_join_plan(const CommandLine& request) {
  if (request.self.empty() || request.key_file.empty()) {
    throw UserError("--join needs --self with this host's name, and --key-file with the job's key");
  }
  const std::uint16_t port = request.port != 0 ? request.port : kDefaultPort;
  const Address member = address_of_machine(request.join, port, AF_INET);
  Plan plan = ask_for_plan(request.join, member, read_key_file(request.key_file));
  fit_to_this_launcher(plan, request);
  Address own = address_of_machine(request.self, port, family_of(plan));
  if (own.ip.is_loopback() != member.ip.is_loopback()) {
    own.ip = source_address_for(request.join,
                                address_of_machine(request.join, port, family_of(plan)).ip);
  }
  Host host = new_host_called(plan, request.self);
  host.address = own;
  host.local = true;
  require_same_version(plan, host);
  recall_domain(plan, host);
  for (const HostEntry& entry : DistinctHosts(request.hosts).hosts) {
    if (!entry.is_called(request.self)) continue;
    host.slots = entry.slots;
    if (!entry.failure_domain.empty()) host.failure_domain = entry.failure_domain;
  }
  if (request.order.per_host != 0) host.slots = request.order.per_host;
  plan.self = plan.hosts.size();
  plan.hosts.push_back(std::move(host));
  return plan;
}

}  // namespace tidelock::launch
