// The engine's side of one gate. It trusts nothing that it finds there.
#pragma once

#include <bit>
#include <memory>
#include <vector>

#include "wire/gate.hpp"

namespace tidelock::protocol {

// A gate's memory, and the ranks that can reach it.
class GateSite {
 public:
  virtual ~GateSite() = default;

  // It may have served another target before.
  virtual wire::Gate& gate() = 0;
  virtual wire::GateAddress address() const = 0;
  // A seat passes on with its slot. Until it has had a rank, this gives kMostRanks.
  virtual Rank rank_at(std::size_t seat) const = 0;
  // If the rank has none, this may give any number.
  virtual std::size_t seat_of(Rank rank) const = 0;
  virtual const wire::Stage& stage(std::size_t seat) const = 0;

  // Gives a running occupant the time to end its step.
  virtual void linger() = 0;
  // Returns once the occupant, which has been fenced, can make no more guarded stores.
  virtual void halt(std::size_t seat) = 0;
  // Null unless the window's owner stores for the occupants. Otherwise it comes in place of halt(),
  // even for a dead one, and returns how many bytes of its piece will ever be written.
  virtual std::optional<std::int64_t> recall(std::size_t /*seat*/) { return std::nullopt; }
  // The occupant has ended, and its write has been recorded.
  virtual void forget(std::size_t /*seat*/) {}
};

class Gatekeeper {
 public:
  struct Terms {
    bool barred = false;
    bool for_long = false;
    Stretch unsaved;  // where a write may rewrite what a holder or a report has
    wire::ReportId newest_report = 0;
    Stretch only_for_engine;
  };

  // A seat at one instant.
  struct Sight {
    bool held = false;  // by the epoch that the engine knows there
    std::uint64_t round = 0;
    std::uint64_t uses = 0;
  };

  // How far a fenced or dead rank has come with its piece.
  struct Interrupted {
    // Null if they make no sense.
    static std::optional<Interrupted> on(const wire::Stage& stage, wire::Stage::Progress progress);

    // Whether the window's bytes show the next store. Its owner may have overwritten some since.
    bool is_shown_by(Bytes found) const;

    std::vector<Run> written;
    std::vector<Run> next;  // one store
    Bytes value;
    Bytes old_value;
  };

  static constexpr std::size_t kNobody = wire::Gate::kSeats;

  // The gate starts shut, and ends with no seat held.
  explicit Gatekeeper(std::unique_ptr<GateSite> site);
  ~Gatekeeper();

  wire::GateAddress address() const { return site_->address(); }
  std::size_t seats() const { return seats_; }
  Rank rank_at(std::size_t seat) const { return site_->rank_at(seat); }
  std::size_t seat_of(Rank rank) const;
  bool is_used_by(std::size_t seat) const;

  // Once this returns no rank locks or writes, though holders may still flush and unlock. `dead` is
  // the seat of a rank that has ended.
  void shut(std::size_t dead = kNobody);
  void open(const Terms& terms);

  // What ranks did while it was open, to be asked for in this order.
  bool has_newcomers() const { return (found_ & wire::Gate::kAdmitted) != 0; }
  // Whether one of them has had a lock, even if it has gone.
  bool had_lock() { return gate_.was_locked.exchange(false); }
  // Whether one of them may have had no lock, and so no seat.
  bool had_lockless() const { return gate_.had_lockless.load(); }
  // Calls `take` with the seat, the request and a sight of each holder that was not known.
  template <class Take>
  void meet_newcomers(Take take);
  // A frame with this stamp, which is no later than `now`, was sent after the others had gone.
  Time left_by(Time now) const;
  // Calls `take` with the seat, the round and the run of each write, oldest first. Here and in the
  // interrupted write, an empty run stands for one that makes no sense.
  template <class Take>
  void read_log(Take take) const;
  std::optional<Interrupted> interrupted_write() const;
  std::size_t occupant() const;
  // That write has been recorded, and its rank may go on.
  void finished();

  Sight look(std::size_t seat) const { return sight_of(seat, gate_.seats[seat].state.load()); }
  // Where its rank has written with no exclusive lock since the last call. The gate must be shut.
  Stretch take_written(std::size_t seat, wire::Effect effect) {
    wire::Seat::Written& written = gate_.seats[seat].written(effect);
    const std::int64_t end = written.end.load(std::memory_order_relaxed);
    if (end == 0) return {};
    written.end.store(0, std::memory_order_relaxed);
    return {std::max<std::int64_t>(written.begin.load(std::memory_order_relaxed), 0), end};
  }
  // Gives a seat to an epoch that the engine has granted, if that is possible now.
  std::optional<Sight> offer(std::size_t seat, wire::EpochId epoch, wire::Mode mode);
  // Takes a known epoch's seat away. Returns how it was.
  Sight vacate(std::size_t seat);

 private:
  Sight sight_of(std::size_t seat, std::uint64_t state) const;
  std::optional<wire::Lock> get_to_know(std::size_t seat, Sight& sight);

  const std::unique_ptr<GateSite> site_;
  wire::Gate& gate_;
  const std::size_t seats_;
  std::uint64_t found_ = 0;  // the word, when the gate was shut
  std::size_t dead_ = kNobody;
  std::optional<std::int64_t> recalled_;  // bytes of the occupant's piece
};

template <class Take>
void Gatekeeper::meet_newcomers(Take take) {
  for (std::size_t first = 0; first < seats_; first += 64) {
    for (std::uint64_t bits = gate_.present[first / 64].load(); bits != 0; bits &= bits - 1) {
      const std::size_t seat = first + std::countr_zero(bits);
      Sight sight;
      if (const auto lock = get_to_know(seat, sight)) take(seat, *lock, sight);
    }
  }
}

template <class Take>
void Gatekeeper::read_log(Take take) const {
  const std::uint64_t count = std::min(wire::Gate::Count::in(found_), wire::Gate::kLogEntries);
  for (std::uint64_t i = 0; i < count; ++i) {
    const wire::Gate::Entry entry = gate_.entry(found_, i);
    const std::size_t seat = entry.writer % wire::Seat::kRound;
    take(seat < seats_ ? seat : 0, wire::Seat::round_of(entry.writer),
         seat < seats_ ? entry.run : Run{});
  }
}

}  // namespace tidelock::protocol
