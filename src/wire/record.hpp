// The envelope of every record, in a rank's queues and on the streams between engines alike.
#pragma once

#include <cstring>
#include <new>
#include <optional>
#include <type_traits>

#include "base/ids.hpp"

namespace tidelock::wire {

enum class Kind : std::uint32_t {
  kNonsense,
  kMessage,  // rank to rank; the body is the library's own
  // See early.hpp. The first two go from rank to rank, and the last two from an engine to its rank.
  kCopiedMessage,  // its index in the series, then the message
  kEarlyStep,
  kTakenMessage,  // what a kCopiedMessage becomes in the outbox, once its receiver has it
  kEarlyDatagram,
  kEarlyParting,
  // Origin to target.
  kLock,
  kOperation,
  kSync,
  kConfirm,
  kRestored,
  kIntent,  // also between the engines of a window's ranks
  kQuery,
  // Target to origin.
  kData,
  kAck,
  kOver,
  kGeometry,
  kIntentNews,
  kMirrorResult,
  kReport,
  // Engine to engine.
  kRevoke,
  kRevokeDone,
  kOriginState,
  kEnd,
  kRelayed,
  kSqueezedOperation,  // stands for a kOperation, on a link
  kSeriesOperation,    // likewise: see link/series.hpp
  kSeriesEnd,
  kCheckpointStore,
  kMirrorNote,
  kVouch,
  kRevocationStep,
  kAmendment,  // a view that starts or ends worlds, encoded as a datagram
  // See withdrawal.hpp.
  kWithdrawOffer,
  kWithdrawalDone,
  // See kept_result.hpp.
  kNoteSeries,
  kResultPiece,
  kAskResult,
  // See canvass.hpp.
  kCanvass,
  kCanvassAnswer,
  // Rank to its own engine.
  kAttach,
  kExpose,
  kReadRegions,
  kWithdraw,
  kAnnounceRevocation,  // also the other way
  kNudge,
  kNote,
  kRevokeContext,  // also the other way
  kRankNews,       // also the other way, and between engines
  kFollow,         // also the other way
  kAbort,
  kStartWorld,
  kCallOffWorld,
  kEvict,
  kCheckpointCall,
  kCheckpointEnd,
  kMirrorCall,
  // Engine to its own rank.
  kDone,
  kRevoked,
  kRankLost,
  kFates,
  kMachineChanged,
  kSilence,
  kAllFinalized,
  kWorldAnswer,
  kCheckpointResult,
};

constexpr bool is_message(Kind kind) { return kind >= Kind::kMessage && kind <= Kind::kEarlyStep; }
constexpr bool is_about_early_copies(Kind kind) {
  return kind >= Kind::kCopiedMessage && kind <= Kind::kEarlyParting;
}
constexpr bool is_request(Kind kind) { return kind >= Kind::kLock && kind <= Kind::kQuery; }
constexpr bool is_reply(Kind kind) { return kind >= Kind::kData && kind <= Kind::kReport; }

struct Header {
  std::uint32_t body_bytes = 0;
  Kind kind{};
  Rank source = 0;
  Rank destination = 0;
};
static_assert(sizeof(Header) == 16);

inline constexpr std::size_t kMaxBodyBytes = 72 * 1024;

// Records start on 8-byte boundaries.
constexpr std::size_t record_bytes(std::size_t body_bytes) {
  return sizeof(Header) + ((body_bytes + 7) & ~std::size_t{7});
}

template <class T>
concept Plain = std::is_trivially_copyable_v<T> && std::has_unique_object_representations_v<T>;

template <Plain T>
Bytes bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

// Copies a T off the front of `bytes`. The copy matters: a rank can rewrite its queue at any time.
template <Plain T>
bool take_into(T& value, Bytes& bytes) {
  if (bytes.size() < sizeof(T)) return false;
  std::memcpy(&value, bytes.data(), sizeof(T));
  bytes = bytes.subspan(sizeof(T));
  return true;
}

template <Plain T>
std::optional<T> take(Bytes& bytes) {
  T value;
  return take_into(value, bytes) ? std::optional(value) : std::nullopt;
}

// Writes `value` at `place`, which is 8-byte aligned, and returns what follows it. Unlike memcpy,
// this stores field by field, and does not stall on a copy that was just assembled on the stack.
template <Plain T>
[[gnu::always_inline]] inline std::byte* put(std::byte* place, const T& value) {
  new (place) T(value);
  return place + sizeof(T);
}

struct Record {
  Header header;
  Bytes body;

  explicit operator bool() const { return header.kind != Kind::kNonsense; }

  template <Plain T>
  std::optional<T> as() const {
    Bytes rest = body;
    return take<T>(rest);
  }
};

// Takes the first record off `bytes`. The result is false, and nothing taken, if it is malformed.
[[gnu::always_inline]] inline Record take_record(Bytes& bytes) {
  Header header;
  if (bytes.size() < sizeof header) return {};
  std::memcpy(&header, bytes.data(), sizeof header);
  const std::size_t size = record_bytes(header.body_bytes);
  if (header.body_bytes > kMaxBodyBytes || size > bytes.size()) return {};
  const Bytes body = bytes.subspan(sizeof header, header.body_bytes);
  bytes = bytes.subspan(size);
  return {header, body};
}

// Starts a record in record_bytes(header.body_bytes) of space, and returns the space for its body.
[[gnu::always_inline]] inline std::byte* start_record(std::byte* place, const Header& header) {
  put(place + record_bytes(header.body_bytes) - 8, std::uint64_t{0});  // the padding
  return put(place, header);
}

template <Plain Body>
Header header_for(Rank source, Rank destination, std::size_t tail_bytes = 0) {
  return {.body_bytes = static_cast<std::uint32_t>(sizeof(Body) + tail_bytes),
          .kind = Body::kKind,
          .source = source,
          .destination = destination};
}

}  // namespace tidelock::wire
