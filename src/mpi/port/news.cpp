#include "mpi/port/news.hpp"

#include <unordered_map>
#include <unordered_set>

#include "mpi/port/bulletin.hpp"
#include "mpi/port/listeners.hpp"
#include "wire/rma.hpp"

namespace tidelock::mpi::port {
namespace {

// Each includes those before it.
enum class Fate : std::uint8_t { kAlive, kDead, kLost, kFailed };

struct Heard {
  std::vector<Fate> fates;  // by rank; empty until the first death
  std::vector<Rank> dead_in_order;
  std::vector<Rank> failed_in_order;
  std::unordered_map<MachineId, PeerState> machines;
  std::unordered_set<ContextId> revoked;
  bool lost_majority = false;
  bool expelled = false;
  bool fresh = false;
};

// Never destroyed: programs call MPI_Finalize from exit handlers.
Heard& heard = *new Heard;

bool has_met(Rank rank, Fate fate) {
  return rank < heard.fates.size() && heard.fates[rank] >= fate;
}

void hear_fate(Rank rank, Fate fate) {
  if (has_met(rank, fate)) return;
  heard.fates.resize(ranks_so_far());
  if (std::exchange(heard.fates[rank], fate) == Fate::kAlive) heard.dead_in_order.push_back(rank);
  if (fate == Fate::kFailed) heard.failed_in_order.push_back(rank);
  heard.fresh = true;
}

void hear_machine(const wire::MachineChanged& change) {
  if (change.machine == machine_of(my_rank())) {
    heard.expelled = true;
    return;
  }
  heard.machines[change.machine] = {change.reach, change.link_generation};
  heard.lost_majority |= change.reach == wire::Reach::kCutOff;
  if (change.reach != wire::Reach::kFailed) return;
  for_each_in_family([&](Rank rank) {
    if (machine_of(rank) == change.machine) hear_fate(rank, Fate::kFailed);
  });
}

}  // namespace

void hear(const wire::Record& record) {
  if (record.header.kind == wire::Kind::kRankNews) {
    const auto news = record.as<wire::RankNews>().value();
    note_version(news);
    if (news.topic != wire::RankNews::kPaused) return;  // no business of ranks that are at work
  } else if (record.header.kind == wire::Kind::kSilence) {
    note_silence(record.as<wire::Silence>().value());
  }
  heard.fresh = true;
  if (record.header.kind == wire::Kind::kRankFailed) {
    hear_fate(static_cast<Rank>(record.as<wire::RankFailed>().value().rank), Fate::kFailed);
  } else if (record.header.kind == wire::Kind::kRankLost) {
    hear_fate(static_cast<Rank>(record.as<wire::RankLost>().value().rank), Fate::kLost);
  } else if (record.header.kind == wire::Kind::kMachineChanged) {
    hear_machine(record.as<wire::MachineChanged>().value());
  } else if (record.header.kind == wire::Kind::kRevokeContext) {
    heard.revoked.insert(record.as<wire::RevokeContext>().value().context);
  }
}

bool spread_news() {
  if (!heard.fresh) return false;
  while (std::exchange(heard.fresh, false)) {
    if (listeners.windows != nullptr) listeners.windows->on_news();
    if (listeners.messages != nullptr) listeners.messages->on_news();
  }
  return true;
}

bool has_news() {
  return heard.expelled || !heard.fates.empty() || !heard.machines.empty() ||
         !heard.revoked.empty();
}

PeerState peer_state_of(Rank rank) {
  if (heard.machines.empty()) return {};
  const auto found = heard.machines.find(machine_of(rank));
  return found == heard.machines.end() ? PeerState{} : found->second;
}

void note_dead(Rank rank) { hear_fate(rank, Fate::kDead); }
bool dead(Rank rank) { return has_met(rank, Fate::kDead); }
const std::vector<Rank>& dead_ranks() { return heard.dead_in_order; }
bool lost(Rank rank) { return has_met(rank, Fate::kLost); }
bool failed(Rank rank) { return has_met(rank, Fate::kFailed); }
const std::vector<Rank>& failed_ranks() { return heard.failed_in_order; }
bool cut_off(Rank rank) { return peer_state_of(rank).reach == wire::Reach::kCutOff; }
bool lost_majority() { return heard.lost_majority; }
bool expelled() { return heard.expelled; }
bool revoked(ContextId context) {
  return !heard.revoked.empty() && heard.revoked.contains(context);
}

void revoke(ContextId context) {
  if (!heard.revoked.insert(context).second) return;
  tell_engine(wire::RevokeContext{context});
  heard.fresh = true;
  news_made_here();
}

}  // namespace tidelock::mpi::port
