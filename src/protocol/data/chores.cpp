#include "protocol/data/chores.hpp"

namespace tidelock::protocol::data {

constexpr Time kIdleAfter = 100us;  // for a thread that has served no rank

void Chores::add(std::function<void(Turn&)> chore, Time patience) {
  const Time due = context_.clock.now().real + patience;
  {
    const std::lock_guard lock(mutex_);
    chores_.emplace(due, Chore{std::move(chore), patience > Time{}});
    count();
  }
  context_.host.chores_waiting();
}

void Chores::count() {
  const auto first = chores_.begin();
  due_ = first != chores_.end() && first->second.patient ? first->first : Time{};
  count_ = chores_.size();
}

bool Chores::any_for(const Turn& turn, Time now) const {
  return any() && (now >= due_.load() || now - turn.served_at > kIdleAfter);
}

void Chores::do_one(Turn& turn) {
  std::unique_lock lock(mutex_);
  if (chores_.empty()) return;
  const std::function<void(Turn&)> chore = std::move(chores_.begin()->second.action);
  chores_.erase(chores_.begin());
  count();
  lock.unlock();
  turn.now = context_.clock.now();
  chore(turn);
}

}  // namespace tidelock::protocol::data
