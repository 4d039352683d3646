// Which of a machine's transfers may send. Those that no rank waits for go a few at a time, and
// fewer while a restore is sending. They share one Throttle, so that they put little ahead of
// epochs. Any thread may call it.
#pragma once

#include <list>
#include <map>
#include <mutex>

#include "protocol/checkpoint/host.hpp"
#include "protocol/checkpoint/throttle.hpp"

namespace tidelock::protocol::checkpoint {

class SendQueue {
 public:
  static constexpr std::size_t kAtOnce = 16;
  static constexpr std::size_t kBesideRestores = 2;

  // In the order in which they are served. A restore never waits.
  enum class Purpose : std::uint8_t { kRestore, kRepair, kBackgroundSave };
  struct Entry {
    Host& store;  // is woken when it may send again
    const Purpose purpose;
    const MachineId to;
    bool has_turn = false;
    bool is_throttled = false;
    bool yields = false;  // to a restore at either end
    std::int64_t under_way = 0;
  };

  // It lasts until leave().
  Entry* enter(Host& store, Purpose purpose, MachineId to);
  void leave(Entry* entry);
  bool has_turn(const Entry& entry);
  bool may_send(Entry& entry);
  void note_sent(Entry& entry, std::int64_t bytes);
  void note_credit(Entry& entry, std::int64_t bytes, Time round_trip, Time now, bool yields);

  // Each transfer to this machine that a restore waits for holds one of these.
  std::shared_ptr<void> haste() const { return haste_; }
  bool is_in_haste() const { return haste_.use_count() > 1; }

 private:
  void admit();
  bool has_room(const Entry& entry) const;
  void count(Entry& entry, std::int64_t bytes);
  void wake_after(MachineId freed);

  const std::shared_ptr<void> haste_ = std::make_shared<char>();
  std::mutex mutex_;
  std::list<Entry> entries_;
  Throttle throttle_;
  std::int64_t under_way_ = 0;
  std::map<MachineId, std::int64_t> under_way_to_;
};

}  // namespace tidelock::protocol::checkpoint
