// How the server takes turns among the targets that have more to do than one call may.
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {
namespace {

constexpr Effort kPerTarget = 50;
constexpr Effort kPerWindowUnmapped = 20'000;

}  // namespace

void Server::schedule(Target& target) {
  if (!target.busy.is_linked()) busy_.push_back(target);
}

void Server::defer(Target& target) {
  if (!target.deferred.is_linked()) deferred_.push_back(target);
}

void Server::watch(Target& target) {
  if (!target.watched.is_linked()) watched_.push_back(target);
}

void Server::retry() {
  for (; !deferred_.empty(); deferred_.pop_front()) schedule(deferred_.front());
  spend_allowance();
}

void Server::tick() {
  intents_.tick();
  for (; !watched_.empty(); watched_.pop_front()) {
    watched_.front().review_due = true;
    schedule(watched_.front());
  }
  allowance_ = kSlice;
  retry();
}

void Server::work() {
  allowance_ = kSlice;
  spend_allowance();
}

void Server::spend_allowance() {
  while (!busy_.empty() && allowance_ > 0) {
    Target& target = busy_.front();
    busy_.pop_front();
    attend(target);
    allowance_ -= kPerTarget;
  }
}

// Whatever is left undone puts the target at the back of the line.
void Server::attend(Target& target) {
  if (target.lost) {
    if (!end_all(target, std::nullopt, allowance_)) return schedule(target);
    remove_footprint(target);
    targets_.erase({target.rank, target.window});
    allowance_ -= kPerWindowUnmapped;
    return;
  }
  shut_gate(target);
  while (!target.doomed.empty()) {
    if (allowance_ <= 0) return schedule(target);
    carry_out_doom(target.doomed.front());
  }
  if (target.in_line.is_linked()) ask_for_turn(target);  // even if nobody needs it any more
  take_digests(target);
  resume_held(target);
  advance(target);
  if (target.lost) return;
  continue_answers(target);
  if (std::exchange(target.review_due, false)) review_holders(target);
  target.ledger.sweep(allowance_);
  if (target.ledger.has_litter()) schedule(target);
}

}  // namespace tidelock::protocol
