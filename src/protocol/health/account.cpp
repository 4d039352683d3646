#include "protocol/health/account.hpp"

namespace tidelock::protocol::health {
namespace {

constexpr int kFigureBits = 28;
constexpr std::uint32_t kLargestFigure = (1U << kFigureBits) - 1;

std::uint64_t pack(const Slowness& slowness) {
  std::uint64_t detail = number_of(slowness.cause);
  detail = detail << kFigureBits | std::min(slowness.figure, kLargestFigure);
  return detail << kFigureBits | std::min(slowness.typical, kLargestFigure);
}

Slowness unpack(std::uint64_t detail) {
  return {std::min(static_cast<Slowness::Cause>(detail >> 2 * kFigureBits), Slowness::Cause::kLoss),
          static_cast<std::uint32_t>(detail >> kFigureBits & kLargestFigure),
          static_cast<std::uint32_t>(detail & kLargestFigure)};
}

}  // namespace

using cluster::NewsItem;

Account::Entry Account::entry(MachineId machine) const {
  const auto found = entries_.find(machine);
  return found == entries_.end() ? Entry{} : found->second;
}

MachineHealth Account::of(MachineId machine) const { return entry(machine).health; }

std::optional<NewsItem> Account::set_slowness(MachineId self, const Slowness& slowness) const {
  const Entry known = entry(self);
  if (known.health.slowness == slowness) return std::nullopt;
  return NewsItem{NewsItem::Kind::kSlow, self, pack(slowness), known.slow_version + 1};
}

std::optional<NewsItem> Account::set_draining(MachineId machine, bool draining) const {
  const Entry known = entry(machine);
  if (known.health.draining == draining) return std::nullopt;
  return NewsItem{NewsItem::Kind::kDraining, machine, 0, known.drain_version + 1};
}

bool Account::is_superseded(const NewsItem& item) const {
  const Entry known = entry(item.subject);
  return item.version <
         (item.kind == NewsItem::Kind::kSlow ? known.slow_version : known.drain_version);
}

bool Account::apply(const NewsItem& item) {
  Entry& known = entries_[item.subject];
  const MachineHealth before = known.health;
  if (item.kind == NewsItem::Kind::kSlow) {
    known.slow_version = item.version;
    known.health.slowness = unpack(item.detail);
  } else {
    known.drain_version = item.version;
    known.health.draining = item.version % 2 == 1;
  }
  return known.health != before;
}

}  // namespace tidelock::protocol::health
