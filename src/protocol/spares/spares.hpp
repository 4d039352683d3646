// All of one rank's part in keeping spares and replacing failed ranks, with no I/O. Its pools stay
// until the rank ends, and each replacement until nobody can ask about it any more.
#pragma once

#include "protocol/spares/replacement.hpp"

namespace tidelock::protocol::spares {

class Spares {
 public:
  explicit Spares(Host& host) : host_(host) {}

  Pool& pool(ContextId id) { return pools_.try_emplace(id, host_, id).first->second; }
  Replacement& replacement(ContextId comm) {
    return replacements_.try_emplace(comm, host_, comm).first->second;
  }

  void receive(Rank from, const Letter& letter, const Ballot& ballot) {
    using enum Letter::Kind;
    if (letter.kind != kPlanning && letter.kind != kGrant && letter.kind != kHeld &&
        letter.kind != kAskMember)
      return pool(letter.pool).receive(from, letter, ballot);
    // A later round proves that this rank took part in the first. So the replacement is spent.
    if (letter.attempt.round > 0 && !replacements_.contains(letter.attempt.comm)) {
      if (letter.kind == kAskMember) tell_outcome(host_, from, letter, {});
      return;
    }
    replacement(letter.attempt.comm).receive(from, letter, ballot);
  }

  // Some rank's presence or version has changed, or a context has been revoked.
  void on_news() {
    for (auto& [comm, replacement] : replacements_) replacement.on_news();
    for (auto& [id, pool] : pools_) pool.on_news();
  }

  std::size_t replacements_kept() const { return replacements_.size(); }

  // The program has freed a communicator.
  void note_freed(ContextId comm) {
    if (pools_.contains(comm)) pool(comm).note_freed();
    if (replacements_.contains(comm)) replacement(comm).note_freed();
    drop_spent();
  }

  // Every survivor of the plan that made this communicator has it.
  void note_all_joined(ContextId made) {
    for (auto& [comm, replacement] : replacements_) replacement.note_all_joined(made);
    for (auto& [id, pool] : pools_) pool.note_all_joined(made);
    drop_spent();
  }

 private:
  void drop_spent() {
    for (auto& [comm, replacement] : replacements_) {
      if (replacement.is_spent()) replacement.note_series(false);
    }
    std::erase_if(replacements_, [](const auto& each) { return each.second.is_spent(); });
  }

  Host& host_;
  std::map<ContextId, Pool> pools_;
  std::map<ContextId, Replacement> replacements_;
};

}  // namespace tidelock::protocol::spares
