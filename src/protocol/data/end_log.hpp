// The Ends that this machine knows of, in the order in which each link must carry them, and the
// ranks that they have fenced off. See fences.hpp for why. The same log carries the directory's
// amendments ahead of the records that name their ranks.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/id_set.hpp"
#include "protocol/data/context.hpp"
#include "protocol/data/shared_link.hpp"

namespace tidelock::protocol::data {

class EndLog {
 public:
  explicit EndLog(const Context& context)
      : context_(context), may_act_(0, context.directory.ranks()) {}

  bool knows(const wire::End& end);
  // Only once its fence is complete, because another thread that finds it here goes straight on.
  void add(const wire::End& end, Bytes tail = {});
  // Logs an End for each local rank that is dying, ahead of its fence and its last records.
  void look_for_deaths();
  // The gossip has brought that revocation.
  void note_gossip(ContextId context);
  // Only links among the `machines` that there were before it need it.
  void pass_on(Bytes amendment, std::size_t machines);
  // For these three, the link's state must be locked.
  bool is_up_to_date(const SharedLink& shared) const { return shared.log_sent == logged_.load(); }
  bool lacks_a_death(const SharedLink& shared) const {
    return shared.log_sent < after_deaths_.load();
  }
  // Appends what the link has yet to carry.
  void bring_up_to_date(SharedLink& shared, Now now) {
    if (!is_up_to_date(shared)) [[unlikely]] {
      append_rest(shared, now);
    }
  }

  WorldId family_of(const wire::End& end) const;
  void forget();  // the Ends of the families that the directory has forgotten
  // For each round of cluster::Rounds. Links need not carry what every machine has acted on.
  // `is_gossiped` says whether this machine has had the news of a rank's or machine's End.
  void count_round(const std::function<bool(const wire::End&)>& is_gossiped);
  std::size_t kept();
  std::size_t logged() const { return logged_.load(); }            // ever
  std::size_t ends_logged() const { return ends_logged_.load(); }  // without the amendments

  // Takes in the directory's first `total` ranks.
  void add_ranks(std::size_t total);
  void erase_ranks(const Erasure& erased);
  bool is_rank(std::uint64_t rank) const {
    return rank < may_act_.size();
  }  // it may lag the directory
  // A rank that is fenced off opens no more epochs here.
  bool is_fenced(Rank rank) const { return !may_act_[rank].load(); }
  void fence_off_rank(Rank rank) { may_act_[rank] = false; }
  void fence_off_machine(MachineId machine);  // also the ranks that are added there later

 private:
  struct Logged {
    std::optional<wire::End> end;
    std::vector<std::byte> bytes;  // what follows it, or else an amendment
    int rounds = 0;
    std::size_t machines = 0;
  };

  struct Window {
    bool is_logged = false;
    int rounds = 0;
  };

  bool is_known(const wire::End& end) const;
  void append_rest(SharedLink& shared, Now now);

  const Context& context_;
  SparseTable<std::atomic<bool>> may_act_;  // by rank: it is neither fenced off nor erased
  std::atomic<std::size_t> logged_ = 0;
  std::atomic<std::size_t> ends_logged_ = 0;
  std::atomic<std::size_t> after_deaths_ = 0;  // the position behind those that were looked for

  Mutex mutex_;
  std::map<std::size_t, Logged> log_;  // by position
  IdSet ended_ranks_;
  IdSet ended_machines_;
  std::set<Rank> dying_;  // until their fences
  std::map<ContextId, Window> windows_;
  std::set<MachineId> fenced_machines_;
};

}  // namespace tidelock::protocol::data
