#include "launch/tool/status.hpp"

#include <set>
#include <thread>

#include "launch/link/survey.hpp"
#include "launch/system/network.hpp"
#include "launch/tool/stalls.hpp"
#include "launch/tool/time_status.hpp"

namespace tidelock::launch {
namespace {

using RankStates = std::map<Rank, Json>;

Json list_machines(const Json& job) {
  Json machines = job.at("machines");
  for (Json& machine : machines) {
    machine.update({{"address", to_string(machine.at("address").get<Address>())},
                    {"ranks", Json::array()},
                    {"answered", false}});
  }
  for (const auto& [rank, machine] : machines_by_rank(job))
    machines.at(machine)["ranks"].push_back(rank);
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

// Until its machine answers, little is known of a rank.
RankStates list_rank_states(const Json& job, const std::set<Rank>& failed) {
  RankStates states;
  for (const auto& [rank, machine] : machines_by_rank(job)) {
    states[rank] = {{"rank", rank},
                    {"host", job.at("machines").at(machine).at("name")},
                    {"state", failed.contains(rank) ? "failed" : "unknown"}};
  }
  for (const Json& attempt : job.value("attempts", Json::array())) {
    const Rank first = attempt.at("first_rank");
    Json names{{"member", attempt.at("member")}, {"attempt", attempt.at("attempt")}};
    if (job.value("teams", 0) > 0)
      names["team"] = std::stoi(attempt.at("member").get<std::string>());
    for (Rank rank = first; rank < first + attempt.at("machine_of").size(); ++rank)
      states[rank].update(names);
  }
  return states;
}

void add_answers(Json& status, RankStates& states, Json& machine,
                 const std::vector<Json>& answers) {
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
  // Ranks may have been started since the job was described.
  const auto is_new = [&](Rank rank) { return !states.contains(rank); };
  for (Json rank : last.at("ranks")) {
    if (is_new(rank.at("rank"))) continue;
    if (rank.contains("awaited")) std::erase_if(rank["awaited"].get_ref<Json::array_t&>(), is_new);
    states.at(rank.at("rank").get<Rank>()).update(rank);
  }
  for (const Rank rank : last.at("ended")) {
    if (is_new(rank)) continue;
    Json& state = states.at(rank).at("state");
    if (state == "unknown") state = "ended";
  }
  for (const Json& checkpoint : last.at("checkpoints")) status["checkpoints"].push_back(checkpoint);
  for (const Json& each : last.at("mirrored_windows")) status["mirrored_windows"].push_back(each);
  for (Json lock : last.at("locks")) {
    lock["host"] = machine.at("name");
    status["locks"].push_back(std::move(lock));
  }
}

}  // namespace

Json gather_status(const Contact& contact, Time interval) {
  const Json& job = contact.job;
  const Json machines = list_machines(job);
  const std::set<Rank> failed = lost_windows(job, machines);
  RankStates states = list_rank_states(job, failed);
  Json status{{"job", job.at("job")},
              {"program", job.at("program")},
              {"seconds", job.at("seconds")},
              {"ranks", states.size()},
              {"seen_by", machines.at(job.at("self").get<MachineId>()).at("name")},
              {"machines", machines},
              {"lost_windows", failed},
              {"held_members", job.value("held_members", Json::array())},
              {"rank_states", Json::array()},
              {"locks", Json::array()},
              {"checkpoints", Json::array()},
              {"mirrored_windows", Json::array()},
              {"totals", Json::object()},
              {"per_second", Json::object()}};

  const std::vector<MachineId> live = contact.machines_in({"live"});
  engine::Poller poller;
  Survey survey(poller, contact.key, contact.callees(live));
  survey.ask("machine");
  survey.wait_through_queues(kAnswerWithin);
  const std::size_t answered = survey.answered();
  std::this_thread::sleep_for(interval);
  survey.ask("machine");
  survey.wait(kAnswerWithin, answered);

  std::vector<Json> books(machines.size());
  auto machine = live.begin();
  for (const Survey::Respondent& respondent : survey.respondents()) {
    const MachineId id = *machine++;
    if (respondent.answers.empty()) continue;
    add_answers(status, states, status["machines"][id], respondent.answers);
    books[id] = respondent.answers.back().value("books", Json());
  }
  for (auto& [rank, state] : states) status["rank_states"].push_back(std::move(state));
  status["stalls"] = find_stalls(status.at("rank_states"), status.at("locks"));
  add_time(status, books);
  return status;
}

}  // namespace tidelock::launch
