// How two engines prove the session key to each other on a new connection. No I/O.
//
//   dialer: Hello     acceptor: Challenge     dialer: Proof
//
// Each side's proof covers the other's fresh nonce, so a recording is of no use.
#pragma once

#include "base/job.hpp"

namespace tidelock::engine {

using Nonce = std::array<unsigned char, 16>;
using Proof = std::array<unsigned char, 32>;

enum class Use : std::uint32_t {
  kStream,
  kLifeline,  // carries nothing, so a crash always closes it in order and never resets it
};

struct Hello {
  std::array<char, 4> greeting{'T', 'L', 's', '1'};
  Use use{};
  MachineId from = 0;
  MachineId to = 0;
  std::uint64_t generation = 0;  // of a pair's connections, the highest wins
  Nonce nonce{};
  Proof proof{};  // turns strangers away at once
};

struct Challenge {
  Nonce nonce{};
  Proof proof{};
};

Hello make_hello(const Key& key, Use use, MachineId from, MachineId to, std::uint64_t generation);
Challenge make_challenge(const Key& key, const Hello& hello);
Proof make_proof(const Key& key, const Hello& hello, const Challenge& challenge);

bool genuine(const Key& key, const Hello& hello);
bool genuine(const Key& key, const Hello& hello, const Challenge& challenge);
bool genuine(const Key& key, const Hello& hello, const Challenge& challenge, const Proof& proof);

}  // namespace tidelock::engine
