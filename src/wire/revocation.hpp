// A revocation, and the ranks that must hear of it. docs/internals/news.md says how it travels.
#pragma once

#include <vector>

#include "wire/record.hpp"

namespace tidelock::wire {

// From a rank, it is the start of a Revocation.
struct RevokeContext {
  static constexpr Kind kKind = Kind::kRevokeContext;
  ContextId context = 0;
  // The communicator whose end makes it obsolete. With zero, it is kept as long as its family.
  ContextId owner = 0;
};

// The same, but the engine sends this much back once other machines have the news, and nothing more
// lands here in a window of that context.
struct AnnounceRevocation {
  static constexpr Kind kKind = Kind::kAnnounceRevocation;
  RevokeContext head;
};

struct RankRun {
  Rank first = 0;
  Rank last = 0;
  Rank stride = 1;
};

struct Revocation {
  static constexpr std::size_t kMostRuns = 64;  // so that it fits into a datagram

  // If the members make too many runs, it names all the ranks between them too.
  static Revocation among(RevokeContext head, std::vector<Rank> members);
  static std::optional<Revocation> decode(Bytes bytes);
  std::vector<std::byte> encode() const;
  bool names(Rank rank) const;

  RevokeContext head;
  std::vector<RankRun> members;  // in order. With none, it names every rank of the family
};

// Between the engines of a revocation's members.
struct RevocationStep {
  static constexpr Kind kKind = Kind::kRevocationStep;
  enum class Step : std::uint32_t {
    kAsk,      // followed by the Revocation. The sender has fenced its own windows
    kFenced,   // answers that
    kSettled,  // every member's machine has fenced
  };

  ContextId context = 0;
  Step step{};
  std::uint32_t is_window = 0;
};

}  // namespace tidelock::wire
