#include "engine/local/dynamic_memory.hpp"

#include "base/clock.hpp"

namespace tidelock::engine {

using wire::RegionLog;

DynamicMemory::DynamicMemory(Gates& gates, Exposures& exposures, RankPort& owner,
                             const wire::Expose& window, Mapping log)
    : ProcessMemory(gates, exposures, owner, window, 0, 0), log_(std::move(log)) {
  if (!owner.surveyor) owner.surveyor = std::make_shared<Surveyor>();
  surveyor_ = owner.surveyor;
  surveyor_->add(this->log().written);
}

// A rank that writes nonsense in its log exposes only its own memory.
bool DynamicMemory::has_attached(std::span<const Run> runs) {
  const std::uint64_t unread = log().written.load() - read_;
  for (std::uint64_t i = 0; i < std::min<std::uint64_t>(unread, RegionLog::kChanges); ++i) {
    const auto [address, size] = log().changes[read_++ % RegionLog::kChanges];
    if (size >= 0) {
      if (!regions_.attach(address, size)) continue;
      ever_attached_.cover({address, address + size});
      unsurveyed_[address] = read_;
    } else if (const Stretch region = regions_.region_from(address); regions_.detach(address)) {
      if (exposed().has_some_of(region)) newly_detached_.cover(region);
      exposed().remove(region, reported_.meets(region));
      ever_detached_.cover(region);
      reattached_.erase(address);
      unsurveyed_.erase(address);
    }
  }
  if (unread != 0) log().read.store(read_, std::memory_order_release);
  return regions_.contain(runs);
}

void DynamicMemory::follow_reports(const Stretch& offsets) {
  reported_ = offsets;
  if (offsets.empty()) exposed().forget_remembered();
}

Time DynamicMemory::reattached_by(const Stretch& offsets, Time now) {
  Time latest = protocol::kLongAgo;
  for (auto each = reattached_.lower_bound(region_from(offsets.begin).begin);
       each != reattached_.end() && each->first < offsets.end; ++each) {
    each->second = each->second.value_or(now);
    latest = std::max(latest, *each->second);
  }
  return latest;
}

Stretch DynamicMemory::take_news_of_detached() {
  has_attached({});
  return std::exchange(newly_detached_, {});
}

Stretch DynamicMemory::region_from(std::int64_t offset) {
  has_attached({});
  return regions_.region_from(offset);
}

Stretch DynamicMemory::ever_exposed() {
  has_attached({});
  return ever_attached_;
}

// It leaps from regions to files and back, since there may be very many of either.
void DynamicMemory::publish_survey() {
  Stretch on_disk;
  for (Stretch region = region_from(0); !region.empty();) {
    on_disk.cover(files().among(region));
    region = regions_.region_from(files().among({region.end, INT64_MAX}).begin);
  }
  log().disk_begin = on_disk.begin;
  log().disk_end = on_disk.end;
  log().surveyed = surveyed_;
}

// Unless it is needed, it is put off while regions change very often.
void DynamicMemory::survey(bool is_needed) {
  const std::uint64_t written = log().written.load();
  if (written == surveyed_) return;
  is_needed |= log().urgent > surveyed_;
  if (surveyor_->latest(log().written).changes != written && (is_needed || surveyor_->has_time()))
    read_mappings([&](const std::string& folder) { return surveyor_->survey(folder); });
  const auto [pages, changes] = surveyor_->latest(log().written);
  if (std::exchange(surveyed_, changes) == changes) return;
  take_files_from(*pages);
  has_attached({});
  for (const auto& [address, change] : unsurveyed_) {
    if (change > surveyed_) continue;  // the survey may have found an earlier mapping there
    const Stretch region = regions_.region_from(address);
    expose(*pages, region);
    if (!ever_detached_.meets(region) || !exposed().has_some_of(region)) continue;
    reattached_.try_emplace(address);
    newly_detached_.cover(region);  // what it replaces may have been private
    if (reported_.meets(region) && !exposed().are_remembered(region)) newly_replaced_.cover(region);
  }
  std::erase_if(unsurveyed_, [&](const auto& each) { return each.second <= surveyed_; });
  publish_survey();
}

Stretch DynamicMemory::surveyed_from(std::int64_t address) const {
  Stretch region = regions_.region_from(address);
  while (!region.empty() && unsurveyed_.contains(region.begin))
    region = regions_.region_from(region.end);
  return region;
}

void DynamicMemory::look_for_aliases() {
  has_attached({});
  if (!unsurveyed_.empty()) survey(true);
}

bool DynamicMemory::may_stall() {
  survey(false);
  return files().meet(0, UINT64_MAX);
}

bool DynamicMemory::may_have_aliases() {
  survey(false);
  has_attached({});
  return ProcessMemory::may_have_aliases();
}

template <class Transfer>
DynamicMemory::Moved DynamicMemory::visit(std::span<const Run> runs, Transfer transfer) {
  ++log().visits;
  const Moved moved = has_attached(runs) ? transfer() : Moved{Result::kFault};
  ++log().visits;
  return moved;
}

DynamicMemory::Result DynamicMemory::load_unmapped(std::span<const Run> runs, std::byte* packed) {
  return visit(runs, [&] { return Moved{ProcessMemory::load_unmapped(runs, packed)}; }).result;
}

DynamicMemory::Moved DynamicMemory::store_unmapped(std::span<const Run> runs,
                                                   const std::byte* packed) {
  return visit(runs, [&] { return ProcessMemory::store_unmapped(runs, packed); });
}

}  // namespace tidelock::engine
