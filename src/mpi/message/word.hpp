// One bit that a rank tells the whole job, such as "I have left this call". It is the revocation of
// a context that stands for the word, because the engines spread that past dead and busy ranks.
#pragma once

#include <cstdint>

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
  void say() const { port::revoke(context_); }

 private:
  ContextId context_;
};

}  // namespace tidelock::mpi::message
