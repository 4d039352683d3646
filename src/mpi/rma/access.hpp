// This rank's dealings with one target of one window: its epoch there, as the origin sees it.
#pragma once

#include "base/clock.hpp"
#include "base/fifo.hpp"
#include "mpi/datatype/cursor.hpp"
#include "mpi/message/request.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/rma/shortcut.hpp"

namespace tidelock::mpi::rma {

struct CountedReport {
  wire::ReportId id = 0;
  Rank origin = 0;
  int cause = 0;
  std::vector<wire::Range> ranges;
};

// Where the bytes of one Data record go.
struct Destination {
  void* base = nullptr;
  DatatypePtr type;
  Cursor cursor;
};

class Access final : Shortcut::Reader {
 public:
  Access(ContextId window, int target, Rank peer);
  ~Access();
  Access(const Access&) = delete;
  Access& operator=(const Access&) = delete;

  // Null unless that epoch is open.
  static Access* of(wire::EpochId epoch);
  // Hands a reply to its epoch, and news to every epoch.
  static void route(const wire::Record& record);
  static void route_news();

  // Asks for the lock, without hurry. The epoch is over at once if the target cannot be used.
  void open(wire::Mode mode, bool direct);
  // Leaves the epoch, and keeps its error. Tells the target, unless an unlock or an error has.
  void close();
  bool is_open() const { return open_; }
  wire::EpochId id() const { return id_; }
  wire::Mode mode() const { return mode_; }
  bool granted() const { return acked_ > 0; }
  bool quiet() const { return acked_ == issued_; }

  // The class of the error that ended the epoch, or MPI_SUCCESS.
  int error() const { return error_; }
  void forget_error() { error_ = MPI_SUCCESS; }
  void check() {
    if (error_ != MPI_SUCCESS) [[unlikely]] {
      throw told();
    }
  }
  // The error, for the program, which has then been told of the report that caused it.
  Error told();

  // Waits until a record may be sent that asks for `asked` bytes, and counts both. The call has
  // `later` bytes to go after that.
  void spend(std::size_t record, std::size_t asked, std::size_t later) {
    const std::size_t bytes = record + asked;
    const std::size_t planned = bytes + later;
    if (issued_ + planned > ask_at_) [[unlikely]] {
      earn(bytes, planned);
    }
    issued_ += bytes;
    asked_ += asked;
  }
  void wrote() { unconfirmed_ = true; }
  void expect(Destination destination) { reads_.push(std::move(destination)); }
  // Completes the request once all that was issued so far has been applied.
  void watch(RequestPtr request);

  // Sends a sync, without hurry, unless the epoch is over.
  wire::Ticket sync(wire::Purpose purpose);
  // Returns once the sync is acknowledged or the epoch is over.
  void await(wire::Ticket ticket) {
    await_that([&] { return acked_ >= ticket || error_ != MPI_SUCCESS; });
  }
  template <class Done>
  void await_that(Done done) {
    port::hurry();
    if (!done()) port::wait();
    for (Time nudged{}; !done(); port::wait()) nudge(nudged);
  }
  // After await(): the sync's error, if any. Success of a flush is final, and its writes are saved.
  std::optional<Error> conclude(wire::Ticket ticket, wire::Purpose purpose);
  // Each tries to do without the engine, and returns whether it did.
  bool hold_unaided();
  bool let_go_unaided();
  bool run_unaided(wire::Ticket unlock);
  bool may_run_unaided() const { return shortcut && shortcut->can_run() && synced_ == 0; }

  // Whether its machine may have slept through an expulsion since the epoch began. The unlock of
  // such an epoch waits for a sign of life, so that a lost lock is known to have been reclaimed.
  bool is_old() const { return far_ && read_clock() - opened_at_ >= kOld; }

  // All three steps. Throws the error.
  void complete(wire::Purpose purpose);

  // Returns the class of the error that a new epoch would meet at once.
  int obstacle(wire::Mode mode) const;
  Error describe(int error_class) const;

  const ContextId window;
  const int target;
  const Rank peer;

  bool used = false;  // since the last flush_all
  wire::ReportId seen = 0;
  wire::ReportId counted = 0;  // in this epoch
  std::vector<CountedReport> reports;
  std::optional<wire::Geometry> geometry;
  std::optional<Shortcut> shortcut;
  bool shortcut_sought = false;

 private:
  static constexpr Time kOld = 3s;  // less than the least --expel-after

  struct Watcher {
    wire::Ticket ticket;
    RequestPtr request;
  };

  void earn(std::size_t bytes, std::size_t planned);
  void nudge(Time& nudged) const;
  bool confirm(wire::Ticket ticket);
  void on_reply(const wire::Record& record);
  void on_news();
  void fetched(Bytes packed) override;
  void on_ack(const wire::Ack& ack);
  void on_over(const wire::Over& over);
  void end(int error_class);
  Error rejection();

  const bool far_;
  Time opened_at_{};
  wire::EpochId id_;
  wire::Mode mode_{};
  std::uint32_t era_ = 0;
  bool open_ = false;
  bool direct_ = false;
  bool at_target_ = false;  // the target may still have the epoch, and nothing will end it there
  bool unconfirmed_ = false;
  bool unlocking_ = false;
  bool kept_ = false;  // the target has the unlocked epoch, and waits for its release
  bool untold_silence_ = false;
  int error_ = MPI_SUCCESS;
  wire::ReportId unseen_ = 0;
  std::uint64_t rejected_ = 0;
  std::optional<std::uint64_t> cut_;  // of a revocation

  std::uint64_t lock_position_ = 0;  // in the outbox
  bool holding_unaided_ = false;

  wire::Ticket asked_ = 0;  // the part of issued_ that comes back
  wire::Ticket issued_ = 0;
  wire::Ticket synced_ = 0;
  wire::Ticket acked_ = 0;
  wire::Ticket ask_at_ = 0;  // up to here, spending needs no thought
  Fifo<Destination> reads_;
  Fifo<Watcher> watchers_;
};

}  // namespace tidelock::mpi::rma
