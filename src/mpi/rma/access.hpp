// This rank's dealings with one target of one window. It hosts the protocol's OriginEpoch: it sends
// that one's records or uses the target's gate, waits, and turns the outcome into MPI's terms.
#pragma once

#include <boost/intrusive/list.hpp>

#include "base/clock.hpp"
#include "base/fifo.hpp"
#include "mpi/datatype/cursor.hpp"
#include "mpi/message/request.hpp"
#include "mpi/port/waiting.hpp"
#include "mpi/port/watch.hpp"
#include "mpi/rma/intent.hpp"
#include "mpi/rma/local_gate.hpp"
#include "protocol/origin/origin_epoch.hpp"
#include "protocol/timing.hpp"
#include "wire/ranges.hpp"

namespace tidelock::mpi::rma {

struct CountedReport {
  wire::ReportId id = 0;
  Rank origin = 0;
  int cause = 0;
  bool is_spoiled = false;  // by a plain store into its ranges
  wire::RangeList ranges;
};

// Where the bytes of one Data record go.
struct Destination {
  void* base = nullptr;
  DatatypePtr type;
  Cursor cursor;
  port::python::Owner owner;  // of the buffer, if this is the last record of its call
};

class Access {
 public:
  // Other input often ends a short wait, and each nudge would wake the worker once more.
  static constexpr Time kFirstNudge = 50ms;

  // One call's wait for a sync. It gets its result even if another thread ends the epoch.
  class Completion : public boost::intrusive::list_base_hook<
                         boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Completion(Access& access, wire::Purpose purpose);
    void await() {
      access_.await_that([&] { return !is_linked() || access_.epoch.has_reached(call_.ticket); });
    }
    // Its success is to retire the reports that the epoch has counted.
    void repair() { call_.repaired = access_.epoch.counted(); }
    // After await().
    std::optional<Error> conclude();
    // The same, for a call that completes all targets.
    std::optional<Error> conclude_among_all();
    // Waits, and throws the error, for a call that completes this target alone.
    void finish();

   private:
    friend Access;
    bool confirm();

    Access& access_;
    protocol::OriginEpoch::Call call_;
    std::optional<Error> result_;  // once the epoch is closed
  };

  // Marks a call that may wait, and so let other threads in, with part of its operation issued. A
  // flush that came between the parts would save only some of them, so it waits for the call.
  class UnderWay {
   public:
    explicit UnderWay(Access& access) : access_(access) { ++access.calls_under_way_; }
    ~UnderWay() {
      if (--access_.calls_under_way_ == 0 && access_.waiting_for_calls_ != 0) port::wake_threads();
    }
    UnderWay(const UnderWay&) = delete;
    UnderWay& operator=(const UnderWay&) = delete;

   private:
    Access& access_;
  };

  Access(ContextId window, int target, Rank peer);
  ~Access();
  Access(const Access&) = delete;
  Access& operator=(const Access&) = delete;

  // Null unless that epoch is open.
  static Access* of(wire::EpochId epoch);
  // Hands a reply to its epoch, and news to every epoch.
  static void route(const wire::Record& record);
  static void route_news();
  // Returns whether an epoch has stopped waiting.
  static bool route_overtaking(ContextId window);
  // Rises whenever an epoch of this rank is found to have lost its lock.
  static std::uint64_t losses_heard();

  // Takes the lock in the gate, or else asks for it without hurry.
  void open(wire::Mode mode, bool direct);
  // Opens a shared epoch that has failed already.
  void open_as_lost();
  // Fails the epoch with MPIX_ERR_LOCK_LOST, and frees its lock. Unsaved writes leave a report.
  void give_up();
  // Leaves the epoch, and keeps its error. Tells the target, unless an unlock or an error has.
  void close();
  // The same, for an epoch that the program may never have unlocked. That leaves a report.
  void leave_without_unlock();
  // The program has begun the unlock. Once that is over, the epoch needs no intent.
  void note_begun_unlock();
  bool has_begun_unlock() const { return has_begun_unlock_; }
  void leave_intent() {
    if (intent != nullptr) std::exchange(intent, nullptr)->leave();
  }
  // Returns once nothing that the epoch has issued can still land. It gives up a place in a queue.
  void let_records_arrive();
  bool is_open() const { return epoch.is_open(); }
  // Whether the calling thread opened the epoch. Only for a program with threads.
  bool is_callers() const;
  wire::EpochId id() const { return epoch.id(); }
  wire::Mode mode() const { return epoch.lock().mode; }
  bool is_far() const { return epoch.lock().far != 0; }

  // The class of the error that ended the epoch, or MPI_SUCCESS.
  int error() const;
  // The same, or else the class of a rejected operation. The calling thread has then had it.
  int hand_over_error();
  void check() {
    if (epoch.failed()) [[unlikely]] {
      throw told();
    }
  }
  // The error, for the program, which has then been told of the report that caused it.
  Error told();
  // Returns the class of the error that a new epoch would meet at once.
  int obstacle(wire::Mode mode) const;
  Error describe(int error_class) const;

  // Comes before an operation, so that overlapping calls cannot keep a flush waiting for ever.
  void give_way_to_flushes() const {
    port::wait_until([&] { return waiting_for_calls_ == 0; });
  }
  // Waits until no other thread has a call under way.
  void await_calls();
  // Must come before any record of the epoch is sent.
  void announce() {
    if (const auto lock = epoch.announce(gate.has_value())) port::post(peer, *lock);
  }
  // Waits until a record may be sent that asks for `asked` bytes, and counts both. The call has
  // `later` bytes to go after that.
  void spend(std::size_t record, std::size_t asked, std::size_t later) {
    if (gate) announce();
    const std::size_t bytes = record + asked;
    if (!epoch.has_ample_credit(bytes + later)) [[unlikely]] {
      earn(bytes, bytes + later);
    }
    epoch.spend(bytes);
  }
  void expect(Destination destination) { reads_.push(std::move(destination)); }
  void keep_until_read(port::python::Owner owner) {
    if (!reads_.empty() && !reads_.back().owner) reads_.back().owner = std::move(owner);
  }
  // Completes the request once all that was issued so far has been applied. It fails if there are
  // more rejections by then than the `rejected` from before its operation.
  void watch(RequestPtr request, std::uint64_t rejected);
  bool has_requests() const { return !watchers_.empty(); }

  void set_outside_news(bool is_allowed) {
    epoch.waive_question(!is_allowed);
    std::atomic<bool>& for_engine = port::channel.page->allows_outside_news;
    if (is_allowed && !for_engine) for_engine = true;
  }

  // Whether the next operation may be tried in the gate.
  bool may_use_gate() { return gate && epoch.may_use_gate() && gate->reaches_window(); }
  void wrote_in_gate() { epoch.wrote(), owner_untold_ = true; }
  // Completes the epoch's operations without the engine, if it can. The caller has polled.
  bool complete_in_gate(wire::Purpose purpose) {
    if (gate) gate->end_row();
    const bool completed = gate && !would_split_a_call(purpose) &&
                           !(has_new_lock && purpose == wire::Purpose::kFlush) &&
                           epoch.complete_in(gate->user(), purpose);
    tell_owner();
    return completed;
  }
  // Ends the target's MPIX_Win_await, if this rank may have written without the engine.
  void tell_owner() {
    if (epoch.lock().direct != 0 && (peer != port::channel.rank || port::Entry::threaded)) {
      std::atomic_thread_fence(std::memory_order_seq_cst);  // leaving a gate has done this already
    } else if (!owner_untold_) {
      return;
    }
    owner_untold_ = false;
    if (owner_ == nullptr) owner_ = &port::mailbox_of(peer);
    owner_->written(window);
    if (owner_->origins.note_writes(as_origin_) && owner_->origins.is_met())
      owner_->wake(wire::Mailbox::kForInput);
  }

  // Sends a sync, without hurry, unless the epoch is over. It may wait: see UnderWay.
  void sync(wire::Purpose purpose, bool is_unhurried = false);
  // Sends one, and returns once it is acknowledged or the epoch is over.
  void reach(wire::Purpose purpose) { Completion(*this, purpose).await(); }
  // Completes this target's operations, and throws their error. An unlock needs close() as well.
  void complete(wire::Purpose purpose) { Completion(*this, purpose).finish(); }
  template <class Done>
  void await_that(Done done) {
    port::hurry();
    if (done()) return;
    port::Waiting waiting(peer);
    for (Time due = read_clock() + kFirstNudge; port::wait(), !done();) {
      nudge(due);
      waiting.note(port::undescribed);
    }
  }
  // For a wait for the target's answer. Does nothing before `due`, which it moves on.
  void nudge(Time& due) const;
  bool is_due(wire::Purpose purpose);

  // Whether its machine may have slept through an expulsion since the epoch began. The unlock of
  // such an epoch waits for a sign of life, so that a lost lock is known to have been reclaimed.
  bool is_old() const { return is_far() && read_clock() - opened_at_ >= timing::kOldEpoch; }
  Time opened_at() const { return opened_at_; }  // if it is far

  const ContextId window;
  const int target;
  const Rank peer;

  protocol::OriginEpoch epoch;
  std::optional<LocalGate> gate;
  Intent* intent = nullptr;     // while it counts as an exclusive epoch there
  bool has_new_lock = false;    // which check_new_locks() has yet to judge
  Time* first_grant = nullptr;  // of MPI_Win_lock_all's locks, which a new lock's grant lowers
  // What the target's engine said in its first answer under a new lock.
  Time locked_since = Time::max();
  std::optional<Time> exclusive_until;
  bool overlaps = false;        // see overlap.hpp
  bool has_filled_log = false;  // of the gate, since the last MPI_Win_flush
  bool gate_sought = false;
  bool loss_told = false;  // of its segment of a shared window, by MPI_Win_lock_all
  std::vector<CountedReport> reports;
  std::optional<wire::Geometry> geometry;

 private:
  struct Watcher {
    wire::Ticket ticket;
    std::uint64_t rejected;
    RequestPtr request;
  };

  bool would_split_a_call(wire::Purpose purpose) const {
    return calls_under_way_ != 0 && purpose != wire::Purpose::kProgress;
  }
  protocol::Outlook outlook() const;
  void earn(std::size_t bytes, std::size_t planned);
  void on_reply(const wire::Record& record);
  void settle_requests();
  Error rejection() const;

  const std::uint64_t slot_;
  const wire::OriginBits as_origin_ = wire::bit_of_origin(window, port::my_rank());
  Time opened_at_{};
  std::uint64_t opened_by_ = 0;
  wire::Mailbox* owner_ = nullptr;  // the target's
  bool owner_untold_ = false;       // of a write in the gate
  std::uint64_t last_record_ = 0;   // of an epoch that the engine may still have, in the outbox
  bool has_begun_unlock_ = false;
  int calls_under_way_ = 0;
  int waiting_for_calls_ = 0;  // threads
  Fifo<Destination> reads_;
  Fifo<Watcher> watchers_;
  boost::intrusive::list<Completion, boost::intrusive::constant_time_size<false>> completions_;
};

}  // namespace tidelock::mpi::rma
