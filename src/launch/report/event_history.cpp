#include "launch/report/event_history.hpp"

#include <algorithm>
#include <set>

#include "base/format.hpp"
#include "launch/plan/plan.hpp"

namespace tidelock::launch {
namespace {

using Events = std::vector<const Event*>;

constexpr double kTogetherWithin = 1;  // seconds

// A job with a fixed key and ports has the same id each time, but each host starts it only once.
std::vector<Events> split_by_job(const std::vector<Event>& events) {
  std::vector<Events> jobs;
  std::set<std::pair<std::size_t, std::string>> starts;
  for (const Event& event : events) {
    const auto matches = [&](const std::string& id) {
      return id.empty() == event.job.empty() && is_same_job(id, event.job);
    };
    std::size_t number = jobs.size();
    while (number > 0 && !matches(jobs[number - 1][0]->job)) --number;
    const bool is_start = event.kind == "job_started";
    if (number == 0 || (is_start && starts.contains({number, event.seen_by}))) {
      jobs.emplace_back();
      number = jobs.size();
    }
    if (is_start) starts.emplace(number, event.seen_by);
    jobs[number - 1].push_back(&event);
  }
  return jobs;
}

class JobReader {
 public:
  explicit JobReader(EventHistory& history)
      : history_(history), number_(history.jobs.size()), job_(history.jobs.emplace_back()) {}

  void read(const Events& events) {
    job_.start = events.front()->time;
    for (const Event* event : events) {
      if (event->kind == "team_started") is_struck_.try_emplace(event->first_rank, false);
      if (event->kind == "team_ended")
        is_struck_[event->first_rank] = event->cause != "program" && event->cause != "done";
    }
    for (const Event* event : events) {
      if (event->job.size() > job_.id.size()) job_.id = event->job;
      // To a machine that wakes after its expulsion, it is the others that have gone.
      if (event->kind == "machine_joined") lost_hosts_.erase(event->host);
      if (lost_hosts_.contains(event->seen_by) && !event->kind.starts_with("job_")) continue;
      job_.last_record = event->time;
      take(*event);
    }
    for (auto& [key, machine] : machines_) {
      const auto end = job_.end ? std::optional(job_.end->time) : std::nullopt;
      close(machine.slow, history_.slow, end);
      close(machine.unreachable, history_.unreachable, end);
    }
  }

 private:
  struct Machine {
    std::optional<EventHistory::Spell> slow;
    std::optional<EventHistory::Spell> unreachable;
    std::string suspected_by;
    bool has_gone = false;
  };

  void take(const Event& event) {
    if (event.kind == "job_started") {
      if (starts_++ > 0) return;
      job_.command = event.command;
      job_.size = event.size;
      job_.machines = event.machines;
      job_.folder = event.folder;
    } else if (event.kind == "job_ended") {
      if (!job_.end || !job_.end->majority) job_.end = event;
      forget_what_the_lost_said();
    } else if (event.kind == "rank_failed" &&
               !(event.cause.starts_with("exited") && follows_a_loss(event))) {
      add_ranks(history_.losses, event);
    } else if (event.kind == "rank_aborted" && !follows_a_loss(event)) {
      add_ranks(history_.aborts, event);
    } else if (event.kind == "checkpoint_lost") {
      add_loss(event, formatted("checkpoint \"{}\" lost its last copy in memory", event.name));
    } else if (event.kind.starts_with("machine_")) {
      Machine& machine = machines_[{event.host, event.machine}];
      if (!machine.has_gone) take_news_of(machine, event);
    } else if (!history_.time.take(number_, event)) {
      ++history_.other_events[event.kind];
    }
  }

  // Once a team is struck, the calls of its other ranks fail, and they may exit with the error.
  bool follows_a_loss(const Event& error) const {
    const auto next = is_struck_.upper_bound(error.ranks.empty() ? 0 : error.ranks.front());
    return next != is_struck_.begin() && std::prev(next)->second;
  }

  // Each machine that takes over the telling repeats the latest news, with a time of its own.
  void take_news_of(Machine& machine, const Event& event) {
    const std::string news = event.kind.substr(event.kind.find('_') + 1);
    const EventHistory::Spell spell{number_, event.host, event.time, {}, event.cause, event.reason};
    if (news == "joined" || news == "draining") {
      ++history_.other_events[event.kind];
    } else if (news == "slow" && (!machine.slow || machine.slow->cause != event.cause)) {
      close(machine.slow, history_.slow, event.time);
      machine.slow = spell;
    } else if (news == "recovered") {
      close(machine.slow, history_.slow, event.time);
    } else if (news == "unreachable" && !machine.unreachable) {
      machine.unreachable = spell;
      machine.unreachable->reason = "as seen by " + event.seen_by;
      machine.suspected_by = event.seen_by;
    } else if (news == "live") {
      close(machine.unreachable, history_.unreachable, event.time);
    } else if (news == "crashed" || news == "expelled" || news == "retired") {
      close(machine.slow, history_.slow, event.time);
      machine = {.has_gone = true};
      if (news == "retired") {
        ++history_.other_events[event.kind];
      } else {
        add_loss(event, news);
        lost_hosts_.insert(event.host);
        forget_what_the_lost_said();
      }
    }
  }

  void forget_what_the_lost_said() {
    for (auto& [key, machine] : machines_) {
      if (lost_hosts_.contains(machine.suspected_by)) machine.unreachable.reset();
    }
    // Where each host has a launcher, one that was lost has told only of its own end.
    if (job_.end && !job_.end->majority && starts_ > 1 && lost_hosts_.contains(job_.end->host))
      job_.end.reset();
  }

  void add_loss(const Event& event, const std::string& cause) {
    history_.losses.push_back(
        {number_, event.time, event.kind, event.host, event.ranks, cause, event.seconds});
  }

  void add_ranks(std::vector<EventHistory::Incident>& incidents, const Event& event) const {
    for (auto each = incidents.rbegin(); each != incidents.rend(); ++each) {
      if (each->job != number_ || event.time - each->time > kTogetherWithin) break;
      if (each->event != event.kind || each->host != event.host || each->cause != event.cause)
        continue;
      each->ranks.insert(each->ranks.end(), event.ranks.begin(), event.ranks.end());
      return;
    }
    incidents.push_back({number_, event.time, event.kind, event.host, event.ranks, event.cause});
  }

  static void close(std::optional<EventHistory::Spell>& spell,
                    std::vector<EventHistory::Spell>& closed, std::optional<double> end) {
    if (!spell) return;
    closed.emplace_back(std::move(*spell)).end = end;
    spell.reset();
  }

  EventHistory& history_;
  std::size_t number_;
  EventHistory::Job& job_;
  std::size_t starts_ = 0;
  std::map<std::pair<std::string, std::optional<MachineId>>, Machine> machines_;
  std::set<std::string> lost_hosts_;
  std::map<Rank, bool> is_struck_;  // of teams' attempts, by their first ranks
};

}  // namespace

EventHistory history_of(const std::vector<Event>& events) {
  EventHistory history;
  for (const Events& job : split_by_job(events)) JobReader(history).read(job);
  std::ranges::stable_sort(history.slow, {}, &EventHistory::Spell::start);
  std::ranges::stable_sort(history.unreachable, {}, &EventHistory::Spell::start);
  return history;
}

}  // namespace tidelock::launch
