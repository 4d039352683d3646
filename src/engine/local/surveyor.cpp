#include "engine/local/surveyor.hpp"

#include <mutex>

#include "base/clock.hpp"

namespace tidelock::engine {
namespace {

constexpr Time kLongestRestSaved = 100ms;

}  // namespace

void Surveyor::add(const Count& count) {
  const std::lock_guard lock(mutex_);
  changes_[&count] = 0;
}

void Surveyor::remove(const Count& count) {
  const std::lock_guard lock(mutex_);
  changes_.erase(&count);
}

Surveyor::Survey Surveyor::latest(const Count& count) {
  const std::lock_guard lock(mutex_);
  return {pages_, changes_.at(&count)};
}

bool Surveyor::has_time() {
  const std::lock_guard lock(mutex_);
  return read_clock() >= rests_until_;
}

void Surveyor::survey(pid_t thread) {
  const std::lock_guard lock(mutex_);
  const Time began = read_clock();
  for (auto& [count, changes] : changes_) changes = *count;
  auto pages = std::make_shared<FilePages>();
  pages->survey(thread);
  pages_ = std::move(pages);
  rests_until_ = std::max(rests_until_, began - kLongestRestSaved) + 10 * (read_clock() - began);
}

}  // namespace tidelock::engine
