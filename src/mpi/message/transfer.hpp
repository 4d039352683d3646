// One send or one receive. Each can live on the stack or inside another object, allocates nothing
// for a small message, and can be started again once it is done.
//
// A transfer fails only if its own peer has failed or is cut off, its context is revoked, this
// rank is expelled, or a wait finds its peer in MPI_Finalize. start() never throws, waits or polls,
// and the transfer may be done on return.
// Destroying an unfinished transfer abandons it.
#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <cstdint>
#include <memory>
#include <optional>

#include "mpi/datatype/cursor.hpp"
#include "mpi/message/envelope_queue.hpp"
#include "mpi/message/loan.hpp"
#include "mpi/message/request.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi::message {

inline constexpr Rank kAnyPeer = ~Rank{0};
inline constexpr std::uint64_t kAnyTag = ~std::uint64_t{0};

struct Route {
  Envelope envelope;
  Rank peer;  // job rank
};

// Routes on a communicator's collective channel. `peer` is the job rank of a member of either
// group, and `tag` is anything but kAnyTag.
inline Route collective_to(const Comm& comm, Rank peer, std::uint64_t tag) {
  return {{comm.context, tag, static_cast<std::int32_t>(port::my_rank()), Channel::kCollective},
          peer};
}
inline Route collective_from(const Comm& comm, Rank peer, std::uint64_t tag) {
  return {{comm.context, tag, static_cast<std::int32_t>(peer), Channel::kCollective}, peer};
}
// Drops every message that has arrived on the channel, or ever will, from that tag on.
void close_collective_channel(const Comm& comm, std::uint64_t first_tag);

// Why nothing can be exchanged on `context` with `peer` (which may be kAnyPeer), if that is so.
std::optional<Error> obstacle(ContextId context, Rank peer);
// The same for MPI_ANY_SOURCE, where a failed member counts until it is acknowledged.
std::optional<Error> wildcard_obstacle(const Comm& comm);

port::Awaited awaited_on(const Route& route, port::Activity activity);

class Transfer : public Request {
 public:
  // Fails an unfinished transfer. Its buffer is never touched again.
  void abort(Error error);
  void do_without(Rank finalized_peer) override;

  // Linked if it is long enough to need the deputy, and perhaps for a while after it is done.
  boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>
      among_long;

 protected:
  virtual void withdraw() = 0;
  void prepare(const Route& route, std::int64_t count, const Datatype& type);
  // Points the cursor at a new `shelter_`, which has room for the rest of the message.
  void open_shelter(void* buffer);

  struct Shelter {
    void* buffer;   // the program's
    Cursor cursor;  // how far the transfer had come in it
    std::unique_ptr<std::byte[]> bytes;
  };

  Route route_{};
  Cursor cursor_;
  DatatypePtr type_;
  std::uint64_t id_ = 0;  // while it takes part in a rendezvous
  std::unique_ptr<Shelter> shelter_;
};

class Send : public Transfer, public boost::intrusive::list_base_hook<> {
 public:
  enum class Mode : std::uint8_t { kStandard, kSynchronous };

  ~Send() override { Send::withdraw(); }

  void start(const Route& route, const void* buffer, std::int64_t count, const Datatype& type,
             Mode mode = Mode::kStandard);
  void start(const Route& route, Bytes bytes);
  void cancel() override;
  // Has a test or wait complete it without the receiver, which then gets the rest from a copy.
  void end_locally() { must_end_locally_ = true; }
  void refresh() override;
  void shelter() override;
  void on_free() override;
  port::Awaited awaited() const override { return awaited_on(route_, port::Activity::kSend); }

 private:
  friend class Sender;
  enum class Offer : std::uint8_t { kOpen, kBeingWithdrawn, kMatched };

  void withdraw() final;
  void copy_to_shelter();

  const void* buffer_ = nullptr;
  // Linked while only a lack of credit keeps it from leaving.
  boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>
      unpaid_;
  Lender lender_;
  Offer offer_ = Offer::kOpen;
  bool must_end_locally_ = false;
  std::int64_t wanted_ = 0;  // bytes that the receiver still expects
};

struct Arrival;

// `status` gives the number of bytes received. A longer message fails with MPI_ERR_TRUNCATE.
class Receive : public Transfer {
 public:
  Receive() {}  // NOLINT(modernize-use-equals-default): it would be cleared first, slowly
  ~Receive() override { Receive::withdraw(); }

  // With kAnyPeer, `comm` must be set.
  void start(const Route& route, void* buffer, std::int64_t count, const Datatype& type);
  void start(const Route& route, MutableBytes bytes);
  // Receives a message that a matched probe has taken.
  void start(const Arrival& arrival, void* buffer, std::int64_t count, const Datatype& type);
  void cancel() override;
  std::optional<Error> interruption() override;
  void shelter() override;
  void prepare_status() override { leave_shelter(); }
  void on_free() override { leave_shelter(); }
  bool is_the_programs() const;
  port::Awaited awaited() const override { return awaited_on(route_, port::Activity::kReceive); }

 private:
  friend class Receiver;
  friend class Matcher;
  void withdraw() final;
  void leave_shelter();

  void* buffer_ = nullptr;
  EnvelopeQueue<Receive>::Link link_;  // while it is posted
  std::uint64_t order_ = 0;            // of posting
  std::int64_t message_bytes_ = 0;
  std::int64_t expected_ = 0;  // bytes of a rendezvous that are still to come
};

}  // namespace tidelock::mpi::message
