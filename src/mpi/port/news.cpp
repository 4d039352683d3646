#include "mpi/port/news.hpp"

#include <map>
#include <unordered_map>

#include "base/id_set.hpp"
#include "mpi/port/bulletin.hpp"
#include "mpi/port/early_copies.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/revoked.hpp"
#include "wire/mirror.hpp"
#include "wire/rma.hpp"

namespace tidelock::mpi::port {
namespace {

struct Heard {
  std::array<std::uint32_t, wire::kKindsOfFate> fates{};  // how many of each
  // The dead that have not yet failed, and whether their windows are lost.
  std::map<Rank, bool> dying;
  std::unordered_map<MachineId, PeerState> machines;  // that have been given up, and not failed
  IdSet failed_machines;
  bool lost_majority = false;
  bool expelled = false;
  bool fresh = false;
};

// Never destroyed: programs call MPI_Finalize from exit handlers.
Heard& heard = *new Heard;

std::uint32_t number_among(wire::Fate fate, Rank rank) {
  const std::uint32_t count = heard.fates[number_of(fate)];
  const std::uint32_t number = count == 0 ? 0 : written_fate(rank, fate);
  return number <= count ? number : 0;
}

void hear_fates(const wire::Fates& fates) {
  follow_rank_table();
  heard.fates.at(number_of(fates.fate)) = fates.count;
  forget_failed_ranks();
  early_copies::forget_failed_peers();
  std::erase_if(heard.dying, [](const auto& each) { return failed(each.first); });
}

void hear_machine(const wire::MachineChanged& change) {
  if (change.machine == machine_of(my_rank())) {
    heard.expelled = true;
  } else if (change.reach == wire::Reach::kFailed) {
    heard.machines.erase(change.machine);
    heard.failed_machines.insert(change.machine);
    forget_machine(change.machine);
  } else {
    heard.machines[change.machine] = {change.reach, change.link_generation};
    heard.lost_majority |= change.reach == wire::Reach::kCutOff;
  }
}

}  // namespace

void hear(const wire::Record& record) {
  if (record.header.kind == wire::Kind::kRankNews) {
    const auto news = record.as<wire::RankNews>().value();
    note_version(news);
    if (news.topic != wire::RankNews::kPaused) return;  // no business of ranks that are at work
  } else if (record.header.kind == wire::Kind::kAnnounceRevocation) {
    return note_announced(record.as<wire::AnnounceRevocation>().value().head.context);
  } else if (record.header.kind == wire::Kind::kFollow) {
    return note_caught_up(record.as<wire::Follow>().value().topic);
  } else if (record.header.kind == wire::Kind::kSilence) {
    note_silence(record.as<wire::Silence>().value());
  }
  heard.fresh = true;
  if (record.header.kind == wire::Kind::kFates) {
    hear_fates(record.as<wire::Fates>().value());
  } else if (record.header.kind == wire::Kind::kRankLost) {
    heard.dying[static_cast<Rank>(record.as<wire::RankLost>().value().rank)] = true;
  } else if (record.header.kind == wire::Kind::kMachineChanged) {
    hear_machine(record.as<wire::MachineChanged>().value());
  } else if (record.header.kind == wire::Kind::kRevokeContext) {
    note_revoked(record.as<wire::RevokeContext>().value());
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
  return heard.expelled || failures() != 0 || !heard.dying.empty() || !heard.machines.empty() ||
         any_revoked();
}

PeerState peer_state_of(Rank rank) {
  if (heard.machines.empty() && heard.failed_machines.size() == 0) return {};
  if (wire::is_mirror(rank))
    return {heard.lost_majority ? wire::Reach::kCutOff : wire::Reach::kLive};
  const MachineId machine = machine_of(rank);
  if (heard.failed_machines.contains(machine)) return {wire::Reach::kFailed};
  const auto found = heard.machines.find(machine);
  return found == heard.machines.end() ? PeerState{} : found->second;
}

void note_dead(Rank rank) {
  if (!failed(rank)) heard.fresh |= heard.dying.try_emplace(rank, false).second;
}

bool dead(Rank rank) { return failed(rank) || heard.dying.contains(rank); }

std::vector<Rank> dying_ranks() {
  std::vector<Rank> ranks;
  for (const auto& [rank, is_lost] : heard.dying) {
    if (!failed(rank) && !wire::is_mirror(rank)) ranks.push_back(rank);
  }
  return ranks;
}

bool lost(Rank rank) {
  const auto found = heard.dying.find(rank);
  return failed(rank) || (found != heard.dying.end() && found->second);
}

std::uint32_t failures() { return heard.fates[number_of(wire::Fate::kFailed)]; }
std::uint32_t failure_number(Rank rank) { return number_among(wire::Fate::kFailed, rank); }
bool failed(Rank rank) { return failure_number(rank) != 0; }

bool has_finalized(Rank rank) { return number_among(wire::Fate::kFinalized, rank) != 0; }

bool any_failed() { return failures() > 0; }

bool cut_off(Rank rank) { return peer_state_of(rank).reach == wire::Reach::kCutOff; }
bool lost_majority() { return heard.lost_majority; }
bool expelled() { return heard.expelled; }

void spread_own_news() {
  heard.fresh = true;
  news_made_here();
}

}  // namespace tidelock::mpi::port
