// A rank's side of one gate. Nothing here waits, and the rank may stop or die at any instruction.
//
// A lock is begin_lock() and leave(). A write is begin_write(), guarded stores, log() and leave().
// A plain read is begin_read() and a check of its result, and keeps nobody out.
#pragma once

#include <bit>

#include "base/invariant.hpp"
#include "protocol/link/lease_clock.hpp"
#include "wire/gate.hpp"

namespace tidelock::protocol {

class GateUser {
  using Gate = wire::Gate;
  using Seat = wire::Seat;

 public:
  // After any but kYes, the rank is outside and has changed nothing.
  enum class Answer : std::uint8_t {
    kYes,
    kSoon,      // others of this machine are in the way
    kUnlikely,  // those of other machines are
    kLogFull,   // until the engine has been here
    kNo,        // only the engine can say why
  };
  enum class Unlocked : std::uint8_t { kNotHeld, kQuietly, kKnownToEngine };

  // Stands for an epoch that needs no lock.
  static constexpr wire::EpochId kLockless = 0;

  GateUser(Gate& gate, const wire::GateAddress& address, std::size_t seat,
           const std::atomic<Time>& latest_stamp)
      : gate_(gate),
        seat_(gate.seats[seat]),
        latest_stamp_(latest_stamp),
        token_(address.token),
        index_(seat),
        seats_(static_cast<int>(address.seats)) {}

  int seats() const { return seats_; }
  // Zero if no report is open.
  wire::ReportId newest_report() const { return gate_.newest_report.load(); }

  // Differs between two refusals if others have come and gone in between.
  std::uint64_t obstacle() const { return obstacle_; }

  Answer begin_lock(const wire::Lock& lock);

  // Whether the epoch may still act here.
  bool holds(wire::EpochId epoch) {
    count_use();
    return is_open_to(epoch);
  }
  // Saves the epoch's writes, unless the engine has taken its seat first.
  bool save(wire::EpochId epoch) {
    return change_seat(epoch, [](std::uint64_t state) { return state + Seat::kRound; }) != 0;
  }
  Unlocked unlock(wire::EpochId epoch) {
    raise_to(gate_.stamp_at_unlock, latest_stamp_.load());
    const std::uint64_t was = change_seat(epoch, Seat::vacated);
    if (was == 0) return Unlocked::kNotHeld;
    return (was & Seat::kKnown) != 0 ? Unlocked::kKnownToEngine : Unlocked::kQuietly;
  }

  // For a read that keeps writers out.
  Answer enter(wire::EpochId epoch) { return enter(epoch, 0); }
  // For a write of at most these runs, which may read first. The Stage must be clear.
  Answer begin_write(wire::EpochId epoch, std::span<const Run> written, wire::Effect effect);
  // Inside: whether a write may matter to a report, even if it needs no saving.
  bool must_log() const { return (next_ & (Gate::kKeepLog | Gate::Count::kMask)) != 0; }
  // Where the next entry of the log will go.
  const Gate::Entry& next_entry() const { return gate_.entry(next_, Gate::Count::in(next_)); }
  // Once the Stage's progress covers all these runs.
  void log(std::span<const Run> runs);
  // A store may start only while the word, but for kWanted, has this value.
  std::uint64_t permit() const { return word_; }
  // Returns false if the engine has fenced the rank. Only what its Stage counts has then happened.
  bool leave() {
    if (commit(next_ & ~Gate::kOccupancy)) [[likely]] {
      return true;
    }
    give_way();
    return false;
  }
  // After such a false: whether the engine still needs the Stage.
  bool is_detained();

  // Tells whether the bytes that have been read since it was made count.
  class Reading {
   public:
    bool operator()() const {
      std::atomic_thread_fence(std::memory_order_acquire);
      return (word_->load(std::memory_order_acquire) & kWriting) == begun_ &&
             right_->load(std::memory_order_acquire) == had_;
    }

   private:
    friend GateUser;
    const std::atomic<std::uint64_t>* word_;
    std::uint64_t begun_;
    const std::atomic<std::uint64_t>* right_;  // the seat's state, or the gate's token
    std::uint64_t had_;
  };
  // Null while a write is under way, if the epoch may not act here, or if it has no seat and
  // must enter so that the engine will know of it.
  [[gnu::always_inline]] std::optional<Reading> begin_read(wire::EpochId epoch) {
    count_use();
    Reading reading;
    reading.word_ = &gate_.word;
    const std::uint64_t word = gate_.word.load(std::memory_order_acquire);
    if (epoch == kLockless && ((word & Gate::kAdmitted) == 0 || !had_lockless()))
      return std::nullopt;
    reading.begun_ = word & kWriting;
    reading.right_ = epoch == kLockless ? &gate_.token : &seat_.state;
    reading.had_ = reading.right_->load(std::memory_order_acquire);
    const bool may = epoch == kLockless ? reading.had_ == token_ : is_mine(reading.had_, epoch);
    if (!may || (reading.begun_ & (Gate::kWanted | Gate::kArmed)) != 0) return std::nullopt;
    return reading;
  }

 private:
  static constexpr std::uint64_t kWriting = Gate::kWanted | Gate::kArmed | Gate::Writes::kMask;

  enum class Others : std::uint8_t { kNone, kCompatible, kInTheWay };

  bool had_lockless() const { return gate_.had_lockless.load(); }
  void count_use() {
    seat_.uses.store(seat_.uses.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }
  bool is_open_to(wire::EpochId epoch) const {
    if (epoch == kLockless) return gate_.token.load(std::memory_order_acquire) == token_;
    return is_mine(seat_.state.load(std::memory_order_acquire), epoch);
  }
  bool is_mine(std::uint64_t state, wire::EpochId epoch) const {
    return (state & Seat::kHeld) != 0 && seat_.epoch.load(std::memory_order_relaxed) == epoch;
  }
  // Returns the state before, or 0 if the seat is not the epoch's.
  template <class Change>
  std::uint64_t change_seat(wire::EpochId epoch, Change change) {
    std::uint64_t state = seat_.state.load(std::memory_order_acquire);
    do {
      if (!is_mine(state, epoch)) return 0;
    } while (!seat_.state.compare_exchange_weak(state, change(state)));
    return state;
  }

  Answer step_in(std::uint64_t flags) {
    std::uint64_t seen = gate_.word.load(std::memory_order_relaxed);
    obstacle_ = seen;
    if ((seen & (Gate::kWanted | Gate::kOccupancy)) != 0) [[unlikely]] {
      return (seen & Gate::kFenced) != 0 ? Answer::kUnlikely : Answer::kSoon;
    }
    const std::uint64_t writes = Gate::Writes::in(seen) + ((flags & Gate::kArmed) != 0 ? 1 : 0);
    word_ = next_ = Gate::Writes::set(Gate::Occupant::set(seen, index_ + 1), writes) | flags;
    return gate_.word.compare_exchange_strong(seen, word_) ? Answer::kYes : Answer::kSoon;
  }
  Answer enter(wire::EpochId epoch, std::uint64_t flags) {
    if (epoch == kLockless) {
      flags |= Gate::kAdmitted;  // it has no seat that would show it
      if (!had_lockless()) gate_.had_lockless.store(true);
    }
    if (const Answer answer = step_in(flags); answer != Answer::kYes) return answer;
    return holds(epoch) ? Answer::kYes : back_out(Answer::kNo);
  }
  bool commit(std::uint64_t word) {
    std::uint64_t seen = word_;
    const bool done = gate_.word.compare_exchange_strong(seen, word) ||
                      (seen == (word_ | Gate::kWanted) &&
                       gate_.word.compare_exchange_strong(seen, word | Gate::kWanted));
    if (done) word_ = word;
    return done;
  }
  Answer back_out(Answer answer);
  bool is_only_for_engine(std::span<const Run> runs) const;
  // Only a fenced rank races with the engine here, and that one stores nothing.
  static void widen(Seat::Written& written, std::span<const Run> runs) {
    Stretch bytes;
    if (const std::int64_t end = written.end.load(std::memory_order_relaxed); end != 0)
      bytes = {written.begin.load(std::memory_order_relaxed), end};
    for (const Run& run : runs) bytes.cover(run.stretch());
    written.begin.store(bytes.begin, std::memory_order_relaxed);
    written.end.store(bytes.end, std::memory_order_relaxed);
  }
  void give_way();
  Others others_for(wire::Mode mode, bool inside);
  bool is_saved(const Gate::Entry& entry) const {
    const std::uint64_t state = gate_.seats[entry.writer % Gate::kSeats].state.load();
    return entry.writer < Seat::kRound || Seat::round_of(entry.writer) != Seat::round_of(state);
  }
  bool is_kept(const Run& run) const {
    return (word_ & Gate::kKeepLog) != 0 &&
           run.lowest() < gate_.kept_end.load(std::memory_order_relaxed) &&
           run.limit() > gate_.kept_begin.load(std::memory_order_relaxed);
  }

  Gate& gate_;
  Seat& seat_;
  const std::atomic<Time>& latest_stamp_;
  const std::uint64_t token_;
  const std::size_t index_;
  const int seats_;

  std::uint64_t obstacle_ = 0;

  // While inside.
  std::uint64_t word_ = 0;
  std::uint64_t next_ = 0;  // what leaving commits
  std::uint64_t writer_ = 0;
};

// Until the rank has left, the engine may read the log as it was. So new entries go where none was.
[[gnu::always_inline]] inline GateUser::Answer GateUser::begin_write(wire::EpochId epoch,
                                                                     std::span<const Run> written,
                                                                     wire::Effect effect) {
  if (const Answer answer = enter(epoch, Gate::kArmed); answer != Answer::kYes) return answer;
  if (gate_.engine_end.load(std::memory_order_relaxed) > 0) [[unlikely]] {
    if (is_only_for_engine(written)) return back_out(Answer::kNo);
  }
  const std::size_t runs = written.size();
  const std::uint64_t state = epoch == kLockless ? 0 : seat_.state.load(std::memory_order_relaxed);
  writer_ = Seat::round_of(state);
  if ((state & Seat::kExclusive) == 0) widen(seat_.written(effect), written);
  const std::uint64_t first = Gate::First::in(word_) % Gate::kLogEntries;
  const std::uint64_t count = Gate::Count::in(word_);
  std::uint64_t saved = 0;
  // A saved write that came before every unsaved one has rewritten nothing.
  while (saved < count && is_saved(gate_.entry(word_, saved)) &&
         !is_kept(gate_.entry(word_, saved).run)) {
    ++saved;
  }
  const bool rewinds = saved == count && first >= runs && first + count <= Gate::kLogEntries;
  next_ = Gate::Count::set(Gate::First::set(word_, rewinds ? 0 : first + saved), count - saved);
  if (count + runs <= Gate::kLogEntries) return Answer::kYes;
  return back_out(count - saved + runs > Gate::kLogEntries ? Answer::kLogFull : Answer::kSoon);
}

// An engine that sees an entry half extended takes these runs from the Stage in any case.
[[gnu::always_inline]] inline void GateUser::log(std::span<const Run> runs) {
  if (writer_ == 0 && !must_log()) return;
  std::uint64_t count = Gate::Count::in(next_);
  const std::uint64_t writer = writer_ + index_;
  for (const Run& run : runs) {
    Gate::Entry& last = gate_.entry(next_, count - 1);
    if (count > 0 && last.writer == writer && last.run.count == 1 && run.count == 1 &&
        run.offset >= last.run.offset && run.offset <= last.run.offset + last.run.length) {
      last.run.length = std::max(last.run.length, run.offset + run.length - last.run.offset);
    } else {
      Gate::Entry& entry = gate_.entry(next_, count++);
      entry.run.assign(run);
      entry.writer = writer;
    }
  }
  next_ = Gate::Count::set(next_, count);
}

}  // namespace tidelock::protocol
