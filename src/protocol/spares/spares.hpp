// All of one rank's part in keeping spares and replacing failed ranks, with no I/O. Its pools and
// replacements stay until the rank ends, because others may ask about them at any later time.
#pragma once

#include "protocol/spares/replacement.hpp"

namespace tidelock::protocol::spares {

class Spares {
 public:
  explicit Spares(Host& host) : host_(host) {}

  Pool& pool(ContextId id, const std::vector<Rank>& members) {
    return pools_.try_emplace(id, host_, id, members).first->second;
  }
  Replacement& replacement(ContextId comm) {
    return replacements_.try_emplace(comm, host_, comm).first->second;
  }

  void receive(Rank from, const Letter& letter, const Ballot& ballot) {
    using enum Letter::Kind;
    if (letter.kind == kPlanning || letter.kind == kGrant || letter.kind == kHeld ||
        letter.kind == kAskMember) {
      replacement(letter.attempt.comm).receive(from, letter, ballot);
    } else {
      pools_.at(letter.pool).receive(from, letter, ballot);  // it has been seen waiting there
    }
  }

  // Some rank's presence or version has changed, or a context has been revoked.
  void on_news() {
    for (auto& [comm, replacement] : replacements_) replacement.on_news();
    for (auto& [id, pool] : pools_) pool.on_news();
  }

 private:
  Host& host_;
  std::map<ContextId, Pool> pools_;
  std::map<ContextId, Replacement> replacements_;
};

}  // namespace tidelock::protocol::spares
