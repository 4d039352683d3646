#include "launch/machine/admin_desk.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "base/clock.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

constexpr std::size_t kMostVisitors = 32;
constexpr Time kLongestVisit = 10s;
constexpr std::size_t kMostUnsentBytes = 1 << 20;

Json describe(const std::vector<protocol::LockUser>& users) {
  Json list = Json::array();
  for (const protocol::LockUser& user : users) {
    list.push_back({{"rank", user.origin},
                    {"exclusive", user.exclusive},
                    {"seconds", to_seconds(user.duration)}});
  }
  return list;
}

Json describe(const protocol::TargetSnapshot& target) {
  Json reports = Json::array();
  for (const protocol::ReportSummary& report : target.reports) {
    reports.push_back({{"rank", report.origin},
                       {"cause", name_of(report.cause)},
                       {"ranges", report.ranges},
                       {"bytes", report.bytes}});
  }
  return {{"window", name_of_window(target.window)},
          {"target", target.target},
          {"holders", describe(target.holders)},
          {"waiters", describe(target.waiters)},
          {"reports", reports}};
}

}  // namespace

AdminDesk::AdminDesk(const Plan& plan, MachineId self, engine::Engine& engine,
                     engine::Poller& poller, RankProcesses& ranks, Channel& agent)
    : plan_(plan),
      self_(self),
      engine_(engine),
      poller_(poller),
      ranks_(ranks),
      agent_(agent),
      started_(read_clock()) {}

void AdminDesk::admit(Fd connection) {
  if (visitors_.size() >= kMostVisitors) {
    // The oldest stranger makes room, so that idle connections cannot lock the owner out.
    const auto stranger = std::ranges::find_if(visitors_, [](const Visitor& visitor) {
      return !visitor.channel->trusted() || !visitor.channel->is_open();
    });
    if (stranger == visitors_.end()) return;
    visitors_.erase(stranger);
  }
  Visitor& visitor = visitors_.emplace_back();
  visitor.arrived = read_clock();
  const auto serve = [this, &visitor](const std::string& type, const Json& request) {
    if (visitor.channel->unsent_bytes() > kMostUnsentBytes) return visitor.channel->close();
    visitor.channel->send(type, answer(type, request));
  };
  visitor.channel.emplace(poller_, std::move(connection), Channel::Handlers{serve},
                          Cipher(plan_.key, Cipher::Side::kAnswerer));
}

void AdminDesk::tick(Time now) {
  // Only the agent can resume a machine. It is told after the tool has had its answer.
  if (machine_fault_) agent_.send("fault", *std::exchange(machine_fault_, std::nullopt));
  visitors_.remove_if([&](const Visitor& visitor) {
    return !visitor.channel->is_open() || now - visitor.arrived > kLongestVisit;
  });
  std::erase_if(resume_at_, [&](const auto& entry) {
    if (entry.second > now) return false;
    ranks_.signal(entry.first, SIGCONT);
    return true;
  });
}

Json AdminDesk::answer(const std::string& type, const Json& request) {
  if (type == "job") return describe_job();
  if (type == "machine") return describe_machine();
  if (type == "fault") return fault(request);
  if (type != "stop") return {{"error", "unknown request"}};
  // Through the agent, which ends this machine by force if need be.
  agent_.send("abort", {{"status", 128 + SIGTERM}, {"reason", "ended by tidelock stop"}});
  return Json::object();
}

Json AdminDesk::describe_job() const {
  const protocol::Snapshot snapshot = engine_.snapshot();
  Json machines = Json::array();
  for (MachineId id = 0; id < plan_.hosts.size(); ++id) {
    machines.push_back({{"name", plan_.hosts[id].name},
                        {"address", plan_.hosts[id].address},
                        {"state", name_of(snapshot.machines.at(id))}});
  }
  return {{"job", plan_.job_id()},
          {"program", plan_.programs[0].command[0]},
          {"seconds", to_seconds(read_clock() - started_)},
          {"self", self_},
          {"machines", machines},
          {"machine_of", plan_.machine_of},
          {"failed_ranks", snapshot.failed_ranks}};
}

Json AdminDesk::describe_machine() const {
  const protocol::Snapshot snapshot = engine_.snapshot();
  Json locks = Json::array();
  for (const protocol::TargetSnapshot& target : snapshot.targets) locks.push_back(describe(target));
  const protocol::Counters& counters = snapshot.counters;
  return {{"seconds", to_seconds(read_clock() - started_)},
          {"locks", locks},
          {"totals",
           {{"operations", counters.operations},
            {"bytes", counters.bytes},
            {"epochs", counters.epochs},
            {"reclaims", counters.reclaims},
            {"refusals", counters.refusals}}}};
}

Json AdminDesk::fault(const Json& request) {
  if (!request.contains("rank")) {
    machine_fault_ = request;
    return Json::object();
  }
  const Rank rank = request.at("rank");
  if (!ranks_.signal(rank, request.at("kill") ? SIGKILL : SIGSTOP)) {
    return {{"error", fmt::format("rank {} is not running", rank)}};
  }
  resume_at_.erase(rank);
  if (const double seconds = request.at("seconds"); seconds > 0) {
    resume_at_[rank] = read_clock() + from_seconds(seconds);
  }
  return Json::object();
}

}  // namespace tidelock::launch
