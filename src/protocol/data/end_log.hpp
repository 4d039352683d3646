// The Ends that this machine knows of, in the order in which each link must carry them, and the
// ranks that they have fenced off. See fences.hpp for why. The same log carries the directory's
// amendments ahead of the records that name their ranks.
#pragma once

#include <map>
#include <set>

#include "protocol/data/context.hpp"
#include "protocol/data/shared_link.hpp"

namespace tidelock::protocol::data {

class EndLog {
 public:
  explicit EndLog(const Context& context)
      : context_(context), fenced_(0, context.directory.ranks()) {}

  bool knows(const wire::End& end);
  // Only once its fence is complete, because another thread that finds it here goes straight on.
  void add(const wire::End& end);
  // Only links among the `machines` that there were before it need it.
  void pass_on(Bytes amendment, std::size_t machines);
  // Appends what the link has yet to carry. Its state must be locked.
  void bring_up_to_date(SharedLink& shared, Now now) {
    if (shared.log_sent != logged_.load(std::memory_order_acquire)) [[unlikely]] {
      append_rest(shared, now);
    }
  }

  WorldId family_of(const wire::End& end) const;
  void forget();  // the Ends of the families that the directory has forgotten
  std::size_t kept();

  // Takes in the directory's first `total` ranks.
  void add_ranks(std::size_t total);
  bool is_rank(std::uint64_t rank) const {
    return rank < fenced_.size();
  }  // it may lag the directory
  // A rank that is fenced off opens no more epochs here.
  bool is_fenced(Rank rank) const { return fenced_[rank].load(); }
  void fence_off_rank(Rank rank) { fenced_[rank] = true; }
  void fence_off_machine(MachineId machine);  // also the ranks that are added there later

 private:
  struct Logged {
    wire::End end;
    std::vector<std::byte> amendment;  // in its place, unless this is empty
    std::size_t machines = 0;
  };

  void append_rest(SharedLink& shared, Now now);

  const Context& context_;
  Table<std::atomic<bool>> fenced_;  // by rank
  std::atomic<std::size_t> logged_ = 0;

  Mutex mutex_;
  std::map<std::size_t, Logged> log_;  // by position
  std::set<wire::End> known_;
  std::set<MachineId> fenced_machines_;
};

}  // namespace tidelock::protocol::data
