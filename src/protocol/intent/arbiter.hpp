// Decides, for one window and one term, which intent its members may hold. A member keeps an intent
// until it is recalled, so a window that sees one kind of epoch gives the arbiter no further work.
#pragma once

#include <array>
#include <map>

#include "protocol/intent/member.hpp"

namespace tidelock::protocol::intent {

class Arbiter {
 public:
  // It begins with no knowledge, so any member may hold either intent.
  explicit Arbiter(const Member& self);

  void hear(Rank member, const wire::IntentRecord& status);
  void tick();
  // Whether it needs ticks.
  bool is_busy() const {
    return !recalled_.empty() || !waiters_[0].empty() || !waiters_[1].empty();
  }
  // A recalled member that another arbiter may reach sooner.
  std::optional<Rank> stuck_member() const;
  // Sends those who wait to the arbiter of the present term, which is now a later one.
  void resign();

 private:
  struct Holder {
    wire::Intent may_hold = wire::Intent::kEither;
    std::optional<std::uint32_t> granted;  // the number of its request
  };
  using Waiters = std::map<Rank, std::uint32_t>;  // with the numbers of their requests

  Waiters& waiters(wire::Intent intent) { return waiters_[intent == wire::Intent::kAll ? 1 : 0]; }
  void note(Rank member, wire::Intent may_hold);
  void advance();
  wire::Intent next_goal();
  void aim_at(wire::Intent goal);
  void grant(wire::Intent intent);
  void pass_over_the_silent();
  void decline();
  void overtake(Rank member);
  bool may_join() const;

  const Member& self_;
  std::map<Rank, Holder> holders_;
  std::array<Waiters, 2> waiters_;
  wire::Intent goal_ = wire::Intent::kEither;  // what members may keep
  std::map<Rank, Time> recalled_;              // the holders that are in its way, and since when
  wire::Intent passed_over_ = wire::Intent::kNone;  // kAll once that was taken from the silent
  Time aimed_at_{};
  Time next_decline_{};
  bool is_joinable_ = false;  // the recalled intent is granted all the same, until the next tick
};

}  // namespace tidelock::protocol::intent
