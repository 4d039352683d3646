// One rank's messages to and from other machines. No I/O.
//
// Ranks that talk often send short messages straight to each other as postcards, which saves two
// switches between a rank and its engine at each end. Nothing depends on them: the engine sends the
// copy of any that is not acknowledged soon. Messages are numbered, so each is delivered once and
// in order, whichever way it comes first.
//
// A receiver invites a sender, welcomes it once a probe has shown that datagrams get through, and
// stops it at the first loss. Each invitation is much later than the last.
#pragma once

#include <boost/unordered_map.hpp>
#include <map>
#include <vector>

#include "base/fifo.hpp"
#include "protocol/postcard/copies.hpp"
#include "protocol/postcard/format.hpp"

namespace tidelock::protocol::postcard {

class PostOffice {
 public:
  static constexpr std::uint64_t kFirstInvitation = 16;  // after so many of a sender's messages
  static constexpr std::size_t kMostGuests = 32;
  // Of the messages in a burst that follow another to the same machine. If there are more, they had
  // better share the engine's packets.
  static constexpr int kMostFollowers = 5;

  enum class Outcome : std::uint8_t { kSent, kRefused, kTooLong };

  class Host {
   public:
    virtual MachineId machine_of(Rank rank) const = 0;
    // False while the engine would hold back or refuse the rank's records.
    virtual bool is_heeded(Rank rank) const = 0;
    virtual Time lease_clock() const = 0;
    // Opens this rank's socket, if it can and should have one.
    virtual std::optional<Address> open() = 0;
    // The most that a datagram on this path holds.
    virtual std::size_t datagram_bytes(const Address& to) = 0;
    // Joins the parts, and sends them in datagrams of `each` bytes.
    virtual Outcome send(const Address& to, std::span<const Bytes> parts, std::size_t each) = 0;
    // These two write to the outbox. The first returns the space for the body.
    virtual std::byte* begin_record(const wire::Header& header) = 0;
    virtual void end_record(bool urgent) = 0;
    // It may send messages.
    virtual void deliver(Rank source, Bytes message) = 0;

   protected:
    ~Host() = default;
  };

  PostOffice(Rank self, std::size_t machines, wire::Queue& copies, Host& host);

  // sending.cpp
  // Space for a message, which end() sends.
  std::byte* begin(Rank destination, std::size_t bytes);
  void end();
  // The rank waits, has had an answer, or leaves the library.
  void end_burst() { burst_has_ended_ = true; }
  // The engine is at work for this rank anyway, and had better carry its next messages too.
  void prefer_letters() { letters_preferred_ = kLettersAfterRecord; }

  // receiving.cpp
  // Whether a record from the engine may have overtaken datagrams, which should be read first.
  bool follows_postcards(const wire::Record& record) const;
  void on_record(const wire::Record& record);
  // Sends the receipts that were already due at the last call. Call it several times in a tick.
  void pay_debts();
  // One, or several that the system has joined. Anybody may have sent them.
  void on_datagrams(Bytes datagrams);

 private:
  static constexpr int kLettersAfterRecord = 16;

  struct UnderWay {
    std::uint64_t number;
    std::uint64_t cost;
    std::uint64_t copy;  // its position
  };

  enum class Guest : std::uint8_t { kNo, kInvited, kWelcome };

  struct Peer {
    Rank rank = 0;
    std::uint64_t* last_burst = nullptr;  // to its machine
    std::optional<Address> address;

    // Of the messages to it.
    std::uint64_t sent = 0;
    bool welcomes_us = false;
    std::size_t piece_bytes = 0;
    std::size_t longest = kMostBytesAtOnce;  // as a postcard
    Fifo<UnderWay> under_way;
    std::uint64_t cost_under_way = 0;

    // Of those from it.
    std::uint64_t taken = 0;
    Buffer pieces;  // the first of a postcard
    std::uint64_t pieces_number = 0;
    std::map<std::uint64_t, Buffer> early;  // by number
    std::uint64_t owed = 0;                 // the cost of those that it has not been told of
    bool is_overdue = false;
    Guest guest = Guest::kNo;
    std::uint64_t invite_at = kFirstInvitation;
    std::uint64_t invite_after = kFirstInvitation;
    std::uint64_t postcards = 0;  // since its invitation
    std::uint64_t heard_at = 0;   // by `deliveries_`
  };

  // sending.cpp
  Peer& peer_of(Rank rank);
  wire::Header header_to(const Peer& peer, std::size_t tail_bytes) const;
  static Stamp stamp_for(Peer& peer, Purpose purpose);
  bool is_in_short_burst(const Peer& peer);
  bool suits_postcard(Peer& peer, std::size_t bytes);
  void make_room(std::size_t bytes);
  void acknowledge(Peer& peer, std::uint64_t taken);
  void tell(Peer& peer, Purpose purpose, Bytes tail = {});
  void post(Peer& peer, Purpose purpose, Bytes tail = {});
  void probe(Peer& peer);
  void measure_path(Peer& peer);
  Outcome send(const Peer& peer, Bytes record);
  bool open();

  // receiving.cpp
  void on_piece(Peer& peer, const Cover& cover, Bytes piece);
  void on_postcard(Peer& peer, const wire::Record& record);
  void take(Peer& peer, std::uint64_t number, Bytes message);
  void owe(Peer& peer, std::uint64_t cost);
  void invite(Peer& peer);
  bool make_place_for_guest();
  void stop(Peer& peer);

  const Rank self_;
  const Time longest_lag_;  // of this machine's lease clock behind a postcard's
  Host& host_;
  std::optional<Address> address_;
  boost::unordered_map<Rank, Peer> peers_;
  boost::unordered_map<MachineId, std::uint64_t> last_bursts_;

  CopyWriter copies_;
  Peer* writing_ = nullptr;  // a postcard
  std::size_t writing_bytes_ = 0;
  std::uint64_t bursts_ = 0;
  bool burst_has_ended_ = true;
  int followers_ = 0;
  int short_bursts_needed_ = 0;  // before postcards are worth it again
  int letters_preferred_ = 0;

  std::vector<Peer*> guests_;
  std::uint64_t deliveries_ = 0;
};

}  // namespace tidelock::protocol::postcard
