// Intents keep a window's MPI_Win_lock_all epochs apart from its exclusive ones, so that the two
// cannot deadlock. protocol/intent has the engine's side, and docs/internals/protocol.md the rules.
#pragma once

#include <atomic>

#include "wire/rma.hpp"

namespace tidelock::wire {

// The kind of epoch that a rank may begin on a window. Each is a bit, so a value is also a set.
enum class Intent : std::uint8_t { kNone, kExclusive, kAll, kEither };

constexpr Intent intent_in(unsigned bits) { return static_cast<Intent>(bits & 3); }
constexpr std::uint8_t bits_of(Intent intent) { return static_cast<std::uint8_t>(intent); }
constexpr Intent opposite_of(Intent intent) { return intent_in(~bits_of(intent)); }
constexpr Intent common_to(Intent one, Intent other) {
  return intent_in(bits_of(one) & bits_of(other));
}
constexpr bool is_within(Intent some, Intent all) { return common_to(some, all) == some; }

// One rank's intent on one window, in its mailbox. Each side stores its own byte and then reads the
// other's, so either the rank sees a recall or the engine sees the use.
struct IntentSlot {
  static constexpr std::size_t kCount = 1 << 16;  // for each rank

  static constexpr std::uint8_t kWaiting = 4;  // until the engine clears it
  std::atomic<std::uint8_t> use;               // what the rank has epochs under, or waits for

  static constexpr std::uint8_t kRecalled = 4;   // no new use may begin
  static constexpr std::uint8_t kOvertaken = 8;  // the opposite intent may be held elsewhere
  std::atomic<std::uint8_t> held;                // by the engine for the rank

  // The exclusive intent was taken with no majority, so silent machines may take theirs for valid.
  std::atomic<bool> is_disputed;
};

struct IntentRecord {
  static constexpr Kind kKind = Kind::kIntent;

  enum class Step : std::uint8_t {
    // A rank to its own engine.
    kMembers,   // followed by the next of the window's ranks. `number` is its slot
    kLook,      // the slot has changed
    kQuestion,  // has its intent been overtaken, or is it disputed if `intent` is kExclusive? An
                // IntentNews with this `number` follows
    // A member to the arbiter.
    kStatus,  // it holds `intent`, and waits for `wanted` in its request of this `number`
    kPing,    // or to another member, if the arbiter is on the sender's machine
    // A member to the one that would succeed the arbiter.
    kWatch,  // the sender's link to the arbiter is stuck, so the receiver should try its own
    // The arbiter to a member.
    kGrant,     // of the request with this `number`. A silent member may still hold `wanted`
    kRecall,    // of all but `intent`. A status follows at once, and again after a release
    kOvertake,  // the same, but the arbiter no longer waits
    kPassOn,    // a kOvertake, to the rank with this `number`
    kPong,      // answers the ping of this `number`
    kDecline,   // the arbiter is outnumbered, and cannot serve a member that waits
    // Either way.
    kTerm,  // the sender knows of this later term
  };

  ContextId window = 0;
  std::uint64_t term = 0;  // says which member is the arbiter
  std::uint32_t number = 0;
  Step step{};
  Intent intent{};
  Intent wanted{};
  std::uint8_t detours = 0;  // terms in a row that began for a stuck link
};

// The engine has news of the rank's intent.
struct IntentNews {
  static constexpr Kind kKind = Kind::kIntentNews;

  enum class Of : std::uint32_t {
    kGrant,
    kOvertaking,  // repeated for as long as the rank uses an intent that a fault has got overtaken
    kAnswer,      // to every question up to `number`. The slot has it
    kNoAnswer,    // to those, because too many machines are silent
  };

  ContextId window = 0;
  std::uint32_t number = 0;
  Of of{};
};

}  // namespace tidelock::wire
