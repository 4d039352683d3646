// The target side of every epoch on some ranks' windows. Granting, applying and reclaiming all
// happen here, one after another, which is what makes fencing exact. server.cpp has the life of a
// healthy epoch, operating.cpp its operations, reclaim.cpp what faults do to it, queries.cpp what
// others may ask, seats.cpp what local ranks do through gates, holding.cpp why records wait,
// writes.cpp how writes are recorded, overlaps.cpp and alias_turns.cpp windows that share bytes,
// plain_stores.cpp the writes that nobody records, and slices.cpp the jobs that are too long for
// one call.
#pragma once

#include <boost/container_hash/hash.hpp>
#include <functional>
#include <set>
#include <unordered_map>

#include "protocol/intent/keepers.hpp"
#include "protocol/rma/aliases.hpp"
#include "protocol/rma/kept_report.hpp"
#include "protocol/rma/operation.hpp"
#include "protocol/rma/target.hpp"
#include "wire/control.hpp"

namespace tidelock::protocol {

class Server {
 public:
  class Host : public intent::Host {
   public:
    // Whether the link to `origin` is not backed up, or has delivered all before `place`. If so,
    // `place` becomes its end. If not, the host calls retry() when it has moved.
    virtual bool has_room(Rank origin, std::uint64_t& place) = 0;
    // The latest lease time by which `origin` is known not to have given up on its requests. If
    // that is before `needed`, the host asks, and then calls retry().
    virtual Time wanted_at(Rank origin, Time needed) = 0;
    // Whether `origin` is sure not to have given up on its requests. If not, the host finds out,
    // and then calls retry().
    virtual bool leased(Rank origin) = 0;
    // Whether a local origin's process is ending. origin_changed() then follows.
    virtual bool is_dying(Rank /*origin*/) { return false; }
    virtual Aliases& aliases() = 0;
    // As send(), for an answer that may wait a little for other records to share its packet.
    virtual std::byte* send_unhurried(const wire::Header& header) { return send(header); }

   protected:
    ~Host() = default;
  };

  // How a record came.
  struct Arrival {
    std::uint32_t link_generation = 0;  // the current one of the origin's machine
    // Two records of one origin share a number only if both had reached this machine before either
    // was handled, as those of one frame have.
    std::uint64_t delivery = 0;
    Source source = kOwnMachine;
  };

  // The records that came right behind one, in the same way. The server may handle some with it.
  struct Following {
    Bytes records;
    std::size_t taken = 0;  // the caller must skip so many
  };

  // `now` is the running time, which the host keeps current.
  Server(Host& host, const Time& now, Time hold_limit);

  bool expose(Rank rank, const wire::Expose& window, std::unique_ptr<Memory> memory);
  void read_regions(Rank rank, ContextId window);
  // The memory of a window, or null, and its size.
  std::pair<std::shared_ptr<Memory>, std::int64_t> share_memory(Rank rank, ContextId window);
  void withdraw(Rank rank, ContextId window);
  // Returns whether there is such a window.
  bool revoke_window(Rank rank, ContextId window);
  void owner_ended(Rank rank);
  // Its owner has ended, and it needs neither ticks nor news until a record comes for it.
  bool is_idle() const { return has_owner_ended_ && targets_.empty() && !intents_.is_busy(); }
  void free_tables();  // while it is idle

  void handle(const wire::Record& request, Arrival arrival, Following& following);
  void handle(const wire::Record& request, Arrival arrival) {
    Following none;
    handle(request, arrival, none);
  }
  void revoke_done(Rank origin, wire::EpochId id);

  // Whatever touches a target shuts its gate. The host calls this before it turns to other things.
  void open_gates() {
    if (!shut_.empty()) open_shut_gates();
    if (!in_line_.empty()) pass_turns_on();
  }
  // For a round of Aliases.
  void look_for_aliases();
  void look_again();
  void mark_aliases();
  void date_unwatched_uses();
  // Follows each change of a window's bytes. If so, every server needs mark_aliases().
  bool must_take_turns(Rank rank, ContextId window);

  void origin_changed(Rank origin, wire::Condition condition);
  // The origin has failed, but its last records may be on their way. None of them is applied, and
  // each target that it holds serves no newcomer until origin_changed() or origin_lost() follows.
  void fence_off_origin(Rank origin);
  void fence_off_origins(const std::function<bool(Rank)>& failed);
  // These end the epochs of an origin, or of each that `lost` picks, with no last word from its
  // engine.
  void origin_lost(Rank origin, Cause cause);
  void origins_lost(const std::function<bool(Rank)>& lost, Cause cause);

  void retry();
  void tick();
  bool wants_tick() const { return !watched_.empty() || !deferred_.empty(); }  // for its targets

  // Between two calls of work(), all other calls together spend about one slice on long jobs:
  // releasing parked epochs, ending those of the lost, and answering with reports. The rest waits,
  // already fenced. While busy(), the host must call work() again soon, and not sleep.
  bool busy() const { return !busy_.empty(); }
  void work();

  // Adds to the snapshot.
  void describe(Snapshot& snapshot);
  // Writes a target's epochs and reports, or reads them into one that has just been exposed.
  // Three machines run a mirrored window's server, so equal calls must have equal effects.
  void archive(Archive& io, Rank rank, ContextId window);
  const Epoch* sole_holder(Rank rank, ContextId window);  // or null
  // The target's reports, and those that its holders' deaths would leave. `is_undone` says that
  // its sole holder's unsaved writes have been rolled back. The server is of no use afterwards.
  std::vector<KeptReport> last_reports(Rank rank, ContextId window, bool is_undone);
  // Besides the target's bytes, those reports change only with this, or while it `has_updates`.
  struct Legacy {
    std::size_t reports = 0;
    wire::ReportId newest = 0;
    bool has_updates = false;  // whose holders' deaths would leave more

    bool operator==(const Legacy&) const = default;
  };
  Legacy legacy(Rank rank, ContextId window);
  void take_report(Rank rank, ContextId window, const KeptReport& report);

 private:
  using Key = std::pair<Rank, std::uint64_t>;  // of a target by window, and of an epoch by id
  template <class Value>
  using Table = std::unordered_map<Key, Value, boost::hash<Key>>;

  // Where a target's bytes may be in its owner.
  struct Footprint {
    Stretch bytes;
    Target* target;
  };

  // server.cpp
  Target* find_target(Rank rank, ContextId window);
  bool is_mute(Rank rank, const Target* target) const;
  Epoch* find_epoch(Rank origin, wire::EpochId id);
  Epoch* add_epoch(Target& target, Rank origin, const wire::Lock& lock);
  void open(const wire::Record& request, Arrival arrival);
  void park(Epoch& epoch, const wire::Record& request);
  void advance(Target& target);
  void grant_waiters(Target& target);
  void grant(Epoch& epoch);
  void replay(Epoch& epoch);
  bool step(Epoch& epoch, const wire::Record& request, Following& following);
  bool synchronize(Epoch& epoch, const wire::Sync& sync);
  Time exclusive_until(const Target& target);
  bool refuse(Epoch& epoch);
  void leave_queue(Epoch& epoch);
  void unlock(Epoch& epoch);
  void end(Epoch& epoch, wire::Ending ending);
  void close(Epoch& epoch);

  // operating.cpp
  bool operate(Epoch& epoch, Bytes body, Following& following);
  bool gather_row(Epoch& epoch, Bytes first, Bytes records);
  std::optional<bool> apply_row(Epoch& epoch, Following& following);
  std::byte* begin_answer(Epoch& epoch, const Operation& operation);
  bool account(Epoch& epoch, const Operation& operation, const Operation::Outcome& outcome,
               const std::byte* before, std::byte* fetched);

  // silent_waiters.cpp
  bool has_answered(const Epoch& waiter, Time since);
  bool may_be_silent(const Epoch& waiter);
  void pass_silent_waiters(Target& target);
  void note_hold_up(Target& target, Cause cause);

  // repair_wait.cpp
  void await_repair_by(const Epoch& refused);
  void put_first_if_told(Epoch& waiter);
  bool awaits_repair(const Epoch& next) const;
  void ask_overtaken(Target& target);

  // holding.cpp
  bool is_still_wanted(Epoch& epoch, bool writes);
  bool was_wanted_at(Epoch& epoch, Time needed);
  bool keeps_locks_out(const Target& target);
  bool may_follow_holders(Epoch& epoch, const wire::Operation& header, Bytes body);
  Time latest_use_apart_from(Target& target, Source source, wire::Effect effect, const Run& run);
  bool may_follow_other_windows(Epoch& epoch, Bytes body);
  const Epoch* first_asked_for_overlap(const Target& target);
  bool must_give_way(Epoch& writer);
  void ask_early(Epoch& waiter, const wire::Record& request);
  bool may_send(Rank origin, Share& share);
  Target::Held* line_for(Epoch& epoch, const wire::Record& request);
  bool hold_back(Epoch& epoch, const wire::Record& request);
  void resume_held(Target& target);

  // reclaim.cpp
  void lose(Target& target);
  void evict(Target& target, std::optional<wire::Ending> ending);
  bool end_all(Target& target, std::optional<wire::Ending> ending, Effort& allowance);
  void doom(Epoch& epoch, Cause cause, bool in_doubt);
  std::vector<Rank> origins_among(const std::function<bool(Rank)>& picks) const;
  void fence_off_epochs(Origin& origin);
  void doom_epochs(Origin& origin, Cause cause, bool in_doubt);
  void carry_out_doom(Epoch& epoch);
  void drop_paused_waiters(Target& target);
  void review_holders(Target& target);
  void judge_holders(Target& target);
  void drop_waiter(Epoch& epoch, Cause cause, wire::Ending ending);
  void reclaim(Epoch& epoch, Cause cause, bool in_doubt);
  void retire(Target& target, wire::ReportId through);
  void hear_late_repair(const wire::Record& request);
  void hear_of_restore(Target& target);
  void note_refusal(const wire::Header& request);
  void announce(const LockEvent& event);
  LockEvent event_for(const Epoch& epoch, LockEvent::Kind kind, Cause cause) const;

  // queries.cpp
  void answer(const wire::Record& request);
  Epoch* epoch_of(const Target& target, const Answer& answer);
  void continue_answers(Target& target);
  bool continue_answer(Target& target, Answer& answer);

  // seats.cpp
  void add_gate(Target& target);
  void remove_gate(Target& target);
  void shut_gate(Target& target) {
    if (target.gate && !target.shut.is_linked()) take_gate(target, Gatekeeper::kNobody);
  }
  void take_gate(Target& target, std::size_t dead);
  void take_gates_of_dead(Rank origin);
  void open_shut_gates();
  void adopt(Target& target, std::size_t seat, const wire::Lock& lock, Gatekeeper::Sight sight);
  void offer_seats(Target& target);
  static void seat_epoch(Epoch& epoch, std::size_t seat, Gatekeeper::Sight sight);
  void unseat(Epoch& epoch);
  void look_at_seats(Target& target);
  void date_gate_writes(Target& target);
  void follow(Epoch& epoch, Gatekeeper::Sight sight);

  // writes.cpp
  // Comes before a write that the engine makes. Returns the packed bytes that are there now, if a
  // digest needs them. They are valid until the next call.
  const std::byte* prepare_write(Target& target, std::span<const Run> runs);
  // Every write that has landed in a window comes here, be it an operation, an entry of a gate's
  // log or a restore. `writer` is null if it needs no saving.
  void record_write(Target& target, Writer* writer, const Run& run,
                    const std::byte* before = nullptr) {
    writer != nullptr ? target.ledger.record(*writer, run) : target.ledger.record_saved(run);
    if (!target.is_simple()) [[unlikely]] {
      record_for_others(target, run, before);
    }
  }
  void record_for_others(Target& target, const Run& run, const std::byte* before);
  void take_turn(Target& target, const Stretch& written);
  void record_restore(Target& target);
  Stretch only_for_engine(Target& target);

  // plain_stores.cpp
  bool is_done(Target& target, Progress progress);
  bool take_digests(Target& target);
  void drop_digests(Target& target, wire::ReportId through);
  void end_wait_for_digests(Target& target);
  bool awaits_digests(Target& target);
  std::uint64_t comparison_for(Target& target, Epoch* asker);
  bool has_compared(Target& target, Answer& answer);
  void compare_around(Target& target);

  // overlaps.cpp
  void add_footprint(Target& target, const wire::Expose& window);
  void remove_footprint(Target& target);
  // These call `visit` for each other window of the target's rank that may have some of its bytes,
  // or some of those at these offsets.
  template <class Visit>
  void for_each_overlapping(Target& target, Visit visit) {
    if (!target.may_overlap()) return;
    for_each_over(target, {0, target.is_dynamic ? INT64_MAX : target.bounds.size()},
                  [&](Target& other) {
                    if (other.may_overlap()) visit(other);
                  });
  }
  template <class Visit>
  void for_each_over(Target& target, const Stretch& offsets, Visit visit) {
    const Stretch addresses{target.address + offsets.begin, target.address + offsets.end};
    for (const auto& [bytes, other] : footprints_) {
      if (bytes.meets(addresses) && other != &target && other->rank == target.rank) visit(*other);
    }
  }

  // alias_turns.cpp
  bool may_follow_aliases(Epoch& writer);
  void follow_detached(Target& target);
  bool knows_aliases(Target& target, Answer& answer);
  bool has_turn(Target& target) { return !target.is_aliased || ask_for_turn(target); }
  bool ask_for_turn(Target& target);
  void pass_turns_on();
  void tell_aliases(const Epoch& user, Time by) {
    if (user.target->is_aliased) host_.aliases().note_use(user.target, user.source, by);
  }

  // handover.cpp
  void archive_epoch(Archive& io, Target& target, Epoch* epoch);

  // slices.cpp
  void schedule(Target& target);
  void defer(Target& target);
  void watch(Target& target);
  void spend_allowance();
  void attend(Target& target);

  template <wire::Plain Body>
  std::byte* reply(Rank target, Rank origin, const Body& body, std::size_t tail_bytes = 0) {
    return wire::put(host_.send(wire::header_for<Body>(target, origin, tail_bytes)), body);
  }

  Host& host_;
  const Time& now_;
  Time hold_limit_;
  intent::Keepers intents_{host_, now_, hold_limit_};

  Table<Target> targets_;
  std::vector<Footprint> footprints_;
  std::size_t dynamic_windows_ = 0;  // among those
  std::vector<std::byte> before_;    // as prepare_write() found them
  std::set<Rank> ended_owners_;
  bool has_owner_ended_ = false;
  std::unordered_map<Rank, Origin> origins_;
  std::size_t paused_ = 0;  // origins
  Table<Epoch> epochs_;
  std::vector<Table<Epoch>::node_type> spare_;  // so that an epoch allocates nothing
  Epoch* recent_ = nullptr;                     // records of one epoch come in a row

  ListOf<Target, &Target::busy> busy_;
  ListOf<Target, &Target::deferred>
      deferred_;                              // a grant or a record waits for word from its origin
  ListOf<Target, &Target::watched> watched_;  // contended
  ListOf<Target, &Target::gated> gated_;
  ListOf<Target, &Target::shut> shut_;        // their gates
  ListOf<Target, &Target::in_line> in_line_;  // of aliases
  // Writers that wait for an echo on account of another window.
  ListOf<Epoch, &Epoch::as_asked_for_overlap> asked_for_overlap_;
  Effort allowance_ = kSlice;

  Counters counters_;
};

}  // namespace tidelock::protocol
