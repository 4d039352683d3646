#include "protocol/rma/aliases.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "protocol/rma/server.hpp"

namespace tidelock::protocol {

void Aliases::call_round() {
  if (!std::exchange(is_round_due_, true)) call_round_();
}

void Aliases::make_round(const std::function<void(void (Server::*)())>& each_server) {
  std::unique_lock lock(mutex_);
  is_round_due_ = false;
  if (are_wanted_ && !are_found_) {
    lock.unlock();
    each_server(&Server::look_for_aliases);
    each_server(&Server::mark_aliases);
    each_server(&Server::date_unwatched_uses);
    are_found_ = true;
    lock.lock();
  }
  if (const std::uint64_t asked = looks_asked_; looks_made_ < asked) {
    lock.unlock();
    each_server(&Server::look_again);
    lock.lock();
    looks_made_ = std::max(looks_made_, asked);
  }
  lock.unlock();
  each_server(&Server::retry);
}

bool Aliases::were_looked_for(std::uint64_t& look) {
  const std::lock_guard lock(mutex_);
  if (look == 0) {
    look = ++looks_asked_;
    call_round();
  }
  return look <= looks_made_;
}

bool Aliases::are_found() {
  if (are_found_) return true;
  const std::lock_guard lock(mutex_);
  if (!are_wanted_.exchange(true)) call_round();
  return false;
}

bool Aliases::ask(const Target& window, Beginnings& uses) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::find(line_, &window) == line_.end()) line_.push_back(&window);
  if (line_.front() != &window) return false;
  if (std::exchange(last_user_, &window) != &window) uses = uses_;
  return true;
}

void Aliases::pass_on(const Target& window) {
  const std::lock_guard lock(mutex_);
  if (std::erase(line_, &window) != 0 && !line_.empty()) call_round();
}

void Aliases::note_use(const Target* window, Source source, Time by) {
  const std::lock_guard lock(mutex_);
  uses_.note(source, by);
  if (last_user_ != window) last_user_ = nullptr;
}

void Aliases::forget(const Target& window) {
  pass_on(window);
  const std::lock_guard lock(mutex_);
  last_user_ = nullptr;
}

}  // namespace tidelock::protocol
