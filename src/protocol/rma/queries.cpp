// What the server tells those who ask: ranks about reports and sizes, and people about locks.
#include <boost/range/adaptor/reversed.hpp>

#include "protocol/rma/server.hpp"

namespace tidelock::protocol {
namespace {

constexpr std::size_t kRangesPerRecord = 1536;
static_assert(sizeof(wire::Report) + kRangesPerRecord * sizeof(wire::Ranges) <=
              wire::kMaxBodyBytes);
constexpr Effort kPerReport = 200;
constexpr Effort kPerRangeSent = 20;

std::vector<LockUser> users_of(const LockQueue::List& epochs, Time now) {
  std::vector<LockUser> users;
  for (const Epoch& epoch : epochs) {
    users.push_back({epoch.origin, epoch.exclusive(), now - epoch.since});
  }
  return users;
}

}  // namespace

void Server::answer(const wire::Record& request) {
  const auto query = request.as<wire::Query>();
  if (!query) return;
  const Rank rank = request.header.destination;
  const Rank origin = request.header.source;
  Target* target = find_target(rank, query->window);
  if (is_mute(rank, target)) return;
  if (target == nullptr) {
    reply(rank, origin, wire::Geometry{query->query, -1});
  } else if (query->topic == wire::Topic::kShutGate) {
    shut_gate(*target);
  } else if (query->topic != wire::Topic::kReports && query->topic != wire::Topic::kDetach) {
    if (query->topic == wire::Topic::kGate && !target->gate) add_gate(*target);
    reply(rank, origin,
          wire::Geometry{query->query, target->bounds.size(), target->unit,
                         target->gate ? target->gate->address() : wire::GateAddress{}});
  } else {
    Answer answer{origin, *query};
    if (query->topic == wire::Topic::kReports) {
      answer.comparison = comparison_for(*target, epoch_of(*target, answer));
    }
    if (!continue_answer(*target, answer)) target->answers.push_back(std::move(answer));
  }
}

// Null if the question came outside an epoch, or that has ended.
Epoch* Server::epoch_of(const Target& target, const Answer& answer) {
  const auto found = epochs_.find({answer.origin, answer.query.epoch});
  return found != epochs_.end() && found->second.target == &target ? &found->second : nullptr;
}

// Each answer that has had a share goes to the back.
void Server::continue_answers(Target& target) {
  std::list<Answer>& answers = target.answers;
  for (std::size_t left = answers.size(); left > 0; --left) {
    if (allowance_ <= 0) return schedule(target);
    if (continue_answer(target, answers.front())) {
      answers.pop_front();
    } else {
      answers.splice(answers.end(), answers, answers.begin());
    }
  }
}

// Returns true once the answer is complete. Otherwise the target will be attended to again.
bool Server::continue_answer(Target& target, Answer& answer) {
  shut_gate(target);
  if (!answer.begun && (!target.doomed.empty() || target.dying > 0)) return false;
  if (!answer.begun && !has_compared(target, answer)) return false;
  if (answer.query.topic == wire::Topic::kDetach) {
    reply(target.rank, answer.origin, wire::Geometry{answer.query.query});
    return true;
  }
  if (!answer.begun && !knows_aliases(target, answer)) return false;
  if (!std::exchange(answer.begun, true)) {
    answer.is_exposed_elsewhere = target.memory->is_exposed_elsewhere();
    for (const auto& report : boost::adaptors::reverse(target.ledger.reports())) {
      answer.readers.emplace_back(target.ledger, report);
    }
  }
  std::vector<wire::Ranges> ranges;
  while (!answer.readers.empty()) {
    if (allowance_ <= 0 || !may_send(answer.origin, answer.share)) {
      allowance_ <= 0 ? schedule(target) : defer(target);
      return false;
    }
    Ledger::Reader& reader = answer.readers.back();
    const bool done = reader.read(ranges, allowance_);
    allowance_ -= kPerReport + kPerRangeSent * std::ssize(ranges);
    if (ranges.empty() && !done) continue;
    for (wire::Ranges& each : ranges) {
      if (each.flags == 0 && answer.is_exposed_elsewhere) each.flags = wire::kDirect;
    }
    const Report& report = reader.report();
    const wire::Report head{answer.query.query,
                            report.id,
                            report.summary.origin,
                            static_cast<std::uint16_t>(report.summary.cause),
                            origins_[report.summary.origin].failed,
                            report.is_spoiled};
    std::span rest(ranges);
    do {
      const auto part = std::as_bytes(rest.first(std::min(rest.size(), kRangesPerRecord)));
      std::ranges::copy(part, reply(target.rank, answer.origin, head, part.size()));
      answer.share.bytes += wire::record_bytes(sizeof head + part.size());
      rest = rest.subspan(part.size() / sizeof(wire::Ranges));
    } while (!rest.empty());
    if (done) answer.readers.pop_back();
  }
  reply(target.rank, answer.origin, wire::Report{answer.query.query});
  if (Epoch* epoch = epoch_of(target, answer)) epoch->unseen = 0;
  return true;
}

void Server::describe(Snapshot& snapshot) {
  snapshot.counters.operations += counters_.operations;
  snapshot.counters.bytes += counters_.bytes;
  snapshot.counters.epochs += counters_.epochs;
  snapshot.counters.reclaims += counters_.reclaims;
  snapshot.counters.refusals += counters_.refusals;
  for (auto& [key, target] : targets_) {
    if (target.lost || (target.lock.waiting() == 0 && target.ledger.newest() == 0)) continue;
    shut_gate(target);
    TargetSnapshot& entry = snapshot.targets.emplace_back(
        TargetSnapshot{target.window, target.rank, users_of(target.lock.holders(), now_),
                       users_of(target.lock.waiters(), now_)});
    for (const auto& report : target.ledger.reports()) entry.reports.push_back(report->summary);
  }
}

}  // namespace tidelock::protocol
