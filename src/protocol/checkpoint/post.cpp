#include "protocol/checkpoint/post.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

// With two, a list is no likelier to be lost than the copies that it lists.
constexpr std::size_t kSuccessors = 2;
constexpr std::size_t kMostSuccessors = 8;
constexpr int kFittest = 4;

}  // namespace

void Post::machine_changed(MachineId machine, MachineState state) {
  const auto known = not_live_.try_emplace(machine).first;
  if (is_final(known->second)) return;
  known->second = state;
  news_ |= is_final(state);
  if (state == MachineState::kLive) not_live_.erase(known);
}

MachineState Post::state_of(Rank store) const {
  const auto known = not_live_.find(layout.machine_of(store));
  return known == not_live_.end() ? MachineState::kLive : known->second;
}

std::set<MachineId> Post::failed_machines() const {
  std::set<MachineId> all;
  for (const auto& [machine, state] : not_live_) {
    if (is_final(state)) all.insert(machine);
  }
  return all;
}

void Post::hear_term(const Name& name, std::uint32_t term) {
  for (std::uint32_t earlier = 0; earlier < std::min(term, layout.machines()); ++earlier) {
    hear_failed(layout.registrar(name, earlier));
  }
}

std::uint32_t Post::term(const Name& name) const {
  std::uint32_t term = 0;
  while (!not_live_.empty() && term < layout.machines() && failed(layout.registrar(name, term))) {
    ++term;
  }
  return term;
}

// A failure only ever lengthens the line, so no living store is left with a stale list.
std::vector<Rank> Post::successors(const Name& name) const {
  std::vector<Rank> line;  // with the registrar
  bool spread = false;
  for (std::uint32_t next = term(name); next < layout.machines(); ++next) {
    const Rank store = layout.registrar(name, next);
    if (failed(store)) continue;
    for (const Rank earlier : line) spread |= !layout.share_domain(earlier, store);
    line.push_back(store);
    if (line.size() > (spread ? kSuccessors : kMostSuccessors)) break;
  }
  return {line.begin() + (line.empty() ? 0 : 1), line.end()};
}

// Zero for one that cannot be. A silent machine only costs time, so the domain counts for more.
int Post::fitness_as_partner(Rank first, Rank store) const {
  const MachineState state = state_of(store);
  if (is_final(state) || layout.machine_of(store) == layout.machine_of(first)) return 0;
  return kFittest - (layout.share_domain(first, store) ? 2 : 0) -
         (state == MachineState::kLive ? 0 : 1);
}

std::optional<Rank> Post::partner(const Name& name, Rank first, std::uint64_t draw) const {
  const Rank opposite = layout.opposite(first);
  if (fitness_as_partner(first, opposite) == kFittest) return opposite;
  return draw_partner(name, first, draw);
}

std::optional<Rank> Post::draw_partner(const Name& name, Rank first, std::uint64_t draw) const {
  std::vector<Rank> fittest;  // one store of each such machine
  int best = 1;
  for (std::uint32_t i = 0; i < layout.machines(); ++i) {
    const Rank store = layout.registrar(name, i);
    const int fitness = fitness_as_partner(first, store);
    if (fitness > best) fittest.clear();
    if (fitness >= best) fittest.push_back(store);
    best = std::max(best, fitness);
  }
  if (fittest.empty()) return std::nullopt;
  return layout.draw_beside(fittest[draw % fittest.size()], draw / fittest.size());
}

}  // namespace tidelock::protocol::checkpoint
