#include "wire/revocation.hpp"

#include <algorithm>

namespace tidelock::wire {

Revocation Revocation::among(RevokeContext head, std::vector<Rank> members) {
  std::ranges::sort(members);
  std::vector<RankRun> runs;
  for (const Rank rank : members) {
    if (!runs.empty() && runs.back().first == runs.back().last)
      runs.back().stride = rank - runs.back().first;
    if (!runs.empty() && runs.back().last + runs.back().stride == rank) {
      runs.back().last = rank;
    } else if (runs.size() < kMostRuns) {
      runs.push_back({rank, rank});
    } else {
      return {head, {{members.front(), members.back()}}};
    }
  }
  return {head, std::move(runs)};
}

std::optional<Revocation> Revocation::decode(Bytes bytes) {
  Revocation whole;
  if (!take_into(whole.head, bytes) || bytes.size() > kMostRuns * sizeof(RankRun))
    return std::nullopt;
  while (const auto run = take<RankRun>(bytes)) {
    const bool is_in_order = whole.members.empty() || whole.members.back().last < run->first;
    if (!is_in_order || run->first > run->last || run->stride == 0) return std::nullopt;
    whole.members.push_back(*run);
  }
  return whole;
}

std::vector<std::byte> Revocation::encode() const {
  const Bytes runs = std::as_bytes(std::span(members));
  std::vector<std::byte> bytes(sizeof head + runs.size());
  std::ranges::copy(runs, put(bytes.data(), head));
  return bytes;
}

bool Revocation::names(Rank rank) const {
  return members.empty() || std::ranges::any_of(members, [&](const RankRun& run) {
           return rank >= run.first && rank <= run.last && (rank - run.first) % run.stride == 0;
         });
}

}  // namespace tidelock::wire
