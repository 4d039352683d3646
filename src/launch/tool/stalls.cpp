#include "launch/tool/stalls.hpp"

#include <algorithm>
#include <map>
#include <set>

namespace tidelock::launch {
namespace {

constexpr double kLeastSeconds = 1;

struct Wait {
  std::string activity;
  double seconds = 0;
  std::vector<Rank> awaited;
};

// Ranks that would take a message from anybody wait for each other, and for all that do not wait.
void direct_open_waits(std::map<Rank, Wait>& waits, const Json& rank_states) {
  std::optional<Rank> first;
  for (const Json& rank : rank_states) {
    const auto wait = waits.find(rank.at("rank"));
    if (wait == waits.end() || !wait->second.awaited.empty()) continue;
    if (!first) first = wait->first;
    wait->second.awaited.push_back(*first);
  }
  if (!first) return;
  for (const Json& rank : rank_states) {
    if (is_unfinished(rank) && !waits.contains(rank.at("rank"))) {
      waits.at(*first).awaited.push_back(rank.at("rank"));
    }
  }
}

std::map<Rank, Wait> long_waits(const Json& rank_states, const Json& locks) {
  std::map<Rank, Wait> waits;
  for (const Json& lock : locks) {
    std::vector<Rank> holders;
    for (const Json& holder : lock.at("holders")) holders.push_back(holder.at("rank"));
    if (holders.empty()) continue;
    for (const Json& waiter : lock.at("waiters")) {
      waits[waiter.at("rank")] = {"lock", waiter.at("seconds"), holders};
    }
  }
  for (const Json& rank : rank_states) {
    if (rank.at("state") == "waiting") {
      waits[rank.at("rank")] = {rank.at("activity"), rank.at("seconds"), rank.at("awaited")};
    } else if (rank.at("state") != "running") {
      waits.erase(rank.at("rank"));
    }
  }
  std::erase_if(waits, [](const auto& entry) { return entry.second.seconds < kLeastSeconds; });
  for (const Json& part : split_by_member(rank_states)) direct_open_waits(waits, part);
  return waits;
}

}  // namespace

std::vector<Json> split_by_member(const Json& rank_states) {
  std::vector<Json> parts;
  for (const Json& rank : rank_states) {
    if (parts.empty() || parts.back().back().value("member", "") != rank.value("member", ""))
      parts.emplace_back();
    parts.back().push_back(rank);
  }
  return parts;
}

bool is_unfinished(const Json& rank) {
  const std::string state = rank.at("state");
  return state == "running" || state == "waiting" || state == "stopped" || state == "unknown";
}

double longest_wait_in_finalize(const Json& rank_states) {
  double longest = 0;
  for (const Json& part : split_by_member(rank_states)) {
    if (std::none_of(part.begin(), part.end(), is_unfinished)) continue;
    for (const Json& rank : part) {
      if (rank.at("state") == "finalized") longest = std::max<double>(longest, rank.at("seconds"));
    }
  }
  return longest;
}

Json find_stalls(const Json& rank_states, const Json& locks) {
  const std::map<Rank, Wait> waits = long_waits(rank_states, locks);
  std::map<Rank, std::vector<Rank>> neighbours;
  for (const auto& [rank, wait] : waits) {
    for (const Rank other : wait.awaited) {
      neighbours[rank].push_back(other);
      neighbours[other].push_back(rank);
    }
  }
  Json stalls = Json::array();
  while (!neighbours.empty()) {
    std::set<Rank> waiters;
    std::set<Rank> causes;
    std::set<std::string> activities;
    double seconds = 0;
    for (std::vector<Rank> next{neighbours.begin()->first}; !next.empty();) {
      const auto visited = neighbours.extract(next.back());
      next.pop_back();
      if (!visited) continue;
      next.insert(next.end(), visited.mapped().begin(), visited.mapped().end());
      const auto wait = waits.find(visited.key());
      (wait == waits.end() ? causes : waiters).insert(visited.key());
      if (wait == waits.end()) continue;
      activities.insert(wait->second.activity);
      seconds = std::max(seconds, wait->second.seconds);
    }
    stalls.push_back({{"ranks", waiters},
                      {"activities", activities},
                      {"seconds", seconds},
                      {"held_up_by", causes}});
  }
  return stalls;
}

}  // namespace tidelock::launch
