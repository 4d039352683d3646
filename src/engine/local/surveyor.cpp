#include "engine/local/surveyor.hpp"

#include <mutex>

#include "base/clock.hpp"

namespace tidelock::engine {
namespace {

constexpr Time kLongestRest = 100ms;  // that is saved up, or owed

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

bool Surveyor::survey(const std::string& folder) {
  const std::lock_guard lock(mutex_);
  const Time began = read_clock();
  auto counted = changes_;
  for (auto& [count, changes] : counted) changes = *count;
  auto pages = std::make_shared<FilePages>();
  if (!pages->survey(folder)) return false;
  changes_ = std::move(counted);
  pages_ = std::move(pages);
  const Time ended = read_clock();
  rests_until_ = std::min(std::max(rests_until_, began - kLongestRest) + 10 * (ended - began),
                          ended + kLongestRest);
  return true;
}

}  // namespace tidelock::engine
