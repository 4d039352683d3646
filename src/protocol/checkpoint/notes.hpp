// What stores say to each other. Each record is an Envelope, and then the note that it names.
#pragma once

#include "data/run.hpp"
#include "protocol/checkpoint/codec.hpp"
#include "protocol/checkpoint/tenure.hpp"
#include "protocol/disk/catalog.hpp"
#include "wire/checkpoint.hpp"

namespace tidelock::protocol::checkpoint {

using Name = wire::CheckpointName;
using Outcome = wire::CheckpointOutcome;
using Task = wire::CheckpointTask;
using Facts = wire::CheckpointFacts;
using Excerpt = wire::CheckpointExcerpt;
using disk::SaveId;
using CallId = ContextId;
using StoreId = Place;
// Names one round of a registrar's orders, and the copies that it makes. Never 0, and never reused.
using Serial = std::uint64_t;

inline constexpr std::int64_t kLargestSegment = std::int64_t{1} << 42;

constexpr bool is_size(std::int64_t bytes) { return bytes >= 0 && bytes <= kLargestSegment; }

enum class Topic : std::uint32_t {
  kJoin,
  kLeave,
  kResult,
  kOrder,
  kAnswer,
  kHolding,
  kReplica,
  kReplicated,
  kPull,
  kCredit,
  kPiece,
  kLast,
  kRequest,
  kPart,
  kReply,
  kWritten,
  kListHeld,
  kOutdated,
  kQueued,
  kNotice,
  kNoticed,
  kNoticeHeld,
  kDue,
  kCleared,
  kBook,
  kBooked,
  kImageRequest,
  kImageReply,
};

// Names the registrar of a name, and rises whenever that changes: see Line.
struct Term {
  // A Serial has room for no more. Machines that join later stay last in every line.
  static constexpr std::uint32_t kMostJoined = (1 << 14) - 1;

  // For `failed`, while the only machine that is left is aside.
  static constexpr std::uint32_t kAll = UINT32_MAX;

  // It is the line in which so many of the later seats are established,
  std::uint32_t joined = 0;
  // and so many at its head are vacant.
  std::uint32_t failed = 0;

  Serial first_serial() const { return Serial{joined} << 50 | Serial{failed} << 35; }
  auto operator<=>(const Term&) const = default;
};

// Which machines hold a name's list: those in the first `seats`, up to a position in its Line.
struct Reach {
  std::uint64_t position = 0;
  std::uint64_t seats = 0;

  bool covers(const Reach& other) const {
    return position >= other.position && seats >= other.seats;
  }
  bool operator==(const Reach&) const = default;
};

struct Envelope {
  static constexpr wire::Kind kKind = wire::Kind::kCheckpointStore;
  Topic topic{};
  std::uint32_t seat_changes = 0;
  // Both as far as the sender knows. So nobody acts on a registrar's word after hearing from its
  // successor, or from anybody who has.
  Term term;
  Name name;
};

// From a member of a call to the registrar, and again to each successor.
struct Join {
  static constexpr Topic kTopic = Topic::kJoin;
  CallId call = 0;
  Task task{};
  std::uint32_t member = 0;
  std::uint32_t members = 0;
  std::int64_t size = 0;
  std::int64_t step = 0;
  Outcome outcome{};  // a veto, or what an earlier registrar said
  Rank rank = 0;
  Excerpt excerpt;
  Facts facts;  // that came with that outcome
  wire::CheckpointClaim claim;
};

struct Leave {
  static constexpr Topic kTopic = Topic::kLeave;
  CallId call = 0;
};

struct Result {
  static constexpr Topic kTopic = Topic::kResult;
  wire::CheckpointResult result;
};

// How many machines the job had had by some moment.
struct Turnover {
  std::uint32_t established = 0;
  std::uint32_t failed = 0;
  std::uint64_t seat_changes = 0;
};

// What a list says about one copy, so that it can be made again from its holders: see census.cpp.
struct Listing {
  Serial edition = 0;
  SaveId save;
  std::int64_t step = 0;
  std::uint64_t segments = 0;
  Serial other_copy = 0;  // of that segment, if any
  StoreId other;
  Turnover as_of;
};

// From the registrar, about one segment. Each gets one Answer.
struct Order {
  static constexpr Topic kTopic = Topic::kOrder;
  enum class Verb : std::uint32_t {
    kBegin,     // a copy of the member's own window, filled at once or as its partner pulls
    kComplete,  // that copy, for want of a partner
    kCopy,      // from `source`
    kSettle,    // on the copy `keep`, and free any other
    kFetch,     // `stretch` into the member's window, from `source`
    kCompare,   // the same, but the window must have those bytes already
    kWrite,     // the copy `keep` into a pack. The Part to be filled in follows
    kWriteNow,  // the same, for a sync
    kDoubt,     // that `keep` is still listed, until it is settled on again. If optional, a
                // Notice does instead of a silent store's answer
    kReport,    // every segment of the name, in Holdings
    kLoad,      // a copy from a pack. Its Location follows
  };
  Verb verb{};
  std::uint32_t segment = 0;
  Serial serial = 0;
  Serial keep = 0;  // the copy that the registrar lists at this store, if any
  CallId call = 0;  // none when copying again
  std::int64_t size = 0;
  Serial source_copy = 0;
  StoreId source;
  std::uint32_t is_optional = 0;   // a move, from a holder that can keep its copy; or see kDoubt
  std::uint32_t changes_only = 0;  // since `keep`
  std::uint64_t reach = 0;         // the position in the list's Reach
  SaveId unwritten;                // the save that the store is to await on disk, if any
  Listing listing;                 // of `keep`
  Listing next;                    // of the save that this is part of, if any. It names no `other`
  Stretch stretch = Stretch::everything();  // of the segment
  std::uint32_t is_awaited = 0;             // a copy, by the restore of the rank at this store
  std::uint16_t is_listed = 0;              // the name has a checkpoint
  std::uint16_t is_modest = 0;              // a copy, which leaves room for that machine's captures

  bool is_for_window() const { return verb == Verb::kFetch || verb == Verb::kCompare; }
};

// Why a store has no memory for a draft: see Room.
enum class Shortage : std::uint32_t { kNone, kLasting, kBesideRivals };

struct Answer {
  static constexpr Topic kTopic = Topic::kAnswer;
  Serial serial = 0;
  std::uint32_t segment = 0;
  Outcome outcome{};
  std::uint32_t source_failed = 0;  // its machine
  std::int32_t file_error = 0;      // the code of a FileError
  Shortage shortage{};              // of the store that answers
  Shortage source_shortage{};       // as in Last
};

// What one copy of a segment's next save will take.
struct Need {
  std::int64_t bytes = 0;
  std::int64_t size = 0;        // of the segment
  std::int64_t rank_bytes = 0;  // as in Piece
};

// From a member on a tight machine, at each offer from when a save is due until it begins.
struct Due {
  static constexpr Topic kTopic = Topic::kDue;
  std::uint32_t segment = 0;
  std::uint32_t machines = 0;    // of its group
  std::uint32_t is_cramped = 0;  // its capture would not fit
  std::uint32_t is_waiting = 0;  // to be cleared
  Need need;
};

// Room for a copy that a save will order. One for no segment's size gives it back.
struct Book {
  static constexpr Topic kTopic = Topic::kBook;
  std::uint32_t segment = 0;
  std::uint32_t is_modest = 0;  // as in Order
  Need need;
};

struct Booked {
  static constexpr Topic kTopic = Topic::kBooked;
  std::uint32_t segment = 0;
  Shortage shortage{};
};

// The save has all the room that can be made for it.
struct Cleared {
  static constexpr Topic kTopic = Topic::kCleared;
  std::uint64_t unused = 0;
};

// Tells a new registrar of a copy, which it may not know of and would then never free.
struct Holding {
  static constexpr Topic kTopic = Topic::kHolding;
  static constexpr std::uint32_t kNoSegment = UINT32_MAX;
  std::uint32_t segment = 0;
  // It has settled, and has since neither been put in doubt nor completed a draft.
  std::uint8_t is_sure = 0;
  std::uint8_t is_doubted = 0;  // by its last Order
  std::uint8_t is_first = 0;    // the draft is of its own rank's window,
  std::uint8_t is_saved = 0;    // and that rank has been told that the save is done
  Serial settled = 0;
  std::int64_t size = 0;
  Serial drafted = 0;  // if that is complete
  std::int64_t draft_size = 0;
  std::uint64_t reach = 0;  // these four are from the last Order
  SaveId unwritten;
  Listing listing;
  Listing next;
};

// From the registrar: that save need no longer be awaited.
struct Written {
  static constexpr Topic kTopic = Topic::kWritten;
  SaveId save;
  std::uint32_t segment = 0;
  std::uint32_t gave_up = 0;  // see Disk
};

// From a registrar to the job's recorders: see Layout.
struct Notice {
  static constexpr Topic kTopic = Topic::kNotice;
  Serial serial = 0;  // none if it needs no answer
  // A holder may be sure of this edition, or an earlier one, and be wrong. Or it may have an
  // unlisted draft of the very next.
  Serial doubted = 0;
  SaveId unwritten;  // these two are as in an Order
  std::uint64_t reach = 0;
  std::uint64_t gave_up = 0;  // see Disk
};

struct Noticed {
  static constexpr Topic kTopic = Topic::kNoticed;
  Serial serial = 0;
};

// Tells a new registrar what a recorder has.
struct NoticeHeld {
  static constexpr Topic kTopic = Topic::kNoticeHeld;
  Notice notice;
};

// A drop that has taken effect, and whose member may yet join it again at a successor.
struct Drop {
  CallId call = 0;
  StoreId store;
};

// A list for a successor. It is followed by part of a list of Drops and then Segments.
struct Replica {
  static constexpr Topic kTopic = Topic::kReplica;
  Serial serial = 0;
  std::int64_t step = 0;
  std::int64_t age = 0;
  std::uint64_t lost = 0;
  std::uint64_t first = 0;  // byte of that list
  std::uint32_t drops = 0;  // in all
  std::uint32_t segments = 0;
  SaveId save;
  SaveId written;
  Serial edition = 0;
  Reach reach;
  Reach farthest;             // also covers former successors that may still have a list
  std::uint64_t gave_up = 0;  // see Disk
  std::uint64_t is_dropping = 0;
  Drop dropping;  // see Registrar
  Tenure tenure;
};

struct Replicated {
  static constexpr Topic kTopic = Topic::kReplicated;
  Serial serial = 0;
};

// Tells a new registrar of a list. It answers with its own, or with a blank one if the sender is
// not among its successors.
struct ListHeld {
  static constexpr Topic kTopic = Topic::kListHeld;
  std::uint64_t unused = 0;
};

// Answers a note from an earlier term. Its envelope says all.
struct Outdated {
  static constexpr Topic kTopic = Topic::kOutdated;
  std::uint64_t unused = 0;
};

// Starts a transfer, which the serial and segment of the receiver's order name.
struct Pull {
  static constexpr Topic kTopic = Topic::kPull;
  enum class Shape : std::uint32_t { kChanges, kAllButZeros, kAll };
  Serial serial = 0;
  std::uint32_t segment = 0;
  Shape shape{};
  Serial copy = 0;
  Stretch stretch = Stretch::everything();  // the pieces that meet it are sent
  std::uint32_t is_awaited = 0;             // by a restore
  std::uint32_t is_scattered = 0;           // the window that takes it
};

// Tells the registrar that a repair's transfer must wait for its turn: see SendQueue.
struct Queued {
  static constexpr Topic kTopic = Topic::kQueued;
  Serial serial = 0;
};

struct Credit {
  static constexpr Topic kTopic = Topic::kCredit;
  Serial serial = 0;
  std::uint32_t segment = 0;
  std::uint32_t bytes = 0;        // none ends the transfer
  std::int64_t sent_at = 0;       // as in the last Piece
  std::uint64_t is_in_haste = 0;  // the receiver's machine is taking a restore too
};

// Followed by packed Changes, or by the coded bytes of the whole piece at `offset`.
struct Piece {
  static constexpr Topic kTopic = Topic::kPiece;
  Serial serial = 0;
  std::uint32_t segment = 0;
  std::uint8_t is_captured = 0;
  std::uint8_t is_paced = 0;  // so it wants its Credit at once
  std::uint8_t is_whole = 0;
  Code code{};
  std::int64_t offset = 0;
  std::uint64_t checksum = 0;  // of what follows, if that is compressed
  std::int64_t to_come = 0;    // in the first of a large segment: the least that the copy will take
  std::int64_t rank_bytes = 0;  // with that: the memory of the segment's rank, if it is known
  std::int64_t sent_at = 0;
};

struct Last {
  static constexpr Topic kTopic = Topic::kLast;
  Serial serial = 0;
  std::uint32_t segment = 0;
  Outcome outcome{};
  Shortage shortage{};  // that kept the sender from copying its rank's window
  std::uint32_t unused = 0;
};

// From a registrar to the cataloguer of that term. It gets a Reply, unless a later one has come.
struct Request {
  static constexpr Topic kTopic = Topic::kRequest;
  enum class Verb : std::uint32_t { kCheck, kLookUp, kDrop };
  Serial serial = 0;
  Verb verb{};
  std::uint32_t term = 0;
};

// One segment that has been written, for the cataloguer of that term. All the parts of a save
// together are a request.
struct Part {
  static constexpr Topic kTopic = Topic::kPart;
  Serial serial = 0;
  SaveId save;
  std::int64_t step = 0;
  std::uint32_t segment = 0;
  std::uint32_t segments = 0;
  std::uint32_t term = 0;
  Outcome outcome{};
  disk::Location location;
  std::uint64_t parts_in_pack = 0;
};

// What the catalog has for the name. For a look-up, Locations follow.
struct Reply {
  static constexpr Topic kTopic = Topic::kReply;
  static constexpr Serial kUnasked = 0;  // it only says that `save` has lost a pack
  Serial serial = 0;
  Outcome outcome{};           // kDone if the request is carried out, and the catalog is synced
  std::uint32_t is_known = 0;  // it can be read, and is still this job's
  SaveId save;                 // none if it has nothing
  std::int64_t step = 0;
  std::uint64_t more = 0;  // Locations, in further replies
};

// From any store to the cataloguer of that term, about the mirrored window that the envelope names.
struct ImageRequest {
  static constexpr Topic kTopic = Topic::kImageRequest;
  enum class Verb : std::uint32_t {
    kCheck,  // that the folder has this image or a later one. Serial 0 stands for an earlier job's
    kLook,   // only for a drop
    kTry,    // whether the catalog can be replaced
    kAdd,    // its file is written
    kDrop,
  };
  Verb verb{};
  wire::MirrorUse use{};
  std::uint64_t window = 0;  // these three are as in disk::ListedImage
  std::uint64_t serial = 0;
  std::uint64_t bytes = 0;
  std::uint32_t number = 0;  // that the sender has given the request
  std::uint32_t term = 0;
};

struct ImageReply {
  static constexpr Topic kTopic = Topic::kImageReply;
  std::uint32_t number = 0;
  Outcome outcome{};             // as in Reply, or kAbandoned if the cataloguer has been lost
  std::uint64_t is_dropped = 0;  // the catalog says so of that window
};

}  // namespace tidelock::protocol::checkpoint
