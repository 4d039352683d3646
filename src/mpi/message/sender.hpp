// The sending half of the message protocol: credit, offers and streams.
#pragma once

#include <boost/intrusive/list.hpp>
#include <unordered_map>

#include "mpi/message/frames.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/by_rank.hpp"

namespace tidelock::mpi::message {

class Sender {
 public:
  // Sends a standard message as one frame, or returns false. Nothing may stand in its way.
  bool send_whole(const Route& route, const void* buffer, Cursor& cursor);
  // The same, even without credit, so that it needs no later call of this rank to arrive.
  void send_word(const Route& route, std::uint64_t word);
  void start(Send& send, Send::Mode mode);
  bool is_short_of_credit(Rank peer) { return peers_[peer].eager_credit < kEagerCredit * 3 / 4; }
  void cancel(Send& send);
  // Moves what is left of a sheltered send to `heir`, which is new.
  void hand_over(Send& send, Send& heir);
  void forget(Send& send);
  void forget_peer(Rank failed) { peers_.erase(failed); }

  void on_accept(Rank source, const StreamFrame& frame);
  void on_claimed(const StreamFrame& frame);
  void on_withdrawal_done(std::uint64_t id, bool is_being_matched);
  void on_stop(const StreamFrame& frame);
  void on_credit(Rank source, const StreamFrame& frame);
  void on_news();

 private:
  struct Peer {
    std::int64_t eager_credit = kEagerCredit;
    std::int64_t stream_credit = kStreamCredit;
    std::int64_t lead = 0;  // bytes of collectives since the last that waited for its receive
    boost::intrusive::list<Send> accepted;
    boost::intrusive::list<
        Send, boost::intrusive::member_hook<Send, decltype(Send::unpaid_), &Send::unpaid_>,
        boost::intrusive::constant_time_size<false>>
        unpaid;
  };

  bool is_far_ahead(Rank peer, std::int64_t bytes);
  void push(Peer& peer);
  void stream(Peer& peer);
  void stop_streaming(Send& send);
  static std::int64_t send_piece(Send& send, FrameKind kind);
  void finish(Send& send);

  port::ByRank<Peer> peers_;
  std::unordered_map<std::uint64_t, Send*> offers_;  // until their last byte has left
  std::uint64_t offers_made_ = 0;
};

// Never destroyed, because transfers may outlive any static object.
inline Sender& sender = *new Sender;

}  // namespace tidelock::mpi::message
