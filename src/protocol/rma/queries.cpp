// What the server tells those who ask: ranks about reports and sizes, and people about locks.
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {
namespace {

constexpr std::size_t kRangesPerRecord = 2048;

std::vector<LockUser> users_of(const LockQueue::List& epochs, Time now) {
  std::vector<LockUser> users;
  for (const Epoch& epoch : epochs) {
    users.push_back({epoch.origin, epoch.exclusive(), now - epoch.since});
  }
  return users;
}

}  // namespace

void Server::answer(const wire::Record& request, Epoch* epoch) {
  const auto query = request.as<wire::Query>();
  if (!query) return;
  const Rank rank = request.header.destination;
  const Rank origin = request.header.source;
  Target* target = find_target(rank, query->window);
  if (target == nullptr) {
    reply(rank, origin, wire::Geometry{query->query, -1});
  } else if (query->topic != wire::Topic::kReports) {
    if (query->topic == wire::Topic::kDoor && !target->gate) {
      target->gate = target->memory->make_gate();
      deferred_.emplace(rank, query->window);  // which opens it
    }
    reply(rank, origin,
          wire::Geometry{query->query, target->bounds.size(), target->unit,
                         target->gate ? target->gate->door() : wire::Door{}});
  } else if (!target->ledger.settle()) {
    unanswered_.emplace_back(request.header, *query);
  } else {
    for (const Report& report : target->ledger.reports()) {
      send_report(request.header, query->query, report);
    }
    reply(rank, origin, wire::Report{query->query});
    if (epoch != nullptr && epoch->target == target) epoch->unseen = 0;
  }
}

void Server::send_report(const wire::Header& request, std::uint64_t query, const Report& report) {
  const wire::Report head{query, report.id, report.origin,
                          static_cast<std::uint32_t>(report.cause)};
  auto piece = report.ranges.pieces().begin();
  std::size_t left = report.ranges.pieces().size();
  do {
    const std::size_t count = std::min(left, kRangesPerRecord);
    std::byte* place =
        reply(request.destination, request.source, head, count * sizeof(wire::Range));
    for (std::size_t i = 0; i < count; ++i, ++piece) {
      const auto& [end, mark] = piece->second;
      place = wire::put(place, wire::Range{piece->first, end - piece->first, mark.flags});
    }
    left -= count;
  } while (left > 0);
}

void Server::describe(Snapshot& snapshot) {
  snapshot.counters = counters_;
  for (auto& [key, target] : targets_) {
    if (target.lock.waiters().empty() && target.ledger.newest() == 0) continue;
    TargetSnapshot& entry = snapshot.targets.emplace_back(
        TargetSnapshot{target.window, target.rank, users_of(target.lock.holders(), now_),
                       users_of(target.lock.waiters(), now_)});
    for (const Report& report : target.ledger.reports())
      entry.reports.push_back(target.ledger.summary(report));
  }
}

}  // namespace tidelock::protocol
