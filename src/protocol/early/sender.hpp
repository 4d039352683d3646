// Decides which of a rank's messages to other machines get an early copy.
#pragma once

#include <functional>
#include <unordered_map>

#include "protocol/now.hpp"
#include "wire/early.hpp"

namespace tidelock::protocol::early {

// A series ends at a longer gap between two messages. Its receiver does not sleep meanwhile.
inline constexpr Time kLongestGap = 5ms;

class Sender {
 public:
  enum class Way : std::uint8_t {
    kPlain,
    kAsk,     // plain, then a trial if the address is known, then that step
    kSeries,  // plain, then that step
    kCopy,
  };
  struct Plan {
    Way way = Way::kPlain;
    Address address;
    std::uint64_t series = 0;
    std::uint64_t index = 0;
  };

  // `obstacles` counts all that has happened and that no message may overtake.
  Plan plan(Rank to, std::size_t bytes, std::uint64_t position, std::uint64_t obstacles, Time now);
  // Passes on the positions of the messages that the engines no longer need to carry.
  void confirmed(Rank from, const wire::EarlyReceipt& receipt,
                 const std::function<void(std::uint64_t position)>& withdraw);
  void answered(Rank from, const Address& address, bool is_heard, Time now);
  void forget(const std::function<bool(Rank peer)>& has_failed);
  // The rank has waited or had a message, so what it sends next would not have shared a packet.
  void end_burst() {
    ++bursts_;
    in_burst_ = 0;
  }

 private:
  struct Peer {
    Time sent_at = kLongAgo;
    std::uint64_t without_gap = 0;
    std::uint64_t burst = 0;
    std::uint64_t in_burst = 0;

    Address address;
    std::optional<Time> heard_since;
    int asked = 0;
    Time ask_at = kLongAgo;

    std::uint64_t series = 0;  // zero while there is none
    std::uint64_t copies = 0;
    std::uint64_t settled = 0;                  // of those: confirmed, or too old to withdraw
    std::array<std::uint64_t, 16> positions{};  // of the others
    std::uint64_t breaks = 0;                   // when it began
  };

  Peer* find_or_add(Rank rank, Time now);
  Plan break_off();
  static Plan ask(Peer& peer, Time now);

  std::unordered_map<Rank, Peer> peers_;
  Time tidied_at_ = kLongAgo;
  std::uint64_t obstacles_ = 0;
  std::uint64_t breaks_ = 0;  // each ends every series
  std::uint64_t since_break_ = 0;
  bool had_many_ = false;  // before the last break that followed more than a few messages
  std::uint64_t bursts_ = 0;
  std::uint64_t in_burst_ = 0;
  std::uint64_t series_ = 0;
};

}  // namespace tidelock::protocol::early
