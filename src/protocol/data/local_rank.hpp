// What the data path keeps for a rank of its own machine, with a lock for each part.
#pragma once

#include <deque>
#include <map>

#include "protocol/agreement/result_keeper.hpp"
#include "protocol/data/context.hpp"
#include "protocol/rma/server.hpp"
#include "wire/canvass.hpp"
#include "wire/queue.hpp"

namespace tidelock::protocol::data {

class Backlogs;
class Leases;
class Router;

// What a server needs of the rest of the data path.
struct ServerSupport {
  const Context& context;
  Router& router;
  Leases& leases;
  Backlogs& backlogs;
};

struct LocalRank final : Server::Host {
  LocalRank(const ServerSupport& its_support, intent::LocalWriters& its_writers,
            Aliases& its_aliases, Rank id);

  std::byte* send(const wire::Header& header) override;
  std::byte* send_unhurried(const wire::Header& header) override;
  bool has_room(Rank origin, std::uint64_t& place) override;
  bool leased(Rank origin) override;
  bool is_dying(Rank origin) override {
    return is_local(origin) && support.context.host.outbox(origin).is_dying();
  }
  Time lease_time() override;
  Time time_frozen() override;
  Time wanted_at(Rank origin, Time needed) override;
  void depend_on(Rank origin) override;
  void lock_event(const LockEvent& event) override;
  void note_loser(Rank loser) override { support.context.losers |= wire::Canvass::bit_of(loser); }
  wire::Reach reach_of(Rank other) override;
  bool is_local(Rank other) override { return support.context.is_local(other); }
  MachineId machine_of(Rank other) override;
  Time stuck_for(Rank other) override;
  bool is_outnumbered() override;
  bool has_majority() override;
  Buffer take_mail() override;
  wire::IntentSlot* intent_slot(std::size_t slot) override;
  intent::LocalWriters* local_writers() override { return &writers; }
  Aliases& aliases() override { return machines_aliases; }

  // These two need the outbox locked.
  bool has_touched(MachineId machine) const { return machine < touched.size() && touched[machine]; }
  void touch(MachineId machine) {
    if (machine >= touched.size()) [[unlikely]] {
      touched.resize(machine + 1);
    }
    touched[machine] = true;
  }

  const ServerSupport support;
  intent::LocalWriters& writers;
  Aliases& machines_aliases;
  const Rank rank;

  alignas(wire::kCacheLine) Mutex outbox_mutex;
  // Records for links that stood still, taken out of the way of those for others.
  std::map<LinkId, std::deque<Buffer>> aside;
  std::vector<bool> touched;  // the machines that it has sent to
  Time sent_bulk_at = kLongAgo;
  ResultKeeper results;

  alignas(wire::kCacheLine) Mutex server_mutex;
  Turn* turn = nullptr;
  Time now{};
  Server server;
  bool slice_queued = false;
  bool is_idle = false;    // and therefore out of service
  bool is_hidden = false;  // its world has ended, so it serves nobody

  Mutex mail_mutex;
  Buffer mail;  // see intent::Host::take_mail()

  alignas(wire::kCacheLine) Mutex inbox_mutex;
  const Turn* to_publish = nullptr;  // a turn that will
};

}  // namespace tidelock::protocol::data
