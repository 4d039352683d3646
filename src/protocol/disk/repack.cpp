#include "protocol/disk/repack.hpp"

#include <algorithm>

namespace tidelock::protocol::disk {
namespace {

constexpr std::uint64_t kHarmlessWaste = 1 << 20;
constexpr std::uint64_t kEnoughAtOnce = 64 << 20;  // a sync may be waiting

struct Use {
  std::uint64_t used = 0;
  std::uint64_t unused = 0;
  std::vector<Location*> segments;

  double fullness() const { return static_cast<double>(used) / static_cast<double>(used + unused); }
};

std::vector<Location*> choose(Catalog& catalog, const std::set<PackId>& unreadable) {
  std::map<PackId, Use> packs;
  for (auto& [name, saves] : catalog.entries) {
    for (Entry& entry : saves) {
      for (Location& segment : entry.segments) {
        if (unreadable.contains(segment.pack)) continue;
        Use& use = packs[segment.pack];
        use.used += segment.bytes;
        use.unused = segment.pack_bytes - std::min(use.used, segment.pack_bytes);
        use.segments.push_back(&segment);
      }
    }
  }
  Use all;
  std::vector<const Use*> wasteful;
  for (const auto& [pack, use] : packs) {
    all.used += use.used;
    all.unused += use.unused;
    if (use.unused > use.used) wasteful.push_back(&use);
  }
  std::ranges::stable_sort(wasteful, {}, &Use::fullness);
  std::uint64_t chosen = 0;
  for (const Use* use : wasteful) {
    if (all.unused <= all.used + kHarmlessWaste || chosen >= kEnoughAtOnce) break;
    all.unused -= use->unused;
    chosen += use->used;
    all.segments.insert(all.segments.end(), use->segments.begin(), use->segments.end());
  }
  return all.segments;
}

}  // namespace

void repack(Files& files, Catalog& catalog, const PackId& target, std::set<PackId>& unreadable) {
  const std::vector<Location*> segments = choose(catalog, unreadable);
  if (segments.empty()) return;
  std::optional<PackId> reading;
  try {
    PackWriter writer(files, target);
    for (const Location* segment : segments) {
      reading = segment->pack;
      SegmentReader(files, *segment).for_each_extent([&](Bytes extent) {
        reading.reset();
        writer.add_extent(extent);
        reading = segment->pack;
      });
      reading.reset();
      writer.end_segment(segment->size);
    }
    const std::vector<Location> moved = writer.finish();
    files.sync_names();
    for (std::size_t i = 0; i < moved.size(); ++i) *segments[i] = moved[i];
  } catch (const FileError&) {
    if (reading) unreadable.insert(*reading);
    files.remove(name_of(target));  // the catalog may need the space
  }
}

}  // namespace tidelock::protocol::disk
