// What machines tell each other about one replicated thing. Notes between two machines arrive once
// and in order, behind the placements that their sender knew of, until the two have parted.
#pragma once

#include <algorithm>

#include "protocol/mirror/placement.hpp"
#include "protocol/now.hpp"
#include "wire/record.hpp"

namespace tidelock::protocol::mirror {

using Id = std::uint32_t;        // of the thing, in the order in which the job made them
using Index = std::uint64_t;     // of a batch in its log, from 1
using Position = std::uint64_t;  // in a Stream
// The time of one host, by the version of the placement that began it. Each note starts with its
// sender's, and counts only in that one.
using Reign = Version;

// A record's source is the Id, and its destination one of these.
enum class Note : std::uint32_t {
  kAppend,
  kCommit,
  kPiece,
  kHeld,
  kDismissal,
  kRequests,
  kAnswers,
  kPing,  // these two are about no thing, and count in any reign
  kPong,
  kDemand,
};

// No record of a rank's is longer, so that a batch can hold any.
inline constexpr std::size_t kLongestBody = wire::kMaxBodyBytes - 256;
inline constexpr std::size_t kLongestTail = wire::record_bytes(kLongestBody);

// A sender counts what it has under way in steps of this, and is told at once of each that is
// taken.
inline constexpr std::size_t kLoadStep = 128 * 1024;

// The load that each of so many machines may have under way for one window.
constexpr std::uint32_t share_among(std::size_t machines) {
  constexpr std::size_t kForAll = 8 << 20;
  return static_cast<std::uint32_t>(std::clamp(kForAll / machines, 2 * kLoadStep, kForAll / 2));
}

// From the host, followed by the entries of one batch.
struct Append {
  static constexpr Note kNote = Note::kAppend;
  Reign reign = 0;
  std::uint64_t stint = 0;  // the host's number for its present dealings with the receiver
  Index index = 0;
  Reign made_in = 0;
  Reign last_made_in = 0;  // of the batch before
  Index committed = 0;
  std::uint64_t is_unwritten = 0;  // the host's state, which has this batch
};

// From the host, when no Append has followed a commit.
struct Commit {
  static constexpr Note kNote = Note::kCommit;
  Reign reign = 0;
  Index through = 0;
};

// From the host, followed by part of a snapshot.
struct Piece {
  static constexpr Note kNote = Note::kPiece;
  Reign reign = 0;
  std::uint64_t stint = 0;
  Index index = 0;  // of its last batch, which is of this reign
  std::uint64_t offset = 0;
  std::uint64_t total = 0;
};

// The answer to an Append or a Piece.
struct Held {
  static constexpr Note kNote = Note::kHeld;
  Reign reign = 0;
  std::uint64_t stint = 0;
  Index through = 0;
  std::uint64_t of_snapshot = 0;  // bytes
  std::uint64_t needs_snapshot = 0;
};

// The receiver is not to become a holder after all.
struct Dismissal {
  static constexpr Note kNote = Note::kDismissal;
  Reign reign = 0;
};

struct Ping {
  static constexpr Note kNote = Note::kPing;
  Reign unused = 0;
};

struct Pong {
  static constexpr Note kNote = Note::kPong;
  Reign unused = 0;
};

// To a window's host, followed by records of the sender's ranks.
struct Requests {
  static constexpr Note kNote = Note::kRequests;
  Reign reign = 0;
  Position position = 0;
  Position heard = 0;    // of the answers
  Time echo = kLongAgo;  // the latest stamp
};

// To a window's host, when the sender begins or ceases to need more than an equal share.
struct Demand {
  static constexpr Note kNote = Note::kDemand;
  Reign reign = 0;
  std::uint64_t is_busy = 0;
};

// From a window's host, followed by records for the receiver's ranks. All that they rest on is
// committed.
struct Answers {
  static constexpr Note kNote = Note::kAnswers;
  Reign reign = 0;
  Position position = 0;
  Position taken = 0;  // of the requests
  Time stamp{};
  std::uint32_t wants_echo = 0;
  std::uint32_t share = 0;  // if the receiver is busy
};

class Post {
 public:
  // Space for the body of a record to a machine, which may be this one. It is valid until the next
  // call.
  virtual std::byte* space_for(MachineId to, const wire::Header& header) = 0;

  template <wire::Plain Body>
  void send(MachineId to, Id id, const Body& body, Bytes tail = {}) {
    const wire::Header header{static_cast<std::uint32_t>(sizeof body + tail.size()),
                              wire::Kind::kMirrorNote, id, number_of(Body::kNote)};
    std::ranges::copy(tail, wire::put(space_for(to, header), body));
  }

 protected:
  ~Post() = default;
};

}  // namespace tidelock::protocol::mirror
