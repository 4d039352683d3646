#include "engine/local/exposures.hpp"

#include <sys/stat.h>

#include <mutex>

#include "base/fd.hpp"

namespace tidelock::engine {

Exposures::Exposures(const Arena& arena) {
  struct stat file {};
  checked(fstat(arena.fd(), &file), "fstat");
  arena_ = {file.st_dev, file.st_ino};
  shared_heap_ = in_arena(arena.page().heaps.shared_start);
}

void Exposures::Window::add(const Stretch& addresses, const FilePlace& place) {
  const bool is_own = all_.arena_ <= place && place < all_.shared_heap_;
  if (addresses.empty() || is_own || mine_.contains(addresses.begin)) return;
  const std::int64_t bytes = addresses.end - addresses.begin;
  const std::lock_guard lock(all_.mutex_);
  const auto end = all_.parts_.lower_bound(place + bytes);
  for (auto each = all_.parts_.lower_bound(place + -all_.longest_); each != end; ++each) {
    const auto& [other, there] = each->second;
    const std::int64_t lead = place.offset - each->first.offset;
    if (lead >= there.end - there.begin) continue;
    if (other->rank_ == rank_ && there.begin + lead == addresses.begin) continue;
    other->has_met_another_ = has_met_another_ = true;
    ++all_.changes_;
  }
  all_.longest_ = std::max(all_.longest_, bytes);
  mine_[addresses.begin] = all_.parts_.insert({place, {this, addresses}});
}

void Exposures::Window::follow(const Count* count) {
  const std::lock_guard lock(all_.mutex_);
  if (all_.followed_.erase(followed_) != 0) all_.changes_ += *followed_;
  if ((followed_ = count) != nullptr) all_.followed_.insert(count);
  ++all_.changes_;
}

std::uint64_t Exposures::Window::changes() const {
  if ((mine_.empty() && !has_met_another_) || all_.changes_ == 0) return 0;
  const std::lock_guard lock(all_.mutex_);
  std::uint64_t sum = all_.changes_;
  for (const Count* count : all_.followed_) sum += *count;
  return sum;
}

void Exposures::Window::remove(const Stretch& addresses) {
  auto each = mine_.lower_bound(addresses.begin);
  for (; each != mine_.end() && each->first < addresses.end; each = mine_.erase(each)) {
    const std::lock_guard lock(all_.mutex_);
    all_.parts_.erase(each->second);
    if (all_.parts_.empty()) all_.longest_ = 0;
  }
}

}  // namespace tidelock::engine
