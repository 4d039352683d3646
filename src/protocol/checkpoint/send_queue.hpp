// Which of a machine's transfers may send. Those that no rank waits for go a few at a time, so that
// they put little ahead of epochs on the links, and fewer while a restore is sending.
// Any thread may call it.
#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "protocol/checkpoint/host.hpp"

namespace tidelock::protocol::checkpoint {

class SendQueue {
 public:
  static constexpr std::size_t kAtOnce = 16;
  static constexpr std::size_t kBesideRestores = 2;

  // In the order in which they are served. A restore never waits.
  enum class Purpose : std::uint8_t { kRestore, kRepair, kBackgroundSave };
  struct Entry {
    Entry(Host& its_store, Purpose its_purpose) : store(its_store), purpose(its_purpose) {}

    Host& store;  // is woken at its turn
    const Purpose purpose;
    std::atomic<bool> may_send = false;
  };

  // It lasts until leave().
  const Entry* enter(Host& store, Purpose purpose);
  void leave(const Entry* entry);

 private:
  void admit();

  std::mutex mutex_;
  std::list<Entry> entries_;
};

}  // namespace tidelock::protocol::checkpoint
