// Every machine's health, as the news has it. A machine alone says whether it is slow, and any may
// say that one is draining. The highest version of each counts, so the order of arrival does not.
#pragma once

#include <map>

#include "protocol/cluster/datagram.hpp"
#include "protocol/health/machine_health.hpp"

namespace tidelock::protocol::health {

class Account {
 public:
  using NewsItem = cluster::NewsItem;

  static bool takes(const NewsItem& item) {
    return item.kind == NewsItem::Kind::kSlow || item.kind == NewsItem::Kind::kDraining;
  }

  MachineHealth of(MachineId machine) const;
  // Each naming and each withdrawal has a version.
  std::uint32_t times_slow(MachineId machine) const {
    return (entry(machine).slow_version + 1) / 2;
  }

  // These return the news to announce, unless it would change nothing.
  std::optional<NewsItem> set_slowness(MachineId self, const Slowness& slowness) const;
  std::optional<NewsItem> set_draining(MachineId machine, bool draining) const;

  bool is_superseded(const NewsItem& item) const;
  // For one that is not. Returns whether the machine's health has changed.
  bool apply(const NewsItem& item);

 private:
  struct Entry {
    MachineHealth health;
    std::uint32_t slow_version = 0;
    std::uint32_t drain_version = 0;  // odd while it is draining
  };

  Entry entry(MachineId machine) const;

  std::map<MachineId, Entry> entries_;  // of those that have ever been anything but good
};

}  // namespace tidelock::protocol::health
