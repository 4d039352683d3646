#include "protocol/standing.hpp"

#include <functional>
#include <limits>

#include "protocol/timing.hpp"

namespace tidelock::protocol {

Standing::Standing(const Job& job, MachineId self)
    : margin_((job.expel_after - timing::kSilenceLimit) / 2), peers_(job.machines.size()) {
  peers_[self].vouched = std::numeric_limits<Ticket>::max();
}

std::size_t Standing::members() const {
  return std::ranges::count_if(peers_, std::not_fn(is_final), &Peer::state);
}

std::vector<MachineId> Standing::to_ask(Ticket ticket) const {
  std::vector<MachineId> found;
  if (members() <= kFew || members() > kMostAsked || settled() >= ticket) return found;
  for (MachineId machine = 0; machine < peers_.size(); ++machine) {
    const auto& [state, vouched] = peers_[machine];
    if (state == MachineState::kLive && vouched < ticket) found.push_back(machine);
  }
  return found;
}

void Standing::vouched(MachineId machine, Ticket ticket) {
  peers_[machine].vouched = std::max(peers_[machine].vouched, ticket);
}

Standing::Ticket Standing::settled() const {
  std::vector<Ticket> tickets;
  for (const auto& [state, vouched] : peers_) {
    if (!is_final(state)) tickets.push_back(vouched);
  }
  std::ranges::sort(tickets, std::greater());
  return tickets.empty() ? 0 : tickets[tickets.size() / 2];
}

// A minority notices a silence some time before the majority may expel it. But it notices by its
// running time, so its recent pauses use up that margin.
Time Standing::renew_lease(Now now) {
  recent_ticks_.push_back(now);
  while (now.running - recent_ticks_.front().running >
         timing::kSilenceLimit + timing::kLongestHold) {
    recent_ticks_.pop_front();
  }
  const std::size_t all = members();
  if (all <= kFew) return Time::max();
  const std::size_t live = std::ranges::count(peers_, MachineState::kLive, &Peer::state);
  if (all <= kMostAsked || 2 * live <= all) return kLongAgo;
  const Now then = recent_ticks_.front();
  const Time paused = (now.real - then.real) - (now.running - then.running);
  return now.real + margin_ - paused;
}

}  // namespace tidelock::protocol
