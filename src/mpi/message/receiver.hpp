// The receiving half of the message protocol: delivery, accepting offers and returning credit.
#pragma once

#include <unordered_map>
#include <unordered_set>

#include "mpi/message/frames.hpp"
#include "mpi/message/matcher.hpp"
#include "mpi/port/by_rank.hpp"

namespace tidelock::mpi::message {

// Fills in an empty status.
inline void describe(MPI_Status& status, const Envelope& envelope, std::int64_t bytes) {
  status.MPI_SOURCE = envelope.source;
  status.MPI_TAG = static_cast<int>(envelope.tag);
  set_status_bytes(status, bytes);
}

inline MPI_Status status_of(const Envelope& envelope, std::int64_t bytes) {
  MPI_Status status = kEmptyStatus;
  describe(status, envelope, bytes);
  return status;
}

class Receiver {
 public:
  void start(Receive& receive);
  // The oldest arrival that a receive with this envelope would match.
  Arrival* find(const Envelope& wanted);
  // For a matched probe, and then its receive. In between the sender cannot cancel.
  std::unique_ptr<Arrival> claim(const Envelope& wanted);
  void deliver_claimed(Receive& receive, const Arrival& arrival);
  void forget(Receive& receive);
  void drop_offer(std::uint64_t offer);
  void forget_peer(Rank failed) { debts_.erase(failed); }
  std::vector<Receive*> unfinished();
  Matcher& matcher() { return matcher_; }

  void close_collective_channel(ContextId context, std::uint64_t first_tag);
  // Drops the messages of a communicator that has ended, and later ones if `stragglers`.
  void close(ContextId context, bool stragglers);

  void on_notice(const Notice& notice);
  void on_push(Rank source, const StreamFrame& frame);
  void on_abandoned(const StreamFrame& frame);
  void on_early(Rank source, const StreamFrame& frame, Bytes payload);
  void on_data(Rank source, const StreamFrame& frame, Bytes payload);
  void on_news();

 private:
  struct Debt {
    std::int64_t eager = 0;
    std::int64_t stream = 0;
  };

  struct OfferOf {
    using type = std::uint64_t;  // NOLINT(readability-identifier-naming)
    type operator()(const Arrival& arrival) const { return arrival.offer; }
  };

  // Gives `use` the arrival that find() would. Returns whether there was one.
  template <class Use>
  bool take_arrival(const Envelope& wanted, Use use);
  void deliver(Receive& receive, const Notice& notice);
  static void finish(Receive& receive);
  // Gives it to a posted receive, or drops it. False if it has to be kept.
  bool dispose_of(const Notice& notice);
  void fill(std::uint64_t offer, Bytes payload);
  void accept(Receive& receive, const Notice& notice);
  bool unwanted(const Envelope& envelope) const;
  template <class Predicate>
  std::int64_t drop_arrivals(Predicate predicate);
  void repay(const Notice& notice);
  void repay(Rank peer, FrameKind kind, std::int64_t bytes);

  Matcher matcher_;
  std::unordered_map<std::uint64_t, Receive*> streams_;  // by offer
  // Offers that may yet be pushed or withdrawn, once any early bytes have come.
  boost::intrusive::set<Arrival, boost::intrusive::key_of_value<OfferOf>,
                        boost::intrusive::constant_time_size<false>>
      offers_;
  // By sender: an offer whose early bytes are still coming. Nothing can overtake it meanwhile.
  std::unordered_map<Rank, std::unique_ptr<Arrival>> incomplete_;
  port::ByRank<Debt> debts_;                   // credit not yet returned
  std::unordered_set<std::uint64_t> claimed_;  // offers that wait for an answer
  std::unordered_set<ContextId> closed_;
  std::unordered_map<ContextId, std::uint64_t> closed_to_collectives_;  // from this tag on
};

// Never destroyed, because transfers may outlive any static object.
inline Receiver& receiver = *new Receiver;

}  // namespace tidelock::mpi::message
