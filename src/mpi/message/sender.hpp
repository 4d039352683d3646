// The sending half of the message protocol: credit, offers and streams.
#pragma once

#include <boost/intrusive/list.hpp>
#include <unordered_map>
#include <unordered_set>

#include "mpi/message/frames.hpp"
#include "mpi/message/transfer.hpp"

namespace tidelock::mpi::message {

class Sender {
 public:
  void start(Send& send, Send::Mode mode);
  void cancel(Send& send);
  void forget(Send& send);

  void on_accept(Rank source, const StreamFrame& frame);
  void on_cancelled(const StreamFrame& frame);
  void on_credit(Rank source, const StreamFrame& frame);
  void on_news();

 private:
  struct Peer {
    std::int64_t eager_credit = kEagerCredit;
    std::int64_t stream_credit = kStreamCredit;
    boost::intrusive::list<Send> accepted;
  };

  void stream(Peer& peer);
  static std::int64_t send_piece(Send& send, FrameKind kind);
  void finish(Send& send);

  std::unordered_map<Rank, Peer> peers_;
  std::unordered_map<std::uint64_t, Send*> offers_;  // until their last byte has left
  std::unordered_set<std::uint64_t> withdrawn_;      // offers whose receiver may yet return
  std::uint64_t offers_made_ = 0;
};

// Never destroyed, because transfers may outlive any static object.
inline Sender& sender = *new Sender;

}  // namespace tidelock::mpi::message
