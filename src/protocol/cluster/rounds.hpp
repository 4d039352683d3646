// Finds out when every machine has a piece of news and has acted on it, so that it can be dropped.
//
// A round ends when every machine that has not failed has joined it. Word of who has joined is
// taken only from a machine in the same view, all of whose news has come. So whoever is in a round
// has all the news and views that any machine had when it joined the round before. No clock decides
// this: a silent machine holds the rounds up until it returns or fails.
#pragma once

#include "protocol/cluster/datagram.hpp"

namespace tidelock::protocol::cluster {

// Of the rounds that a machine joins after hearing something, the first spreads it, and the others
// act on it before they join the second. The fourth leaves one to spare for a new machine.
inline constexpr int kRoundsToSpread = 4;
// By then no machine passes it on any more, so none need remember that it has had it.
inline constexpr int kRoundsToForget = 2 * kRoundsToSpread + 1;

class Rounds {
 public:
  static constexpr std::uint32_t kNewsWorthRounds = 16;

  explicit Rounds(MachineId self) : self_(self) {}

  // True once for each round that this machine should join. `news` counts all that it has heard.
  bool take_turn(std::uint32_t news, Time now, bool wants_one = false);
  // It has acted on all that it had heard when it took its turn.
  void join(const MachineSet& failed);
  void receive(const Round& theirs, const MachineSet& failed);
  void end_if_all_joined(const MachineSet& failed);

  std::uint32_t number() const { return number_; }
  const MachineSet& joined() const { return joined_; }  // nobody, between rounds

 private:
  const MachineId self_;
  std::uint32_t number_ = 0;
  MachineSet joined_;
  std::optional<std::uint32_t> turn_;  // the round for which join() is awaited
  Time next_turn_at_{};
  std::uint32_t news_counted_ = 0;
  int wanted_ = 0;  // further rounds, for this machine's own sake
};

}  // namespace tidelock::protocol::cluster
