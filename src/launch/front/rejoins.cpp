#include "launch/front/rejoins.hpp"

#include <sodium.h>

#include <algorithm>

#include "launch/plan/new_host.hpp"
#include "protocol/attempt_host.hpp"

namespace tidelock::launch {
namespace {

// Each expulsion costs the host's teams a restart, so one that keeps failing must come back ever
// more rarely.
constexpr Time kFirstWait = 1s;
constexpr Time kLongestWait = 10min;
constexpr Time kForgetAfter = 1h;
constexpr Time kLeastBetweenTries = 4s;
constexpr int kAwaitedTries = 3;  // by a launcher that has no machine left

}  // namespace

// So a cut that has healed costs an eighth of its length more.
Time Rejoins::next_try(Time since) const {
  return clock_.running() +
         std::clamp((clock_.running() - since) / 8, kLeastBetweenTries, kLongestWait);
}

// One that was cut off for long has given up without hearing of its expulsion, and so may this
// launcher's host have. One that has had SIGTERM is meant to go.
void Rejoins::ended(const Agents::Entry& agent, const Json& outcome) {
  missing_.erase(agent.machine);
  if (replaced_.contains(agent.machine) ||
      outcome.value("status", 0) != protocol::kUnfinishedStatus || outcome.at("majority") ||
      outcome.value("was_told_to_end", false)) {
    return;
  }
  Missing& missing = missing_[agent.machine];
  missing.has_ended = true;
  missing.is_expelled = outcome.at("expelled");
}

// That shows both that the host is heard again, and that the engine and its ranks have ended.
bool Rejoins::has_closed_port(MachineId place, Missing& missing) {
  if (missing.call && missing.call->respondents().front().refused()) return true;
  if (clock_.running() < missing.call_at) return false;
  missing.call_at = next_try(missing.since);
  const Callee callee{plan_.hosts[place].address, plan_.job_id(), plan_.id_at(place)};
  missing.call.emplace(poller_, plan_.key, std::vector{callee}).ask("machine");
  return false;
}

// An agent waits only so long to tell of its machine's end.
void Rejoins::follow_missing() {
  const auto is_out = [&](MachineId place) {
    return result_.is_outlived(std::to_string(plan_.id_at(place)));
  };
  const Time patience = kSilentAfter + from_seconds(plan_.limits.expel_after_s);
  for (const auto& [place, agent] : agents_.entries()) {
    if (agent.joining || agent.ended || replaced_.contains(place)) continue;
    if (clock_.running() - agent.last_heard <= patience) {
      missing_.erase(place);
    } else if (agents_.silent(agent) && !agent.hung_up) {
      missing_[place].since = agent.last_heard;
    }
  }
  for (auto next = missing_.begin(); next != missing_.end();) {
    auto& [place, missing] = *next++;
    if ((missing.is_expelled || is_out(place)) &&
        (missing.has_ended || has_closed_port(place, missing))) {
      expelled(plan_.hosts[place]);
      missing_.erase(*replaced_.insert(place).first);
    }
  }
}

void Rejoins::expelled(const Host& host) {
  Record& record = hosts_[host.name];
  if (clock_.running() - record.joined_at >= kForgetAfter) record.expulsions = 0;
  const int factor = 1 << 2 * std::min(record.expulsions++, 10);
  record.tries = 0;
  record.expelled_at = clock_.running();
  record.try_at = clock_.running() + std::min(kFirstWait * factor, kLongestWait);
}

// It may have been added by hand meanwhile.
void Rejoins::joined(const Agents::Entry& agent) {
  const Host& host = plan_.hosts[agent.machine];
  for (MachineId place = 0; place < agent.machine; ++place) {
    if (plan_.hosts[place].name == host.name) missing_.erase(*replaced_.insert(place).first);
  }
  const auto found = hosts_.find(host.name);
  if (found != hosts_.end())
    found->second = {.expulsions = found->second.expulsions, .joined_at = clock_.running()};
}

bool Rejoins::is_trying(const Host& host) const {
  const auto found = hosts_.find(host.name);
  return found != hosts_.end() && found->second.token;
}

// A host's own launcher tries once, since its exit would wait for more, perhaps after the job's
// end.
void Rejoins::tick(const std::function<std::vector<Host>()>& others) {
  if (!plan_.has_teams() || result_.settled() || result_.foretold()) {
    missing_.clear();
    hosts_.clear();
    return;
  }
  follow_missing();
  for (auto& [name, record] : hosts_) {
    if (record.token && additions_.take_result(*record.token)) {
      record.token.reset();
      if (!plan_.self) record.try_at = next_try(record.expelled_at);
    }
    if (record.token || !record.try_at || clock_.running() < *record.try_at) continue;
    record.try_at.reset();
    ++record.tries;
    randombytes_buf(&record.token.emplace(), sizeof(std::uint64_t));
    additions_.add(*record.token, new_host_called(plan_, name), others());
  }
}

bool Rejoins::any_under_way() const {
  return std::ranges::any_of(hosts_, [](const auto& each) {
    const Record& record = each.second;
    return record.token || (record.try_at && record.tries < kAwaitedTries);
  });
}

}  // namespace tidelock::launch
