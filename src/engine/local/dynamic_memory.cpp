#include "engine/local/dynamic_memory.hpp"

#include "base/clock.hpp"

namespace tidelock::engine {

using wire::RegionLog;

// A rank that writes nonsense in its log exposes only its own memory.
bool DynamicMemory::has_attached(std::span<const Run> runs) {
  const std::uint64_t unread = log().written.load() - read_;
  for (std::uint64_t i = 0; i < std::min<std::uint64_t>(unread, RegionLog::kChanges); ++i) {
    const auto [address, size] = log().changes[read_++ % RegionLog::kChanges];
    if (size >= 0) {
      if (!regions_.attach(address, size)) continue;
      expose({address, address + size});
      ever_attached_.cover({address, address + size});
      unsurveyed_.cover({address, address + size});
    } else if (const Stretch region = regions_.region_from(address); regions_.detach(address)) {
      withdraw(region);
    }
  }
  if (unread != 0) log().read.store(read_, std::memory_order_release);
  return regions_.contain(runs);
}

Stretch DynamicMemory::region_from(std::int64_t offset) {
  has_attached({});
  return regions_.region_from(offset);
}

Stretch DynamicMemory::ever_exposed() {
  has_attached({});
  return ever_attached_;
}

// A region may have been attached before a survey had found its mapping.
void DynamicMemory::expose_shared_regions() {
  const Stretch fresh = std::exchange(unsurveyed_, {});
  for (const auto& [mapped, place] : files().shared_among(fresh)) {
    for (Stretch region = regions_.region_from(mapped.begin); region.meets(mapped);
         region = regions_.region_from(region.end)) {
      withdraw(region);
      expose(region);
    }
  }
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

void DynamicMemory::look_for_aliases() {
  const std::uint64_t written = log().written.load();
  if (written == surveyed_) return;
  const Time began = read_clock();
  survey();
  has_attached({});
  expose_shared_regions();
  surveyed_ = written;
  publish_survey();
  next_survey_ = began + std::min(10 * (read_clock() - began), Time(100ms));
}

void DynamicMemory::watch_for_aliases() {
  log().is_watched = true;
  look_for_aliases();
}

// These surveys take at most a tenth of the time, however often regions change.
void DynamicMemory::survey_if_due() {
  if (log().written.load() != surveyed_ && read_clock() >= next_survey_) look_for_aliases();
}

bool DynamicMemory::may_stall() {
  survey_if_due();
  return files().meet(0, UINT64_MAX);
}

bool DynamicMemory::may_have_aliases() {
  survey_if_due();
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
