// Complaints about stuck streams, and whom they condemn.
#include "protocol/cluster/stalls.hpp"

#include <algorithm>

namespace tidelock::protocol::cluster {

// A network may take long to open a new path while its old ones work. No lock is held across a path
// that has never worked, so it gets as long as a silent machine does.
Stalls::Stalls(const Directory& directory, MachineId self, const Detector& detector)
    : directory_(directory),
      self_(self),
      detector_(detector),
      longest_silence_(std::max(directory.start().expel_after, timing::kPairBound)),
      first_limit_(timing::kStallLimit + longest_silence_ - timing::kPairBound),
      has_connected_(detector.silent().size()) {}

std::uint32_t Stalls::own_version(MachineId machine) const {
  const auto found = complaints_.find({self_, machine});
  return found == complaints_.end() ? 0 : found->second.version;
}

NewsItem Stalls::next_version(MachineId machine) const {
  return {NewsItem::Kind::kStall, self_, std::uint64_t{machine} << 32 | (own_version(machine) + 1)};
}

// Time for which a machine was silent altogether says nothing about one pair. But a machine that
// keeps falling silent and returning must not put off the verdict for ever.
Time Stalls::heard_since(MachineId machine, Time trouble_began) const {
  return std::min(detector_.since(machine), trouble_began + longest_silence_);
}

std::optional<NewsItem> Stalls::stalled(MachineId machine, Time since, Time now) const {
  const Time limit = has_connected_[machine] ? timing::kStallLimit : first_limit_;
  const bool is_silent = detector_.silent()[machine] && !detector_.is_heard_late(machine, now);
  if (is_silent || now - std::max(since, heard_since(machine, since)) < limit ||
      own_version(machine) % 2 == 1) {
    return std::nullopt;
  }
  NewsItem complaint = next_version(machine);
  complaint.version = has_connected_[machine] ? 0 : 1;
  return complaint;
}

std::optional<NewsItem> Stalls::recovered(MachineId machine) const {
  return own_version(machine) % 2 == 1 ? std::optional(next_version(machine)) : std::nullopt;
}

void Stalls::apply(const NewsItem& item, Time now) {
  Complaint& complaint = complaints_[{item.subject, item.detail >> 32}];
  const auto version = static_cast<std::uint32_t>(item.detail);
  if (item.kind == NewsItem::Kind::kCleared) {
    auto& cleared = complaint.cleared[item.version % 2];
    cleared = std::max(cleared, {version, item.version / 2});
  } else if (version > complaint.version) {
    complaint.version = version;
    complaint.since = now;
    complaint.stuck_since = now - (item.version == 0 ? timing::kStallLimit : first_limit_);
  }
}

std::vector<NewsItem> Stalls::clearances(const MachineSet& absent, std::uint64_t trials) const {
  const auto grade = static_cast<std::uint32_t>(std::ranges::upper_bound(kTrialsForGrade, trials) -
                                                kTrialsForGrade.begin());
  std::vector<NewsItem> found;
  for (const auto& [pair, complaint] : complaints_) {
    const auto [a, b] = pair;
    const int end = a == self_ ? 0 : 1;
    if (complaint.version % 2 == 0 || absent[a] || absent[b] || (a != self_ && b != self_) ||
        complaint.grade(end) >= grade) {
      continue;
    }
    found.push_back(
        {NewsItem::Kind::kCleared, a, std::uint64_t{b} << 32 | complaint.version, 2 * grade + end});
  }
  return found;
}

std::vector<Stalls::Pair> Stalls::pairs(const MachineSet& absent, Time age, Time now) const {
  std::vector<Pair> found;
  for (const auto& [pair, complaint] : complaints_) {
    const auto [a, b] = pair;
    if (complaint.version % 2 == 0 || absent[a] || absent[b]) continue;
    const Time since = std::max(
        {complaint.stuck_since, heard_since(a, complaint.since), heard_since(b, complaint.since)});
    // However late a complaint was made, its trials get their time.
    const bool is_tried =
        now - complaint.since >= std::min(age, timing::kPairBound) - timing::kStallLimit;
    if (now - since >= age && is_tried) found.push_back(pair);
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

// Twice each machine's best in any standing complaint.
std::map<MachineId, int> Stalls::grades(const MachineSet& absent) const {
  std::map<MachineId, int> found;
  for (const auto& [pair, complaint] : complaints_) {
    const auto [a, b] = pair;
    if (complaint.version % 2 == 0 || absent[a] || absent[b]) continue;
    found[a] = std::max<int>(found[a], 2 * complaint.grade(0));
    found[b] = std::max<int>(found[b], 2 * complaint.grade(1));
  }
  // No trial gets through a full path in time, so such a machine yields only to the best grade.
  for (auto& [machine, grade] : found) {
    if (detector_.is_full(machine)) grade = std::max<int>(grade, 2 * kTrialsForGrade.size() - 1);
  }
  return found;
}

MachineSet Stalls::suspects(const MachineSet& absent, Time age, Time now) const {
  std::map<MachineId, int> grade = grades(absent);
  MachineSet found(absent.size());
  for (const auto& [a, b] : pairs(absent, age, now)) {
    if (grade[a] <= grade[b]) found.set(a);
    if (grade[b] <= grade[a]) found.set(b);
  }
  return found;
}

std::vector<Stalls::Pair> Stalls::charges() const {
  std::vector<Pair> found;
  for (const auto& [pair, complaint] : complaints_) {
    if (complaint.version % 2 == 0) continue;
    if (complaint.grade(0) <= complaint.grade(1)) found.push_back(pair);
    if (complaint.grade(1) <= complaint.grade(0)) found.emplace_back(pair.second, pair.first);
  }
  return found;
}

// Younger complaints count too, and so do those whose other end has gone for it. They count against
// the host, or one that joins again and again would outlast all whom it cannot reach.
MachineSet Stalls::culprits(const MachineSet& absent, Time age, Time now) const {
  std::map<std::string_view, int> mentions;
  for (const auto& [end, other] : charges()) ++mentions[directory_.machine(end).name];
  std::map<MachineId, int> grade = grades(absent);
  const auto blame = [&](MachineId each) {
    return std::tuple(-grade[each], mentions[directory_.machine(each).name], each);
  };
  MachineSet found(absent.size());
  for (const auto& [a, b] : pairs(absent, age, now)) {
    if (found[a] || found[b]) continue;
    found.set(blame(a) > blame(b) ? a : b);
  }
  return found;
}

}  // namespace tidelock::protocol::cluster
