// Starting the machines, injecting the faults, and waiting for the end.
#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using Kind = Fault::Kind;

Simulation::Simulation(const Plan& run_plan, Random& chance, Statistics& totals, bool verbose)
    : plan(run_plan),
      random(chance),
      statistics(totals),
      scheduler(verbose),
      network(plan, scheduler, random),
      excuses(*this),
      locks(*this),
      membership(*this),
      outcome(*this) {
  for (MachineId id = 0; id < plan.job.machines.size(); ++id) nodes.add(*this, id, plan.job);
  for (Rank rank = 0; rank < plan.job.machine_of.size(); ++rank) ranks.emplace_back(*this, rank);
}

void Simulation::run() {
  scheduler.trace(
      "{} machines, ranks on [{}], expel after {} s, hold limit {} s, program {}, "
      "loss {}, finish at {:.3f}",
      nodes.size(), fmt::join(plan.job.machine_of, " "), seconds(plan.job.expel_after),
      seconds(plan.job.hold_limit), static_cast<int>(plan.program), plan.loss,
      seconds(plan.finish));
  if (const auto& link = plan.bottleneck) {
    scheduler.trace("way {} of m{} carries {} bytes a second, from a queue of {} s", link->way,
                    link->machine, link->bytes_a_second, seconds(link->longest_queue));
  }
  for (Node& node : nodes) node.start();
  for (ModelRank& rank : ranks) rank.start();
  if (plan.window_handler_at) {
    scheduler.at(*plan.window_handler_at, [this] { set_window_handler(plan.origins[0]); });
  } else if (plan.program != Plan::Program::kWithoutMpi) {
    for (const ModelRank& rank : ranks) set_window_handler(rank.rank);
  }
  Time last = plan.finish;
  for (const Fault& fault : plan.faults) {
    scheduler.at(fault.at, [&] { begin(fault); });
    last = std::max(last, fault.end() == kForever ? fault.at : fault.end());
  }
  membership.start();
  health.start();
  later.start();
  arrivals.start();
  patrol();
  // The slowest way out: to be cut off from one machine, and then from those that left because of
  // it.
  const Time limit = last + 2 * plan.job.expel_after + (plan.bottleneck ? 300s : 30s);
  while (!over_ && scheduler.step(limit)) {
  }
  for (const Node& node : nodes) require(node.is_gone(), "m{} never exits", node.id);
  statistics.end_run();
}

void Simulation::set_window_handler(Rank rank) {
  Node& node = nodes[plan.job.machine_of[rank]];
  node.run([this, &node, rank] {
    has_window_handler_ = true;
    const wire::Note note{wire::Milestone::kWindowHandler};
    node.machine().from_rank(node.machine().turn(),
                             {wire::header_for<wire::Note>(rank, rank), wire::bytes_of(note)});
  });
}

void Simulation::patrol() {
  if (plan.waits_are_bounded) locks.check_waits();
  over_ = std::ranges::all_of(nodes, &Node::is_gone);
  scheduler.after(50ms, [this] { patrol(); });
}

void Simulation::begin(const Fault& fault) {
  scheduler.trace("FAULT {}", fault.describe());
  statistics.count("faults");
  network.begin(fault);
  for (const Rank rank : fault.ranks) strike_rank(fault, ranks[rank]);
  for_each_machine(fault.machines, [&](MachineId id) {
    if (nodes.has(id)) strike_machine(fault, nodes[id]);
  });
  scheduler.at(fault.end(), [&] {
    scheduler.trace("END of {}", fault.describe());
    network.end(fault);
  });
}

void Simulation::strike_new_machine(Node& node) {
  for (const Fault& fault : plan.faults) {
    const bool lasts =
        fault.at <= scheduler.now() && scheduler.now() + kSuspensionSkew < fault.end();
    if (lasts && fault.machines[node.id]) strike_machine(fault, node);
  }
}

void Simulation::strike_machine(const Fault& fault, Node& node) {
  if (fault.is_fatal()) {
    node.crash(fault.kind == Kind::kKill);
  } else if (fault.stops()) {
    const Time skew = fault.kind == Kind::kSuspend ? std::min(kSuspensionSkew, fault.duration) : 0s;
    scheduler.after(random.between(0s, skew), [&] { node.pause(fault.still_clock); });
    scheduler.at(fault.end() + random.between(0s, skew), [&] { node.resume(fault.still_clock); });
  } else if (fault.kind == Kind::kClockJump) {
    node.jump_clock(fault.duration);
  } else if (fault.kind == Kind::kReset) {
    node.connections().each_socket(&Socket::sever);
  }
}

void Simulation::strike_rank(const Fault& fault, ModelRank& rank) {
  if (fault.kind == Kind::kRankKill) return rank.kill();
  const bool visibly = fault.kind == Kind::kRankPause;
  rank.stop(visibly);
  scheduler.at(fault.end(), [&rank, visibly] { rank.resume(visibly); });
}

}  // namespace tidelock::simulator
