// SipHash-2-4, for the MPI library, which must not bring libsodium into a user's program.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/ids.hpp"

namespace tidelock {

using SipKey = std::array<std::uint64_t, 2>;

inline std::uint64_t siphash(const SipKey& key, Bytes text) {
  std::uint64_t a = key[0] ^ 0x736f6d6570736575;
  std::uint64_t b = key[1] ^ 0x646f72616e646f6d;
  std::uint64_t c = key[0] ^ 0x6c7967656e657261;
  std::uint64_t d = key[1] ^ 0x7465646279746573;
  const auto mix_twice = [&] {
    for (int round = 0; round < 2; ++round) {
      a += b;
      c += d;
      b = std::rotl(b, 13) ^ a;
      d = std::rotl(d, 16) ^ c;
      a = std::rotl(a, 32) + d;
      c += b;
      b = std::rotl(b, 17) ^ c;
      d = std::rotl(d, 21) ^ a;
      c = std::rotl(c, 32);
    }
  };
  const auto absorb = [&](std::uint64_t word) {
    d ^= word;
    mix_twice();
    a ^= word;
  };
  const std::uint64_t length = text.size();
  for (std::uint64_t word = 0; text.size() >= sizeof word; text = text.subspan(sizeof word)) {
    std::memcpy(&word, text.data(), sizeof word);
    absorb(word);
  }
  std::array<std::byte, 8> rest{};
  std::ranges::copy(text, rest.begin());
  absorb(std::bit_cast<std::uint64_t>(rest) | length << 56);
  c ^= 0xff;
  mix_twice();
  mix_twice();
  return a ^ b ^ c ^ d;
}

}  // namespace tidelock
