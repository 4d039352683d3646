// Brings a revocation to its members, and to as few other machines as may be.
//
// The revoking rank's machine leads: it asks the other members' machines to fence, and says when
// all have. Only then are ranks told of a window's revocation, so no End need follow the news.
// A machine that has waited too long for either step turns to the gossip, which reaches all.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "protocol/cluster/membership.hpp"

namespace tidelock::protocol {

class Revocations {
 public:
  // Beyond this many, the gossip costs less than the links would.
  static constexpr std::size_t kMostMachines = 32;
  // An older one that is revoked again only travels again.
  static constexpr std::size_t kRemembered = 1024;

  class Host {
   public:
    virtual MachineState state(MachineId machine) const = 0;
    // The ranks below this have their servers and queues, if they are here.
    virtual Rank ranks_known() const = 0;
    virtual void send_step(MachineId to, const wire::RevocationStep& step, Bytes tail) = 0;
    // Of its members here. Returns whether any has a window with that context.
    virtual bool fence_members(const wire::Revocation& revocation) = 0;
    virtual void tell_members(WorldId family, const wire::Revocation& revocation) = 0;
    // Fences, logs any End, and sends the gossip. That leads to hear_gossip(), but not at once.
    virtual void gossip(WorldId family, const wire::Revocation& revocation, bool is_urgent) = 0;
    virtual void answer(Rank caller, const wire::RevokeContext& head) = 0;

   protected:
    ~Host() = default;
  };

  Revocations(const Directory& directory, MachineId self, Host& host)
      : directory_(directory), self_(self), host_(host) {}

  void revoke(Rank rank, const wire::Revocation& revocation, bool wants_answer, Time now);
  void receive(MachineId from, Bytes step, Time now);
  void hear_gossip(WorldId family, const wire::Revocation& revocation);

  // These come before ranks hear of the failure, which the revocation may have preceded.
  void machine_changed(MachineId machine);
  void rank_failed(Rank rank);
  void tick(Time now);

 private:
  struct Pending {
    wire::Revocation revocation;
    MachineId leader = 0;
    Time due{};
    bool is_window = false;
    std::vector<Rank> callers;
    // The leader's.
    std::set<MachineId> awaited;
    std::vector<MachineId> followers;
  };

  bool knows_members(const wire::Revocation& revocation) const;
  WorldId family_of(const Pending& pending) const;
  std::optional<std::set<MachineId>> machines_to_ask(const wire::Revocation& revocation) const;
  Pending& begin(const wire::Revocation& revocation, MachineId leader, bool is_window, Time now);
  void follow(MachineId from, const wire::RevocationStep& ask, Bytes tail, Time now);
  void settle_if_fenced(const Pending& pending);
  void gossip_if(const std::function<bool(const Pending&)>& is_stuck);
  void finish(ContextId context);
  void remember(ContextId context);

  const Directory& directory_;
  const MachineId self_;
  Host& host_;
  std::map<ContextId, Pending> pending_;
  std::set<ContextId> finished_;
  std::deque<ContextId> finished_in_order_;
};

}  // namespace tidelock::protocol
