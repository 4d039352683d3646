#include "protocol/checkpoint/post.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

// With two, a directory is no likelier to be lost than the copies that it lists.
constexpr std::size_t kSuccessors = 2;
constexpr std::uint64_t kDraws = 16;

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

std::vector<Rank> Post::successors(const Name& name) const {
  std::vector<Rank> found;
  for (std::uint32_t next = term(name) + 1; next < layout.machines() && found.size() < kSuccessors;
       ++next) {
    if (const Rank store = layout.registrar(name, next); !failed(store)) found.push_back(store);
  }
  return found;
}

bool Post::is_good_partner(Rank first, Rank store) const {
  return layout.machine_of(store) != layout.machine_of(first) &&
         state_of(store) == MachineState::kLive;
}

std::optional<Rank> Post::partner(const Name& name, Rank first, std::uint64_t draw) const {
  const Rank opposite = layout.opposite(first);
  return is_good_partner(first, opposite) ? opposite : draw_partner(name, first, draw);
}

std::optional<Rank> Post::draw_partner(const Name& name, Rank first, std::uint64_t draw) const {
  for (std::uint64_t i = 0; i < kDraws; ++i) {
    const Rank store = layout.spread(name, draw * (2 * i + 1) + i * layout.stores());
    if (is_good_partner(first, store)) return store;
  }
  std::optional<Rank> silent;
  for (std::uint32_t i = 0; i < layout.machines(); ++i) {
    const Rank store = layout.registrar(name, (draw + i) % layout.machines());
    if (is_good_partner(first, store)) return store;
    if (layout.machine_of(store) != layout.machine_of(first) && !failed(store)) silent = store;
  }
  return silent;
}

}  // namespace tidelock::protocol::checkpoint
