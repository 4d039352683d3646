#include "mpi/port/news.hpp"

#include <unordered_map>
#include <unordered_set>

#include "mpi/port/bulletin.hpp"
#include "mpi/port/listeners.hpp"

namespace tidelock::mpi::port {
namespace {

struct Heard {
  std::vector<bool> failed;  // by rank; empty until the first failure
  std::vector<Rank> failed_in_order;
  std::unordered_map<MachineId, Standing> machines;
  std::unordered_set<ContextId> revoked;
  bool lost_majority = false;
  bool expelled = false;
  bool fresh = false;
};

// Never destroyed: programs call MPI_Finalize from exit handlers.
Heard& heard = *new Heard;

void hear_failed(Rank rank) {
  if (failed(rank)) return;
  heard.failed.resize(world_size());
  heard.failed[rank] = true;
  heard.failed_in_order.push_back(rank);
  heard.fresh = true;
}

void hear_machine(const wire::MachineChanged& change) {
  if (change.machine == machine_of(my_rank())) {
    heard.expelled = true;
    return;
  }
  heard.machines[change.machine] = {change.reach, change.era};
  heard.lost_majority |= change.reach == wire::Reach::kCutOff;
  if (change.reach != wire::Reach::kFailed) return;
  for (Rank rank = 0; rank < world_size(); ++rank) {
    if (machine_of(rank) == change.machine) hear_failed(rank);
  }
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
    hear_failed(static_cast<Rank>(record.as<wire::RankFailed>().value().rank));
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
  return heard.expelled || !heard.failed.empty() || !heard.machines.empty() ||
         !heard.revoked.empty();
}

Standing standing_of(Rank rank) {
  if (heard.machines.empty()) return {};
  const auto found = heard.machines.find(machine_of(rank));
  return found == heard.machines.end() ? Standing{} : found->second;
}

bool failed(Rank rank) { return !heard.failed.empty() && heard.failed[rank]; }
const std::vector<Rank>& failed_ranks() { return heard.failed_in_order; }
bool cut_off(Rank rank) { return standing_of(rank).reach == wire::Reach::kCutOff; }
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
