// Merges the early copies that a rank gets with the messages that the engines bring, so that it
// takes each once and in order. A copy may be lost, repeated or late.
#pragma once

#include <functional>
#include <unordered_map>
#include <vector>

#include "protocol/timing.hpp"
#include "wire/early.hpp"

namespace tidelock::protocol::early {

// How far a copy's stamp may be ahead of the receiver's lease clock. An origin gives up long after
// its lease has ended, and a chain of copies through every machine must not use that time up.
inline constexpr Time kClockSlack = 50us;
static_assert(kClockSlack * wire::EarlyTerms::kMachines < timing::kPromise - timing::kLease);

class Receiver {
 public:
  // Returns false if it cannot keep the message.
  using Take = std::function<bool(Rank source, Bytes message)>;
  using Filter = std::function<bool(Rank source)>;

  // These are for what the engines bring.
  // Whether a trial has come since the last call, or nothing if there are too many senders.
  std::optional<bool> asked(Rank source, const Filter& has_failed);
  void begin_series(Rank source, std::uint64_t series);
  bool has_taken(Rank source, std::uint64_t index) const;
  bool has_copy_of_next(Rank source) const;
  // The next message has been taken as they brought it. Returns whether its sender should stop.
  bool pass_next(Rank source);
  // Takes the last copies of these senders.
  void part_from(const Filter& is_meant, Time lease_clock, const Take& take);

  // Returns whether the copy is the next of its series.
  bool arrived(const wire::EarlyHead& head, Bytes message);
  wire::EarlyReceipt receipt_for(Rank source) const;
  bool holds_any() const { return !copies_.empty(); }
  bool any_due(Time lease_clock) const;
  void take_due(Time lease_clock, const Take& take, const Filter& is_meant = nullptr);

 private:
  struct Source {
    std::uint64_t series = 0;
    std::uint64_t taken = 0;
    std::uint64_t loss = 0;  // a score
    bool has_tried = false;
    bool has_parted = false;
  };
  struct Copy {
    wire::EarlyHead head;
    std::vector<std::byte> message;
  };

  bool is_next(const wire::EarlyHead& head) const;
  bool is_due(const wire::EarlyHead& head, Time lease_clock) const;
  bool is_useless(const wire::EarlyHead& head) const;
  void drop_useless();

  std::unordered_map<Rank, Source> sources_;
  std::vector<Copy> copies_;
};

}  // namespace tidelock::protocol::early
