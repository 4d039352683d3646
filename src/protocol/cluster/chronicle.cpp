#include "protocol/cluster/chronicle.hpp"

#include <algorithm>

namespace tidelock::protocol::cluster {

std::vector<WorldId> Chronicle::ended(const WorldEnd& end) {
  ends_[++serial_] = {end, static_cast<std::uint32_t>(directory_.worlds())};
  if (!ended_by_team_.empty() && end.attempt) follow_team(serial_);
  std::vector<WorldId> left_out;
  for (; superseded_ranks_ > directory_.start().teams.superseded_ranks; superseded_.pop_front()) {
    left_out.push_back(ends_.extract(superseded_.front()).mapped().end.world);
    superseded_ranks_ -= size_of(left_out.back());
  }
  return left_out;
}

// A scheduler that hears only of the attempts that stay comes to the same count of restarts.
void Chronicle::follow_team(Serial latest) {
  const WorldEnd& end = ends_.at(latest).end;
  std::vector<Serial>& own = ended_by_team_.at(AttemptId::of(directory_.world(end.world)).member);
  std::erase_if(own, [&](Serial each) {
    const WorldEnd& earlier = ends_.at(each).end;
    if (!end.attempt.value().forgives_earlier() && !earlier.attempt.value().is_excused())
      return false;
    superseded_.push_back(each);
    superseded_ranks_ += size_of(earlier.world);
    return true;
  });
  own.push_back(latest);
}

// Whoever follows a name needs the placements that make it and end it, and the latest. It must
// also see the last change of its host, and so the placements on both sides of that.
bool Chronicle::placed(const mirror::Placement& placement) {
  auto& all = placements_[placement.name];
  if (!all.empty() && placement.version <= all.back().second.version) return false;
  all.emplace_back(++serial_, placement);
  const auto is_held = [&](std::size_t index) { return all[index].second.is_held(); };
  const auto host_at = [&](std::size_t index) { return all[index].second.holders.front(); };
  const std::size_t last = all.size() - 1;
  if (!is_held(last)) return true;
  std::size_t made = last;
  while (made > 0 && is_held(made - 1)) --made;
  std::size_t moved = last;
  while (moved > made && host_at(moved - 1) == host_at(last)) --moved;
  for (std::size_t index = last; index-- > made + 1;) {
    if (index != moved && index + 1 != moved) all.erase(all.begin() + static_cast<int>(index));
  }
  return true;
}

Recap Chronicle::start_of(WorldId id) const {
  const WorldEntry& entry = directory_.world(id);
  WorldStart start{.token = entry.token};
  if (entry.family != id) start.parent = entry.family;
  if (entry.order != nullptr) start.order = *entry.order;
  for (Rank rank = entry.first; rank < entry.end; ++rank)
    add_place(start.slots, directory_.place_of(rank));
  return {.worlds = number_of(id), .ranks = entry.first, .changes = {.starts = {start}}};
}

std::vector<Recap> Chronicle::recaps(std::vector<WorldId> running) const {
  std::vector<WorldId> worlds = std::move(running);
  for (const auto& [serial, each] : ends_) worlds.push_back(each.end.world);
  std::ranges::sort(worlds);
  std::vector<Recap> all;
  auto next = worlds.begin();
  for (const auto& [serial, each] : ends_) {
    while (next != worlds.end() && number_of(*next) < each.worlds) all.push_back(start_of(*next++));
    all.push_back({.changes = {.ends = {each.end}}});
  }
  while (next != worlds.end()) all.push_back(start_of(*next++));

  std::map<Serial, const mirror::Placement*> in_order;
  for (const auto& [name, its] : placements_) {
    for (const auto& [serial, placement] : its) in_order[serial] = &placement;
  }
  if (views_lost_at_) in_order[*views_lost_at_] = nullptr;
  for (const auto& [serial, placement] : in_order) {
    all.push_back(placement != nullptr ? Recap{.changes = {.placements = {*placement}}}
                                       : Recap{.views_lost = true});
  }
  return all;
}

}  // namespace tidelock::protocol::cluster
