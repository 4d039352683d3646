// Settles the race between a receive that matches an offer and a sender that takes it back.
#pragma once

#include "base/ids.hpp"

namespace tidelock::mpi::port {

// The receiver's engine answers through Listener::on_withdrawal_done(). Ask once for each offer.
void withdraw_offer(Rank receiver, std::uint64_t offer);

// Whether its sender may have been told that no receive will match it.
bool is_withdrawn(std::uint64_t offer);
// For one that this rank has dropped.
void forget_withdrawn(std::uint64_t offer);

// While this lasts, the offer cannot be withdrawn unless is_withdrawn() says so. The sender must be
// sent word of a match before it ends.
class Matching {
 public:
  explicit Matching(std::uint64_t offer);
  ~Matching();
  Matching(const Matching&) = delete;
  Matching& operator=(const Matching&) = delete;
};

}  // namespace tidelock::mpi::port
