// One bit that a rank tells other ranks, such as "I have left this call". It is the revocation of
// a context that stands for the word, because the engines spread that past dead and busy ranks.
#pragma once

#include <cstdint>

#include "mpi/message/revocation.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi::message {

constexpr std::uint64_t mixed(std::uint64_t bits) {
  bits = (bits ^ bits >> 31) * 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 29) * 0xff51afd7ed558ccd;
  return bits ^ bits >> 32;
}

class Word {
 public:
  // No communicator or window has a context with the top bit set.
  Word(std::uint64_t topic, std::uint64_t word)
      : context_(mixed(mixed(topic) + word) | ContextId{1} << 63) {}

  bool heard() const { return port::revoked(context_); }
  // Wakes every rank, and is kept for good.
  void say() const { port::revoke(context_); }
  // Reaches only the members, and is forgotten with their communicator.
  void say_within(const Comm& comm) const { revoke_among(*comm.everyone, context_, comm.context); }

 private:
  ContextId context_;
};

}  // namespace tidelock::mpi::message
