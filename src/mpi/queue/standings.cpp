#include "mpi/queue/standings.hpp"

#include <algorithm>

#include "mpi/port/channel.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/teams.hpp"
#include "mpi/port/worlds.hpp"

namespace tidelock::mpi::queue {
namespace {

using protocol::queue::Standing;
using protocol::queue::Word;
using Stage = wire::TeamState::Stage;

bool has_teams() { return port::team_count() > 0; }

// Other teams may have the tasks of its failed attempts.
bool has_forfeited(const wire::TeamState& team) {
  return team.stage == Stage::kWaiting || team.stage == Stage::kDone ||
         (team.stage == Stage::kRunning && team.has_waited != 0);
}

Word digest_of_forfeits() {
  static std::optional<std::uint64_t> changes;
  static Word digest = 0;
  if (const std::uint64_t now = port::team_changes(); std::exchange(changes, now) != now) {
    digest = 0;
    for (std::uint32_t team = 0; team < port::team_count(); ++team) {
      const wire::TeamState state = port::team_state(team);
      if (has_forfeited(state))
        digest +=
            scramble(scramble(Word{team} << 32 | state.attempt) + static_cast<Word>(state.stage));
    }
  }
  return digest;
}

}  // namespace

Standing standing_of(Rank rank) {
  const wire::WorldFate fate = port::end_of_world(rank);
  if (!has_teams()) {
    const bool has_left =
        rank < port::ranks_so_far() &&
        (port::failed(rank) || port::written_fate(rank, wire::Fate::kFinalized) != 0);
    return has_left || fate != wire::WorldFate::kRunning ? Standing::kGone : Standing::kLive;
  }
  if (fate == wire::WorldFate::kRunning) return Standing::kLive;
  if (fate == wire::WorldFate::kSucceeded) return Standing::kSucceeded;
  const auto [team, number] = port::attempt_of(rank);
  if (number == 0) return Standing::kGone;  // so long ago that nobody knows its team
  if (team == port::attempt_of(port::my_rank()).member) return Standing::kForerunner;
  return has_forfeited(port::team_state(team)) ? Standing::kGone : Standing::kComingBack;
}

std::optional<Word> losses() {
  if (has_teams()) return digest_of_forfeits() + (has_forerunner() ? 1 : 0);
  if (port::is_in_ensemble()) return std::nullopt;
  return port::failures();
}

std::int64_t first_seats() {
  return has_teams() ? std::int64_t{port::team_count()} * port::world_size() : port::ranks_so_far();
}

protocol::queue::Taker taker_of(const std::vector<Rank>& ranks) {
  const std::int64_t team = port::attempt_of(port::my_rank()).member;
  const std::int64_t shift = has_teams() ? team * port::world_size() - port::world_start() : 0;
  protocol::queue::Taker taker;
  for (const Rank rank : ranks) taker.push_back({rank + shift, rank});
  std::ranges::sort(taker);
  return taker;
}

void announce_leaving() {
  if (!has_teams())
    port::tell_engine(wire::RankNews{wire::RankNews::kFinalized, port::my_rank(), 1});
}

bool has_forerunner() { return has_teams() && port::attempt_of(port::my_rank()).number > 1; }

}  // namespace tidelock::mpi::queue
