#include "launch/front/rejoins.hpp"

#include <sodium.h>

#include <algorithm>

#include "launch/plan/new_host.hpp"

namespace tidelock::launch {
namespace {

// Each expulsion costs the host's teams a restart, so one that keeps failing must come back ever
// more rarely.
constexpr Time kFirstWait = 1s;
constexpr Time kLongestWait = 10min;
constexpr Time kForgetAfter = 1h;
constexpr int kTries = 3;

}  // namespace

void Rejoins::put_off(Record& record) const {
  const int factor = 1 << 2 * std::min(record.expulsions++, 10);
  record.try_at = clock_.running() + std::min(kFirstWait * factor, kLongestWait);
}

// A host's own launcher tries once, since its exit would wait for more, perhaps after the job's
// end.
void Rejoins::expelled(const Host& host) {
  Record& record = hosts_[host.name];
  if (clock_.running() - record.joined_at >= kForgetAfter) record.expulsions = 0;
  record.tries_left = plan_.self ? 1 : kTries;
  put_off(record);
}

// It may have been added by hand meanwhile.
void Rejoins::joined(const Host& host) {
  const auto found = hosts_.find(host.name);
  if (found != hosts_.end())
    found->second = {.expulsions = found->second.expulsions, .joined_at = clock_.running()};
}

void Rejoins::tick(const std::function<std::vector<Host>()>& others) {
  for (auto& [name, record] : hosts_) {
    if (record.token && additions_.take_result(*record.token)) {
      record.token.reset();
      put_off(record);
    }
    if (record.token || record.tries_left == 0 || clock_.running() < record.try_at) continue;
    --record.tries_left;
    randombytes_buf(&record.token.emplace(), sizeof(std::uint64_t));
    additions_.add(*record.token, new_host_called(plan_, name), others());
  }
}

bool Rejoins::any_under_way() const {
  return std::ranges::any_of(
      hosts_, [](const auto& each) { return each.second.token || each.second.tries_left > 0; });
}

}  // namespace tidelock::launch
