#include "simulator/later_worlds.hpp"

#include <csignal>

#include "simulator/simulation.hpp"
#include "wire/unique_ids.hpp"

namespace tidelock::simulator {

using protocol::Verdict;
using Ending = WorldScript::Ending;

namespace {

std::vector<SlotRun> free_slots(const Node& node) {
  std::vector<SlotRun> found;
  for (MachineId machine = 0; machine < node.directory().machines(); ++machine) {
    for (std::uint32_t slot = 0; slot < node.directory().machine(machine).slots; ++slot) {
      if (node.membership().is_free({machine, SlotId{slot}})) {
        found.push_back({machine, SlotId{slot}, 1});
      }
    }
  }
  return found;
}

}  // namespace

void LaterWorlds::start() {
  wishes_.resize(simulation_.plan.worlds.size());
  for (std::size_t index = 0; index < wishes_.size(); ++index) {
    const WorldScript& script = simulation_.plan.worlds[index];
    simulation_.scheduler.at(script.at, [this, index, &script] {
      simulation_.nodes[script.asker].run([this, index] { ask(index); });
    });
  }
}

LaterRank& LaterWorlds::rank(const Node& node, Rank rank) { return ranks_.at({node.id, rank}); }

std::size_t LaterWorlds::index_of(const Node& node, WorldId id) {
  return node.directory().world(id).token - 1;
}

bool LaterWorlds::is_calm(Time since) const {
  return simulation_.excuses.is_calm(since - 6s) && !simulation_.membership.any_cut_off() &&
         std::ranges::none_of(simulation_.nodes, [this](const Node& each) { return is_out(each); });
}

bool LaterWorlds::runs_on(MachineId machine) const {
  return std::any_of(ranks_.lower_bound({machine, 0}), ranks_.lower_bound({machine + 1, 0}),
                     [](const auto& each) { return each.second.is_alive(); });
}

bool LaterWorlds::has_finished(const Node& asker, Rank rank) const {
  const auto found = ranks_.find({asker.directory().machine_of(rank), rank});
  return found != ranks_.end() && found->second.has_left_finalize() && found->second.is_reaped();
}

bool LaterWorlds::is_out(const Node& node) const {
  return node.is_gone() || is_final(node.state_of(node.id)) ||
         simulation_.membership.expelled()[node.id] ||
         simulation_.membership.has_seen_cut_off(node.id);
}

WorldStart LaterWorlds::draw_start(const Node& node, std::size_t index) {
  const WorldScript& script = simulation_.plan.worlds[index];
  const Directory& directory = node.directory();
  WorldStart start{.token = index + 1};
  if (script.parent == WorldScript::Parent::kFirst) start.parent = kFirstWorld;
  if (script.parent == WorldScript::Parent::kNewest) {
    start.parent = WorldId{static_cast<std::uint32_t>(directory.worlds() - 1)};
  }
  start.slots = free_slots(node);
  // A small world takes a draining machine all the same, as one that had not heard of it would.
  std::erase_if(start.slots, [&](const SlotRun& slot) {
    return simulation_.arrivals.is_draining(slot.machine) && script.ranks > 2;
  });
  while (start.slots.size() > script.ranks) {
    start.slots.erase(start.slots.begin() +
                      static_cast<int>(simulation_.random.below(start.slots.size())));
  }
  return start;
}

void LaterWorlds::ask(std::size_t index) {
  Node& node = simulation_.nodes[simulation_.plan.worlds[index].asker];
  const WorldStart start = draw_start(node, index);
  const bool names_slots = simulation_.plan.worlds[index].names_slots;
  const Rank size = names_slots ? start.slots.size() : simulation_.plan.worlds[index].ranks;
  if (size == 0) return;
  const Time now = simulation_.scheduler.now();
  simulation_.scheduler.trace("m{} asks for world #{} of {}", node.id, start.token, size);
  wishes_[index] = {.asked_at = now, .size = size};
  if (names_slots) {
    node.machine().start_world(start);
  } else {
    node.machine().request_world(
        {{.token = start.token, .parent = start.parent, .size = size}, {node.id}});
  }
  // Only a lack of slots lets it take longer.
  const auto has_room = [=, this, &node] {
    return std::ranges::count_if(free_slots(node), [this](const SlotRun& slot) {
             return !simulation_.arrivals.is_draining(slot.machine);
           }) >= size;
  };
  if (!names_slots && simulation_.nodes.size() <= 32) {
    simulation_.scheduler.after(2s, [=, this] {
      if (wishes_[index].answered || !is_calm(now) || !has_room()) return;
      simulation_.scheduler.after(2s, [=, this] {
        require(wishes_[index].answered || !is_calm(now) || simulation_.outcome.may_be_ending() ||
                    !has_room(),
                "the wish for world #{} waits although slots are free", index + 1);
      });
    });
  }
  const Time wait = names_slots ? 0s : timing::kSlotWait;
  simulation_.scheduler.after(wait + (simulation_.nodes.size() <= 32 ? 5s : 20s), [=, this] {
    require(wishes_[index].answered || !is_calm(now) || simulation_.outcome.may_be_ending(),
            "the wish for world #{} has had no answer", index + 1);
  });
}

// A decision may be lost, but only with every machine that knew of it.
bool LaterWorlds::check_agreed(const Node& node, const std::string& text) {
  simulation_.scheduler.trace("m{} learns that {}", node.id, text);
  if (is_catching_up(node)) {
    const auto found = std::ranges::find(decisions_, text, &Decision::text);
    require(found != decisions_.end(), "only m{}'s welcome says that {}", node.id, text);
    found->knowers.push_back(node.id);
    std::size_t& known = decisions_known_[node.id];
    known = std::max<std::size_t>(known, found - decisions_.begin() + 1);
    return false;
  }
  const std::size_t place = decisions_known_[node.id]++;
  if (place < decisions_.size() && decisions_[place].text != text) {
    for (const MachineId knower : decisions_[place].knowers) {
      require(simulation_.nodes[knower].is_gone(), "m{} says that {}, and m{} that {}", knower,
              decisions_[place].text, node.id, text);
    }
    decisions_.resize(place);
    simulation_.statistics.count("decisions lost with all who knew them");
  }
  if (place == decisions_.size()) decisions_.push_back({text});
  decisions_[place].knowers.push_back(node.id);
  return decisions_[place].knowers.size() == 1;
}

void LaterWorlds::check_slot_is_free(const Node& node, Rank rank) const {
  const Directory& directory = node.directory();
  for (Rank other = 0; other < rank; ++other) {
    if (directory.place_of(other) != directory.place_of(rank)) continue;
    require(other < simulation_.ranks.size() ? simulation_.ranks[other].has_ended()
                                             : ranks_.at({node.id, other}).is_reaped(),
            "rank {} was given the slot in which rank {} runs", rank, other);
    return simulation_.statistics.count("slots used again");
  }
}

void LaterWorlds::prepare(Node& node, WorldId id) {
  const std::size_t index = index_of(node, id);
  for (const Rank rank : node.directory().ranks_of(id, node.id))
    wishes_[index].ranks.push_back(&add_rank(node, rank, simulation_.plan.worlds[index]));
}

LaterRank& LaterWorlds::add_rank(Node& node, Rank rank, const WorldScript& script) {
  check_slot_is_free(node, rank);
  return ranks_.try_emplace({node.id, rank}, simulation_, node, rank, script).first->second;
}

void LaterWorlds::started(Node& node, WorldId id) {
  const WorldEntry& entry = node.directory().world(id);
  check_agreed(
      node, fmt::format("world {} is #{}, from rank {}", number_of(id), entry.token, entry.first));
  Wish& wish = wishes_[index_of(node, id)];
  require(!wish.refused_for_good, "world #{} was started after it had been refused", entry.token);
  const Time now = simulation_.scheduler.now();
  if (simulation_.plan.faults.empty())
    simulation_.statistics.note("world started after, s", seconds(now - *wish.asked_at));
  if (node.id == simulation_.plan.worlds[index_of(node, id)].asker) {
    wish.answered = true;
    simulation_.statistics.count(is_calm(now) ? "worlds started" : "worlds started amid faults");
  }
  for (const Rank each : node.directory().ranks_of(id, node.id)) rank(node, each).start();
}

void LaterWorlds::refused(const Node& node, std::uint64_t token) {
  simulation_.scheduler.trace("m{} is refused world #{}", node.id, token);
  Wish& wish = wishes_[token - 1];
  require(!std::exchange(wish.answered, true), "the wish for world #{} was answered twice", token);
  wish.refused_for_good =
      !is_out(node) || node.state_of(node.id) == protocol::MachineState::kRetired;
  simulation_.statistics.count("worlds refused");
}

void LaterWorlds::dismiss(const Node& node, std::optional<WorldId> id) {
  for (auto& [key, each] : ranks_) {
    if (key.first != node.id || (id && node.directory().world_of(each.rank) != id)) continue;
    each.end_process(SIGKILL);
  }
  if (!id || simulation_.plan.ensemble) return;
  const WorldScript& script = simulation_.plan.worlds[index_of(node, *id)];
  require(!script.tolerant || script.ending == Ending::kAbort ||
              !is_calm(*wishes_[index_of(node, *id)].asked_at),
          "world {} was aborted although it has a handler", number_of(*id));
}

void LaterWorlds::ended(const Node& node, WorldId id, const Verdict& verdict) {
  check_agreed(node, fmt::format("world {} ended with {}: {}", number_of(id), verdict.status,
                                 verdict.reason));
  const std::size_t index = index_of(node, id);
  if (node.id == simulation_.plan.worlds[index].asker) {
    simulation_.statistics.count(verdict.status == 0 ? "worlds that succeeded"
                                                     : "worlds that failed");
    if (simulation_.scheduler.now() < simulation_.plan.finish)
      simulation_.statistics.count("worlds that the first outlived");
  }
  for (const auto& [key, each] : ranks_) {
    const Node& home = simulation_.nodes[key.first];
    require(!each.is_alive() || is_out(home) || home.directory().world_of(each.rank) != id,
            "world {} ended while rank {} ran", number_of(id), each.rank);
  }
  check_status(simulation_.plan.worlds[index], wishes_[index], verdict.status);
}

void LaterWorlds::check_status(const WorldScript& script, const Wish& wish, int status) const {
  const auto finished = std::ranges::count_if(wish.ranks, &LaterRank::has_left_finalize);
  const auto finalizing = std::ranges::count_if(wish.ranks, &LaterRank::is_finalizing);
  require(status != 0 || (script.tolerant ? finalizing > 0 : std::cmp_equal(finished, wish.size)),
          "a world of {} succeeded, of which {} had finalized", wish.size, finished);
  if (!is_calm(*wish.asked_at) || simulation_.outcome.may_be_ending()) return;
  const bool survives_kill = script.tolerant && wish.size > 1;
  const int expected = script.ending == Ending::kFinalize   ? 0
                       : script.ending == Ending::kExitCode ? 3
                       : script.ending == Ending::kAbort    ? WorldScript::kAbortStatus
                       : survives_kill                      ? 0
                                                            : 128 + SIGKILL;
  require(status == expected, "a world ended with {} and not with {}", status, expected);
  simulation_.statistics.count("statuses of worlds checked");
}

void LaterWorlds::job_ended(Node& node, const Verdict& verdict) {
  if (wishes_.empty()) return;
  for (const auto& [key, each] : ranks_) {
    const Node& home = simulation_.nodes[key.first];
    const std::size_t index = index_of(home, home.directory().world_of(each.rank));
    const Node& asker = simulation_.nodes[simulation_.plan.worlds[index].asker];
    require(!verdict.all_ended || !each.is_alive() || is_out(home) || is_out(asker),
            "m{} took the job for complete while rank {} ran", node.id, each.rank);
  }
  int servers = 0;
  node.machine().data().ranks().each([&](const auto& /*rank*/) { ++servers; });
  simulation_.statistics.note("servers at work at the end", servers);
  simulation_.statistics.note("news kept at the end",
                              static_cast<double>(node.membership().news_kept()));
  simulation_.statistics.note("ends kept at the end",
                              static_cast<double>(node.machine().data().ends().kept()));
}

void LaterWorlds::check_concerns(const Node& node, Rank hearer, const wire::Record& record) const {
  using wire::Kind;
  std::uint64_t subject = hearer;
  if (record.header.kind == Kind::kRankLost) {
    subject = record.as<wire::RankLost>().value().rank;
  } else if (record.header.kind == Kind::kRankNews) {
    subject = record.as<wire::RankNews>().value().rank;
  } else if (record.header.kind == Kind::kRevokeContext) {
    subject = wire::maker_of(record.as<wire::RevokeContext>().value().context).value_or(0);
  }
  if (subject >= node.directory().ranks()) return;  // a context may come before its maker
  require(node.directory().family_of(subject) == node.directory().family_of(hearer),
          "rank {} was told of rank {}, or its context, in another family", hearer, subject);
}

void LaterWorlds::finalize_returned(const Node& node, Rank rank) {
  if (simulation_.membership.any_cut_off() || is_out(node)) return;
  const Directory& directory = node.directory();
  const WorldEntry& entry = directory.world(directory.world_of(rank));
  for (Rank other = entry.first; other < entry.end; ++other) {
    const MachineId home = directory.machine_of(other);
    const auto found = ranks_.find({home, other});
    require(
        is_out(simulation_.nodes[home]) ||
            (found != ranks_.end() && (found->second.is_finalizing() || !found->second.is_alive())),
        "rank {} left MPI_Finalize before rank {} entered it", rank, other);
  }
  if (simulation_.scheduler.now() > simulation_.plan.finish + 1s)
    simulation_.statistics.count("ranks that outlived the first world");
}

}  // namespace tidelock::simulator
