// Complaints about stuck streams, and whom they condemn.
#include "protocol/cluster/stalls.hpp"

#include <algorithm>
#include <set>

namespace tidelock::protocol::cluster {

// A network may take long to open a new path while its old ones work. No lock is held across a path
// that has never worked, so it gets as long as a silent machine does.
Stalls::Stalls(MachineId self, const Detector& detector, Time expel_after)
    : self_(self),
      detector_(detector),
      first_limit_(timing::kStallLimit + std::max<Time>(expel_after - timing::kPairBound, 0s)),
      has_connected_(detector.silent().size()) {}

std::uint32_t Stalls::own_version(MachineId machine) const {
  const auto found = complaints_.find({self_, machine});
  return found == complaints_.end() ? 0 : found->second.version;
}

NewsItem Stalls::next_version(MachineId machine) const {
  return {NewsItem::Kind::kStall, self_, std::uint64_t{machine} << 32 | (own_version(machine) + 1)};
}

std::optional<NewsItem> Stalls::stalled(MachineId machine, Time since, Time now) const {
  const Time limit = has_connected_[machine] ? timing::kStallLimit : first_limit_;
  // Time for which the machine was silent altogether says nothing about this pair.
  if (detector_.silent()[machine] || now - std::max(since, detector_.since(machine)) < limit ||
      own_version(machine) % 2 == 1) {
    return std::nullopt;
  }
  return next_version(machine);
}

std::optional<NewsItem> Stalls::recovered(MachineId machine) const {
  return own_version(machine) % 2 == 1 ? std::optional(next_version(machine)) : std::nullopt;
}

void Stalls::apply(const NewsItem& item, Time now) {
  Complaint& complaint = complaints_[{item.subject, item.detail >> 32}];
  const auto version = static_cast<std::uint32_t>(item.detail);
  if (item.kind == NewsItem::Kind::kCleared) {
    std::uint32_t& cleared = complaint.cleared[item.version == item.subject ? 0 : 1];
    cleared = std::max(cleared, version);
  } else if (version > complaint.version) {
    complaint.version = version;
    complaint.since = now;
  }
}

std::vector<NewsItem> Stalls::clearances(const MachineSet& absent) const {
  std::vector<NewsItem> found;
  for (const auto& [pair, complaint] : complaints_) {
    const auto [a, b] = pair;
    if (complaint.version % 2 == 0 || absent[a] || absent[b] || (a != self_ && b != self_) ||
        complaint.cleared[a == self_ ? 0 : 1] == complaint.version) {
      continue;
    }
    found.push_back(
        {NewsItem::Kind::kCleared, a, std::uint64_t{b} << 32 | complaint.version, self_});
  }
  return found;
}

std::vector<Stalls::Pair> Stalls::pairs(const MachineSet& absent, Time age, Time now) const {
  std::vector<Pair> found;
  for (const auto& [pair, complaint] : complaints_) {
    const auto [a, b] = pair;
    if (complaint.version % 2 == 0 || absent[a] || absent[b]) continue;
    const Time since =
        std::max({complaint.since - timing::kStallLimit, detector_.since(a), detector_.since(b)});
    if (now - since >= age) found.push_back(pair);
  }
  return found;
}

MachineSet Stalls::partners(const MachineSet& absent, Time age, Time now) const {
  MachineSet found(absent.size());
  for (const auto& [a, b] : pairs(absent, age, now)) {
    if (a == self_ || b == self_) found.set(a == self_ ? b : a);
  }
  return found;
}

MachineSet Stalls::involved(const MachineSet& absent, Time now) const {
  MachineSet found(absent.size());
  for (const auto& [a, b] : pairs(absent, 0s, now)) found.set(a).set(b);
  return found;
}

MachineSet Stalls::culprits(const MachineSet& absent, Time age, Time now) const {
  // Younger complaints count too, and so do those whose other end has gone for it.
  std::map<MachineId, int> mentions;
  std::set<MachineId> cleared;
  for (const auto& [pair, complaint] : complaints_) {
    if (complaint.version % 2 == 0) continue;
    const auto [a, b] = pair;
    ++mentions[a], ++mentions[b];
    if (absent[a] || absent[b]) continue;
    if (complaint.cleared[0] == complaint.version) cleared.insert(a);
    if (complaint.cleared[1] == complaint.version) cleared.insert(b);
  }
  const auto blame = [&](MachineId each) {
    return std::tuple(!cleared.contains(each), mentions[each], each);
  };
  MachineSet found(absent.size());
  for (const auto& [a, b] : pairs(absent, age, now)) {
    if (found[a] || found[b]) continue;
    found.set(blame(a) > blame(b) ? a : b);
  }
  return found;
}

}  // namespace tidelock::protocol::cluster
