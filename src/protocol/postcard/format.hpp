// What ranks on different machines add to their messages, and say to each other about postcards.
//
// A postcard is the very record that the engines would have carried, in datagrams that each hold
// a cover and a piece of it. The body of every such record starts with a stamp.
#pragma once

#include "wire/record.hpp"

namespace tidelock::protocol::postcard {

// Drawn by a rank when it opens its socket, and told only through the engines.
struct Token {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  bool matches(const Token& other) const { return ((high ^ other.high) | (low ^ other.low)) == 0; }
};

struct Cover {
  Token token;               // the receiver's
  std::int64_t clock = 0;    // the sender's lease clock
  std::uint64_t number = 0;  // as in the stamp
  Rank source = 0;
  std::uint16_t offset = 0;  // of the piece, in its record
  std::uint16_t bytes = 0;
};

struct Address {
  Token token;
  std::uint32_t ip = 0;  // these two in network order
  std::uint32_t port = 0;
  std::uint64_t window = 0;  // the cost of the postcards that one sender may have under way
};

enum class Purpose : std::uint64_t {
  // Then a message.
  kLetter,    // it goes through the engines alone
  kPostcard,  // they carry it only if it is not acknowledged soon
  // Through the engines, from a receiver.
  kInvitation,  // then its Address
  kWelcome,     // a probe has come
  kStop,        // send no more postcards
  // In datagrams.
  kProbe,    // answers an invitation; then the sender's Address, and padding
  kReceipt,  // from a receiver that has no message to carry its count
};

struct Stamp {
  Purpose purpose : 8;
  std::uint64_t number : 56;  // of a message between these two ranks, from 1
  std::uint64_t taken;        // how many have come the other way
};
static_assert(sizeof(Stamp) == 16);

// What the system cuts into datagrams in one call.
inline constexpr std::size_t kMostPieces = 64;
inline constexpr std::size_t kMostBytesAtOnce = 65'507;

// About what a postcard takes of its receiver's socket.
constexpr std::uint64_t cost_of(std::size_t bytes) { return bytes + 1024; }

}  // namespace tidelock::protocol::postcard
