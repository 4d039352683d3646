// An envelope is a header, a payload, and a keyed hash of both.
#include "engine/net/proof.hpp"

#include <sodium.h>

#include <algorithm>

#include "wire/record.hpp"

namespace tidelock::engine {
namespace {

struct Header {
  MachineId from;
  MachineId to;
  std::uint64_t serial;  // counts from 1 for each pair
};

constexpr std::size_t kProofBytes = crypto_verify_16_BYTES;
static_assert(sizeof(Header) + kProofBytes == Envelopes::kOverhead);

const unsigned char* raw(Bytes bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace

Key keyed_hash(const Key& key, Bytes text) {
  Key hash;
  crypto_generichash(hash.data(), hash.size(), raw(text), text.size(), key.data(), key.size());
  return hash;
}

bool Envelopes::Peer::accept(std::uint64_t serial) {
  constexpr std::uint64_t kWidth = 64;
  if (serial > newest) {
    seen = serial - newest < kWidth ? seen << (serial - newest) : 0;
    newest = serial;
  }
  const std::uint64_t age = newest - serial;
  if (age >= kWidth || ((seen >> age) & 1) != 0) return false;
  seen |= std::uint64_t{1} << age;
  return true;
}

Envelopes::Envelopes(const Key& session_key, std::string_view use, MachineId self)
    : key_(keyed_hash(session_key, std::as_bytes(std::span(use)))), self_(self) {}

Bytes Envelopes::wrap(MachineId to, Bytes payload) {
  outgoing_.resize(payload.size() + kOverhead);
  std::byte* place = wire::put(outgoing_.data(), Header{self_, to, ++sent_[to]});
  place = std::ranges::copy(payload, place).out;
  std::memcpy(place, keyed_hash(key_, {outgoing_.data(), place}).data(), kProofBytes);
  return outgoing_;
}

std::optional<Envelopes::Letter> Envelopes::unwrap(Bytes envelope) {
  if (envelope.size() < kOverhead) return std::nullopt;
  const Bytes proved = envelope.first(envelope.size() - kProofBytes);
  Bytes payload = proved;
  const auto header = wire::take<Header>(payload);
  if (!header || header->to != self_ ||
      crypto_verify_16(keyed_hash(key_, proved).data(), raw(envelope.last(kProofBytes))) != 0 ||
      !senders_[header->from].accept(header->serial)) {
    return std::nullopt;
  }
  return Letter{header->from, payload};
}

}  // namespace tidelock::engine
