#include "engine/local/exposures.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <mutex>

#include "base/fd.hpp"

namespace tidelock::engine {

Exposures::Exposures(const Arena& arena) {
  struct stat file {};
  checked(fstat(arena.fd(), &file), "fstat");
  arena_ = {file.st_dev, file.st_ino};
  shared_heap_ = in_arena(arena.page().heaps.shared_start);
}

Exposures::Parts& Exposures::parts_like(const Stretch& addresses) {
  const auto bytes = static_cast<std::uint64_t>(addresses.end - addresses.begin);
  return parts_[static_cast<std::int64_t>(std::bit_ceil(bytes))];
}

void Exposures::Window::add(const Stretch& addresses, const FilePlace& place) {
  const bool is_own = all_.arena_ <= place && place < all_.shared_heap_;
  if (addresses.empty() || is_own) return;
  if (const auto before = mine_.find(addresses.begin); before != mine_.end()) {
    const auto& [its_place, part] = *before->second;
    if (its_place == place && part.addresses.end == addresses.end) return;
    remove({addresses.begin, addresses.begin + 1});
  }
  const std::int64_t bytes = addresses.end - addresses.begin;
  const std::lock_guard lock(all_.mutex_);
  for (const auto& [longest, parts] : all_.parts_) {
    const auto end = parts.lower_bound(place + bytes);
    for (auto each = parts.lower_bound(place + -longest); each != end; ++each) {
      const auto& [other, there] = each->second;
      const std::int64_t lead = place.offset - each->first.offset;
      if (lead >= there.end - there.begin) continue;
      if (other->rank_ == rank_ && there.begin + lead == addresses.begin) continue;
      other->has_met_another_ = has_met_another_ = true;
    }
  }
  mine_[addresses.begin] = all_.parts_like(addresses).insert({place, {this, addresses}});
}

void Exposures::Window::remove(const Stretch& addresses, bool remember) {
  auto each = mine_.lower_bound(addresses.begin);
  for (; each != mine_.end() && each->first < addresses.end; each = mine_.erase(each)) {
    const auto& [place, part] = *each->second;
    const std::tuple key{part.addresses.begin, part.addresses.end, place};
    if (!remember || !remembered_.try_emplace(key, each->second).second) erase(each->second);
  }
}

void Exposures::Window::forget_remembered() {
  for (const auto& [key, part] : remembered_) erase(part);
  remembered_.clear();
}

bool Exposures::Window::are_remembered(const Stretch& addresses) const {
  return std::all_of(
      mine_.lower_bound(addresses.begin), mine_.lower_bound(addresses.end), [&](const auto& each) {
        const auto& [place, part] = *each.second;
        auto earlier =
            std::make_reverse_iterator(remembered_.lower_bound({part.addresses.end, 0, {}}));
        const auto first = earlier;
        for (; earlier != remembered_.rend(); ++earlier) {
          const auto& [begin, end, its_place] = earlier->first;
          if (end <= part.addresses.begin) break;
          if (its_place + (part.addresses.begin - begin) != place) return false;
        }
        return earlier != first;
      });
}

void Exposures::Window::erase(Parts::iterator part) {
  const std::lock_guard lock(all_.mutex_);
  all_.parts_like(part->second.addresses).erase(part);
}

}  // namespace tidelock::engine
