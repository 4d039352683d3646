// Makes records that are nearly right, since random bytes would fail the first check and reach
// nothing behind it.
#pragma once

#include <random>
#include <vector>

#include "wire/control.hpp"
#include "wire/rma.hpp"

namespace tidelock::fuzz {

using Blob = std::vector<std::byte>;

template <class T>
void append(Blob& blob, const T& value) {
  blob.resize(blob.size() + sizeof value);
  std::memcpy(&blob[blob.size() - sizeof value], &value, sizeof value);
}

inline Blob record_of(wire::Kind kind, Rank source, Rank destination, const Blob& body) {
  Blob record(wire::record_bytes(body.size()));
  const wire::Header header{static_cast<std::uint32_t>(body.size()), kind, source, destination};
  std::ranges::copy(body, wire::start_record(record.data(), header));
  return record;
}

class Nonsense {
 public:
  explicit Nonsense(std::uint64_t seed) : random_(seed) {}

  std::uint64_t below(std::uint64_t limit) { return random_() % limit; }
  bool one_in(std::uint64_t chances) { return below(chances) == 0; }

  // Mostly below `usual`, and otherwise at an edge of some integer type, or anything.
  std::int64_t number(std::uint64_t usual) {
    if (!one_in(16)) return static_cast<std::int64_t>(below(usual));
    const std::uint64_t edge = (std::uint64_t{1} << below(64)) + below(3) - 1;
    return static_cast<std::int64_t>(one_in(4) ? random_() : one_in(2) ? edge : -edge);
  }

  Blob record(Rank source) {
    using wire::Kind;
    const Kind common[] = {Kind::kLock, Kind::kOperation, Kind::kOperation, Kind::kSync};
    const Kind kind = !one_in(3) ? common[below(4)] : one_in(50) ? any_kind() : kind_for_rank();
    Blob body = kind == Kind::kLock ? lock() : kind == Kind::kOperation ? operation() : words();
    if (one_in(100)) body.resize(below(body.size() + 20));
    Blob whole = record_of(kind, source, one_in(20) ? below(4) : 0, body);
    if (one_in(200)) flip_a_bit(whole);
    return whole;
  }

  void flip_a_bit(MutableBytes bytes) {
    bytes[below(bytes.size())] ^= static_cast<std::byte>(1 << below(8));
  }

 private:
  template <class T>
  T pick(std::uint64_t usual) {
    return static_cast<T>(number(usual));
  }

  wire::Kind any_kind() {
    constexpr auto kLast = static_cast<std::uint64_t>(wire::Kind::kCheckpointResult);
    return static_cast<wire::Kind>(1 + below(kLast + 1));
  }

  // One that a rank may address to another, which does not get it condemned at once.
  wire::Kind kind_for_rank() {
    while (true) {
      const wire::Kind kind = any_kind();
      if (is_message(kind) || is_request(kind) || kind == wire::Kind::kTakenMessage) return kind;
    }
  }

  Blob words() {
    Blob body;
    for (int i = 0; i < 5; ++i) append(body, number(4));
    return body;
  }

  Blob lock() {
    Blob body;
    append(body, wire::Lock{.epoch = pick<wire::EpochId>(4),
                            .window = pick<ContextId>(2),
                            .seen = pick<wire::ReportId>(1000),
                            .link_generation = pick<std::uint32_t>(1),
                            .mode = pick<wire::Mode>(4),
                            .direct = one_in(16)});
    return body;
  }

  Blob operation() {
    const wire::Operation head{.epoch = pick<wire::EpochId>(4),
                               .runs = static_cast<std::uint32_t>(1 + below(3)),
                               .action = pick<wire::Action>(6),
                               .element = pick<Element>(static_cast<int>(Element::kCount)),
                               .op = pick<Operator>(static_cast<int>(Operator::kCount)),
                               .continued = one_in(8)};
    Blob body;
    append(body, head);
    std::uint64_t bytes = 0;
    for (std::uint32_t i = 0; i < head.runs; ++i) {
      const Run run{number(4200), one_in(2) ? 16 : number(64), one_in(2) ? 1 : number(9),
                    one_in(4) ? number(200) : -static_cast<std::int64_t>(below(200))};
      append(body, run);
      bytes += static_cast<std::uint64_t>(run.length) * static_cast<std::uint64_t>(run.count);
    }
    if (head.action == wire::Action::kGet) return body;
    bytes *= head.action == wire::Action::kCompareSwap ? 2 : 1;
    for (bytes %= wire::kFragmentBytes; bytes > 0; --bytes) body.push_back(std::byte(random_()));
    return body;
  }

  std::mt19937_64 random_;
};

}  // namespace tidelock::fuzz
