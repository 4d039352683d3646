#include "launch/tool/status.hpp"

#include <set>
#include <thread>

#include "launch/link/survey.hpp"
#include "launch/system/network.hpp"

namespace tidelock::launch {
namespace {

Json list_machines(const Json& job) {
  Json machines = job.at("machines");
  for (Json& machine : machines) {
    machine.update({{"address", to_string(machine.at("address").get<Address>())},
                    {"ranks", Json::array()},
                    {"answered", false}});
  }
  Rank rank = 0;
  for (const MachineId machine : job.at("machine_of"))
    machines.at(machine)["ranks"].push_back(rank++);
  return machines;
}

std::set<Rank> lost_windows(const Json& job, const Json& machines) {
  std::set<Rank> ranks = job.at("failed_ranks");
  for (const Json& machine : machines) {
    if (machine.at("state") != "crashed" && machine.at("state") != "expelled") continue;
    for (const Rank rank : machine.at("ranks")) ranks.insert(rank);
  }
  return ranks;
}

void add_answers(Json& status, Json& machine, const std::vector<Json>& answers) {
  const Json& first = answers.front();
  const Json& last = answers.back();
  const double seconds = last.at("seconds").get<double>() - first.at("seconds").get<double>();
  machine["answered"] = true;
  machine["totals"] = last.at("totals");
  for (const auto& [name, value] : last.at("totals").items()) {
    const std::uint64_t total = value;
    const auto growth =
        static_cast<double>(total - first.at("totals").at(name).get<std::uint64_t>());
    const double rate = seconds > 0 ? growth / seconds : 0;
    machine["per_second"][name] = rate;
    status["totals"][name] = status["totals"].value(name, std::uint64_t{0}) + total;
    status["per_second"][name] = status["per_second"].value(name, 0.0) + rate;
  }
  for (Json lock : last.at("locks")) {
    lock["host"] = machine.at("name");
    status["locks"].push_back(std::move(lock));
  }
}

}  // namespace

Json gather_status(const Contact& contact, Time interval) {
  const Json& job = contact.job;
  const Json machines = list_machines(job);
  Json status{{"job", job.at("job")},
              {"program", job.at("program")},
              {"seconds", job.at("seconds")},
              {"ranks", job.at("machine_of").size()},
              {"seen_by", machines.at(job.at("self").get<MachineId>()).at("name")},
              {"machines", machines},
              {"lost_windows", lost_windows(job, machines)},
              {"locks", Json::array()},
              {"totals", Json::object()},
              {"per_second", Json::object()}};

  const std::vector<MachineId> live = contact.machines_in({"live"});
  engine::Poller poller;
  Survey survey(poller, contact.key, contact.addresses(live));
  survey.ask("machine");
  survey.wait(kAnswerWithin);
  const std::size_t answered = survey.answered();
  std::this_thread::sleep_for(interval);
  survey.ask("machine");
  survey.wait(kAnswerWithin, answered);

  auto machine = live.begin();
  for (const Survey::Respondent& respondent : survey.respondents()) {
    Json& entry = status["machines"][*machine++];
    if (!respondent.answers.empty()) add_answers(status, entry, respondent.answers);
  }
  return status;
}

}  // namespace tidelock::launch
