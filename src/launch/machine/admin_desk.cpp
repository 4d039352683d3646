#include "launch/machine/admin_desk.hpp"

#include <algorithm>
#include <csignal>
#include <set>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "base/point.hpp"
#include "launch/ensemble/ensemble.hpp"
#include "launch/machine/accountant.hpp"
#include "launch/machine/last_saves.hpp"
#include "launch/watch/health_words.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

constexpr std::size_t kMostVisitors = 32;
constexpr Time kLongestVisit = 10s;
constexpr Time kLongestAdmission = 30s;  // its ballot may have to cross a long queue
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

Json describe(const protocol::MirrorSnapshot& window) {
  Json entry = describe(window.lock);
  entry.erase("window"), entry.erase("target");
  entry.update({{"name", window.name},
                {"is_queue", window.is_queue},
                {"bytes", window.bytes},
                {"unwritten_seconds", to_seconds(window.unwritten_for)},
                {"machines", window.machines}});
  if (window.is_queue)
    entry.update({{"tasks", window.tasks}, {"done", window.done}, {"begun", window.begun}});
  return entry;
}

}  // namespace

AdminDesk::AdminDesk(const Plan& plan, MachineId self, engine::Engine& engine,
                     engine::Poller& poller, RankProcesses& ranks, Channel& agent,
                     Ensemble* ensemble, Accountant& accountant)
    : plan_(plan),
      job_id_(plan.job_id()),
      self_(self),
      engine_(engine),
      poller_(poller),
      ranks_(ranks),
      agent_(agent),
      ensemble_(ensemble),
      accountant_(accountant),
      started_(read_clock() - from_seconds(plan.age_s)) {}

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
  const auto serve = [this, &visitor](const std::string& type, Json request) {
    if (visitor.channel->unsent_bytes() > kMostUnsentBytes) return visitor.channel->close();
    const bool same_job = is_same_job(request.value("for_job", job_id_), job_id_);
    if (!same_job || request.value("for_machine", self_) != self_) {
      const std::string why =
          same_job ? "its address leads to " + plan_.hosts[self_].name : "another job has its port";
      return visitor.channel->send("misdirected", {{"why", why}, {"same_job", same_job}});
    }
    if (type == "admit") return ask_to_admit(visitor, request);
    if (type == "await_end") {
      visitor.awaits_end = true;
      return visitor.channel->send(type, {{"added", plan_.added_hosts()}});
    }
    request["greeted_at"] = visitor.arrived.count();
    visitor.channel->send(type, answer(type, request));
  };
  visitor.channel.emplace(poller_, std::move(connection), Channel::Handlers{serve},
                          Cipher(plan_.key, Cipher::Side::kAnswerer));
}

void AdminDesk::tick(Time now) {
  clock_.advance();
  // Only the agent can resume a machine. It is told after the tool has had its answer.
  for (const Json& order : std::exchange(orders_, {})) {
    agent_.send(order.at("type").get<std::string>(), order);
  }
  visitors_.remove_if([&](const Visitor& visitor) {
    const Time limit = visitor.is_newcomer ? kLongestAdmission : kLongestVisit;
    return !visitor.channel->is_open() || (!visitor.awaits_end && now - visitor.arrived > limit);
  });
  std::erase_if(resume_at_, [&](const auto& entry) {
    if (entry.second > now) return false;
    ranks_.strike(entry.first, SIGCONT);
    return true;
  });
}

void AdminDesk::tell_waiters(const Json& news) {
  for (Visitor& visitor : visitors_) {
    if (visitor.awaits_end) visitor.channel.value().send("await_end", news);
  }
}

Json AdminDesk::answer(const std::string& type, const Json& request) {
  if (type == "job") return describe_job();
  if (type == "machine") return describe_machine();
  if (type == "fault") return fault(request);
  if (type == "drain") return drain(request);
  if (type == "save") return save(request);
  if (type == "add") return add(request);
  if (type == "plan") return {{"plan", plan_}, {"self", self_}, {"seconds", seconds_run()}};
  if (type == "try_folder" && ensemble_ != nullptr) return {{"syncs", ensemble_->try_folder()}};
  if (type == Ensemble::kLastWrites && ensemble_ != nullptr) {
    point("asked_for_last_writes");
    return ensemble_->write_last_saves();
  }
  if (type == "member") {
    point("taking_member_order");
    return ensemble_ != nullptr ? ensemble_->take_order(request, engine_)
                                : Json{{"error", "only a run of tidelock ensemble has members"}};
  }
  if (type == "follow") {
    orders_.push_back(request);  // from the launcher of another share
    return Json::object();
  }
  if (type == "pass_on") {
    agent_.send(type, request);  // see OtherHosts
    return Json::object();
  }
  if (type != "stop") return {{"error", "unknown request"}};
  // Through the agent, which ends this machine by force if need be.
  agent_.send("abort", {{"status", 128 + SIGTERM}, {"reason", "ended by tidelock stop"}});
  return Json::object();
}

Json AdminDesk::describe_job() const {
  const protocol::Snapshot snapshot = engine_.snapshot();
  Json machines = Json::array();
  for (MachineId id = 0; id < plan_.hosts.size(); ++id) {
    const protocol::MachineHealth health = engine_.health(id);
    const bool is_joining =
        !engine_.directory().has_joined(id) && !is_final(snapshot.machines.at(id));
    machines.push_back({{"name", plan_.hosts[id].name},
                        {"address", plan_.hosts[id].address},
                        {"state", is_joining ? "joining" : name_of(snapshot.machines.at(id))},
                        {"health", name_of(health.summary())}});
    if (health.slowness) machines.back()["slow"] = describe_slowness(health.slowness);
    if (snapshot.stuck_with.contains(id))
      machines.back()["stuck_with"] = snapshot.stuck_with.at(id);
  }
  const Directory& directory = engine_.directory();
  const auto machines_of = [&](Rank first, Rank end) {
    std::vector<MachineId> all;
    for (Rank rank = first; rank < end; ++rank) all.push_back(directory.machine_of(rank));
    return all;
  };
  // Of an ensemble or teams, only the attempts that run are listed.
  Json attempts = Json::array();
  for (const WorldId id : plan_.has_attempts() ? directory.kept_worlds() : std::vector<WorldId>{}) {
    const WorldEntry& world = directory.world(id);
    if (id == kFirstWorld || world.has_ended || world.end > directory.ranks()) continue;
    const auto [member, number] = protocol::AttemptId::of(world);
    attempts.push_back(
        {{"member", plan_.has_teams() ? std::to_string(member) : ensemble_->member_name(member)},
         {"attempt", number},
         {"first_rank", world.first},
         {"machine_of", machines_of(world.first, world.end)}});
  }
  return {{"job", job_id_},
          {"program", plan_.programs[0].command[0]},
          {"seconds", to_seconds(read_clock() - started_)},
          {"self", self_},
          {"machines", machines},
          {"machine_of", machines_of(0, plan_.has_attempts() ? 0 : directory.ranks())},
          {"teams", directory.start().teams.count},
          {"attempts", attempts},
          {"held_members", ensemble_ != nullptr ? ensemble_->held_members() : Strings{}},
          {"failed_ranks", snapshot.failed_ranks}};
}

Json AdminDesk::describe_rank(const RankProcesses::View& view) const {
  Json rank{{"rank", view.rank}, {"pid", view.pid}, {"state", "running"}};
  rank["shares"] = shares_of(accountant_.recent_of(view.rank));
  const wire::WaitNotice& notice = engine_.wait_notice(view.rank);
  const wire::Activity activity = notice.activity;
  if (view.halt != Halt::kNone) {
    rank.update({{"state", "stopped"},
                 {"cause", name_of(view.halt)},
                 {"seconds", to_seconds(view.halted_for)}});
  } else if (engine_.rank_finalized(view.rank)) {
    rank.update({{"state", "finalized"}, {"seconds", to_seconds(view.finalized_for)}});
  } else if (activity == wire::Activity::kSpare) {
    rank["state"] = "spare";
  } else if (activity != wire::Activity::kNone) {
    const std::size_t count = std::min<std::size_t>(notice.count, notice.ranks.size());
    std::set<Rank> awaited(notice.ranks.begin(), notice.ranks.begin() + count);
    awaited.erase(awaited.lower_bound(engine_.directory().ranks()), awaited.end());
    rank.update({{"state", "waiting"},
                 {"activity", name_of(activity)},
                 {"seconds", to_seconds(notice.waited)},
                 {"awaited", awaited}});
  }
  return rank;
}

Json AdminDesk::describe_machine() const {
  const Json books = accountant_.describe();
  Json ranks = Json::array();
  for (const RankProcesses::View& view : ranks_.views()) ranks.push_back(describe_rank(view));
  const protocol::Snapshot snapshot = engine_.snapshot();
  Json locks = Json::array();
  for (const protocol::TargetSnapshot& target : snapshot.targets) locks.push_back(describe(target));
  Json mirrors = Json::array();
  for (const protocol::MirrorSnapshot& each : snapshot.mirrors) mirrors.push_back(describe(each));
  Json checkpoints = Json::array();
  for (const protocol::CheckpointSnapshot& each : snapshot.checkpoints)
    checkpoints.push_back(describe_checkpoint(each));
  const protocol::Counters& counters = snapshot.counters;
  const auto traffic = engine_.traffic();
  return {{"seconds", to_seconds(read_clock() - started_)},
          {"ranks", ranks},
          {"ended", ranks_.ended()},
          {"books", books},
          {"locks", locks},
          {"checkpoints", checkpoints},
          {"mirrored_windows", mirrors},
          {"totals",
           {{"operations", counters.operations},
            {"bytes", counters.bytes},
            {"epochs", counters.epochs},
            {"reclaims", counters.reclaims},
            {"refusals", counters.refusals},
            {"messages", traffic.messages},
            {"message_bytes", traffic.message_bytes},
            {"collectives", traffic.collectives}}}};
}

Json AdminDesk::drain(const Json& request) {
  const MachineId machine = request.at("machine");
  const std::vector<protocol::MachineState> states = engine_.snapshot().machines;
  if (machine >= states.size() || is_parted(states[machine])) {
    return {{"error", "that machine is no longer in the job"}};
  }
  engine_.set_draining(machine, request.at("draining"));
  return Json::object();
}

Json AdminDesk::save(const Json& request) {
  if (request.at("begin")) engine_.pacer().ask_all(false);
  Json owed = Json::array();
  for (const auto& debt : saves_owed(engine_)) {
    owed.push_back({{"name", debt.name.text()},
                    {"has_met", debt.has_met},
                    {"is_saving", debt.is_saving},
                    {"has_died", debt.has_died}});
  }
  return {{"owed", owed}};
}

Json AdminDesk::fault(const Json& request) {
  if (!request.contains("rank")) {
    orders_.push_back(request);
    return Json::object();
  }
  const Rank rank = request.at("rank");
  if (!ranks_.strike(rank, request.at("kill") ? SIGKILL : SIGSTOP)) {
    return {{"error", formatted("rank {} is not running", rank)}};
  }
  resume_at_.erase(rank);
  if (const double seconds = request.at("seconds"); seconds > 0) {
    resume_at_[rank] = read_clock() + from_seconds(seconds);
  }
  return Json::object();
}

}  // namespace tidelock::launch
