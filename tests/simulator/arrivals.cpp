#include "simulator/arrivals.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using Fate = ArrivalScript::Fate;

void Arrivals::start() {
  const Plan& plan = simulation_.plan;
  if (!plan.arrivals.empty()) simulation_.nodes.expect_more(simulation_, plan.job);
  requests_.resize(plan.arrivals.size());
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    simulation_.scheduler.at(plan.arrivals[index].at, [this, index] { ask(index); });
  }
  for (const DrainScript& script : plan.drains) {
    simulation_.scheduler.at(script.at, [this, script] { drain(script.machine); });
  }
}

bool Arrivals::any_missing(Time since) const {
  return std::ranges::any_of(requests_, [&](const Request& each) {
    return each.id && each.added_at >= since && !simulation_.nodes.has(*each.id);
  });
}

bool Arrivals::were_strangers(MachineId a, MachineId b, Time since) const {
  const auto [older, newer] = std::minmax(a, b);
  if (newer < simulation_.plan.job.machines.size()) return false;
  if (!simulation_.nodes.has(a) || !simulation_.nodes.has(b)) return true;
  const auto learned = learned_at_.find({older, newer});
  return std::max(simulation_.nodes[a].started_at, simulation_.nodes[b].started_at) >= since ||
         (a != b && (learned == learned_at_.end() || learned->second >= since));
}

bool Arrivals::is_calm(Time since) const {
  const Time settled = since - simulation_.plan.job.expel_after - 6s;
  return simulation_.excuses.is_calm(settled) && !simulation_.membership.any_cut_off() &&
         !simulation_.outcome.may_be_ending();
}

void Arrivals::ask(std::size_t index) {
  std::vector<MachineId> running;
  for (const Node& node : simulation_.nodes) {
    if (node.is_running() && !is_draining(node.id)) running.push_back(node.id);
  }
  if (running.empty()) return;
  const MachineId any = running[simulation_.random.below(running.size())];
  Node& node = simulation_.nodes[simulation_.plan.arrivals[index].sponsor.value_or(any)];
  requests_[index].sponsor = node.id;
  simulation_.scheduler.trace("host #{} asks m{} to admit it", index + 1, node.id);
  node.run([&node, index] {
    node.machine().admit(index + 1, {.name = fmt::format("#{}", index + 1), .slots = 2});
  });
  const Time now = simulation_.scheduler.now();
  simulation_.scheduler.after(5s, [=, this, &node] {
    const std::optional<MachineId> id = requests_[index].id;
    const bool was_struck = std::ranges::any_of(simulation_.plan.faults, [&](const Fault& fault) {
      return id && fault.is_fatal() && fault.at <= now && fault.machines[*id];
    });
    require(requests_[index].answered || !is_calm(now) || node.is_gone() || was_struck,
            "host #{} has had no answer", index + 1);
  });
}

void Arrivals::added(Node& node, MachineId id, std::uint64_t token) {
  learned_at_[{node.id, id}] = simulation_.scheduler.now();
  if (token == 0) return;
  Request& request = requests_[token - 1];
  if (request.sponsor != node.id) return;
  simulation_.scheduler.trace("m{} learns that host #{} is m{}", node.id, token, id);
  require(!std::exchange(request.id, id), "host #{} was added twice", token);
  request.added_at = simulation_.scheduler.now();
  const ArrivalScript& script = simulation_.plan.arrivals[token - 1];
  if (script.fate == Fate::kStarts && !request.answered && welcome(node, id, script.start_up))
    return;
  simulation_.statistics.count("machines that were added and never came up");
  if (std::exchange(request.answered, true) || script.fate == Fate::kHangsUp)
    node.machine().crash_confirmed(id);
}

bool Arrivals::welcome(Node& sponsor, MachineId id, Time start_up) {
  const std::optional<protocol::Welcome> told = sponsor.machine().welcome(id);
  if (!told) return false;
  std::size_t bytes = 0;
  for (const auto& part : told->parts) bytes += part.size();
  simulation_.statistics.note("bytes in a welcome", static_cast<double>(bytes));
  require(sponsors_.emplace(id, sponsor.id).second, "two hosts were welcomed as m{}", id);
  Job& job = jobs_.emplace_back(simulation_.plan.job);
  for (auto each = static_cast<MachineId>(job.machines.size()); each <= id; ++each) {
    job.added.push_back(sponsor.directory().machine(each));
  }
  sponsor.connections().renew_lifelines();
  const protocol::Snapshot known = sponsor.machine().snapshot();
  simulation_.scheduler.after(start_up, [=, this, &job] {
    Node& node = simulation_.nodes.add(simulation_, id, job);
    simulation_.later.set_catching_up(&node);
    node.run([&] {
      node.machine().take_welcome(*told);
      node.machine().ask_to_join();
    });
    simulation_.later.set_catching_up(nullptr);
    for (MachineId other = 0; other < known.machines.size(); ++other) {
      require(!is_final(known.machines[other]) || is_final(node.state_of(other)) ||
                  is_final(node.state_of(id)),
              "m{} has not learned that m{} is out", id, other);
    }
    node.start();
    simulation_.strike_new_machine(node);
  });
  return true;
}

void Arrivals::joined(const Node& node, MachineId id) {
  simulation_.later.check_agreed(
      node, fmt::format("host {} has joined as m{}", node.directory().machine(id).name, id));
  require(simulation_.nodes.has(id), "m{} has a vote, and never came up", id);
  if (node.id != id) return;
  const std::size_t index = std::stoul(node.directory().machine(id).name.substr(1)) - 1;
  requests_[index].answered = true;
  const Time asked = simulation_.plan.arrivals[index].at;
  Statistics& statistics = simulation_.statistics;
  statistics.count(is_calm(asked) ? "machines that joined in peace"
                                  : "machines that joined amid faults");
  statistics.note("machine joined after, s", seconds(simulation_.scheduler.now() - asked));
}

void Arrivals::refused(const Node& node, std::uint64_t token, const std::string& why) {
  simulation_.scheduler.trace("m{} refuses host #{}: {}", node.id, token, why);
  require(!std::exchange(requests_[token - 1].answered, true), "host #{} had two answers", token);
  require(!is_calm(simulation_.plan.arrivals[token - 1].at) || is_final(node.state_of(node.id)),
          "host #{} was refused for no reason", token);
  simulation_.statistics.count("refused, as " + why);
}

void Arrivals::drain(MachineId id) {
  draining_.insert(id);
  Node& node = simulation_.nodes[id];
  node.run([&node] { node.machine().set_draining(node.id, true); });
}

void Arrivals::retired(const Node& node, MachineId id) {
  require(is_draining(id), "m{} says that m{} has retired", node.id, id);
  require(std::ranges::all_of(simulation_.nodes[id].ranks, &ModelRank::has_ended) &&
              !simulation_.later.runs_on(id),
          "m{} has retired while a rank ran there", id);
  if (node.id == id) simulation_.statistics.count("machines that retired");
  if (node.id == 0) simulation_.statistics.count("retirements that the first machine saw");
}

}  // namespace tidelock::simulator
