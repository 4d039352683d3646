// What the mirrored windows of one machine need from its engine.
#pragma once

#include <functional>

#include "protocol/checkpoint/notes.hpp"
#include "protocol/checkpoint/unwritten.hpp"
#include "protocol/mirror/image.hpp"
#include "protocol/mirror/notes.hpp"
#include "protocol/observation.hpp"
#include "wire/rma.hpp"

namespace tidelock::protocol::mirror {

using checkpoint::ImageReply;
using checkpoint::ImageRequest;
using DiskTask = std::function<void(const Folder&)>;
using DiskResult = std::function<void(const disk::FileError* error)>;  // which may be null
using CatalogResult = std::function<void(const ImageReply&)>;

// Zero stands for a window of an earlier job that this one has not opened.
constexpr std::uint64_t number_in_catalog(Id id) { return ImageId::kFirstWindow + id; }

wire::MirrorOutcome outcome_of(checkpoint::Outcome of_disk);
wire::MirrorOutcome outcome_of(const disk::FileError& error);

// Of writes to the checkpoint folder.
enum class Urgency : std::uint8_t {
  kNone,
  kSoon,  // the job has been warned of its end
  kLast,  // every rank has finalized
};

class Host {
 public:
  // These two give space for a record's body, which is valid until the next call. The host takes a
  // Revoke in the rank's place, and answers as the rank's next request.
  virtual std::byte* send(MachineId other, const wire::Header& header) = 0;
  virtual std::byte* deliver(const wire::Header& to_local_rank) = 0;
  // These replace its earlier wishes. The job decides on them in a view.
  virtual void wish(const std::vector<Placement>& placements) = 0;
  // No machine that lacks the view may learn of this one's crash. Mirrors::fenced() follows, once
  // that is so.
  virtual void fence(std::uint32_t view) = 0;

  // Rises whenever has_failed() may have become true of a rank.
  virtual std::uint64_t failures() = 0;
  // True of any failure that the sender of a note had heard of, before that note is received.
  virtual bool has_failed(Rank rank) = 0;
  // Of a local rank that has not ended.
  virtual bool is_dying(Rank rank) = 0;

  virtual bool has_folder() = 0;
  virtual Urgency urgency() = 0;
  // `task` runs on a thread that may block. `then` follows as one more call of the Mirrors.
  virtual void on_disk(DiskTask task, DiskResult then) = 0;
  // `then` follows likewise.
  virtual void ask_cataloguer(std::string_view name, const ImageRequest& request,
                              CatalogResult then) = 0;
  virtual checkpoint::Unwritten& unwritten() = 0;

  virtual void lock_event(const LockEvent& event) = 0;
  virtual void checkpoint_event(const CheckpointEvent& event) = 0;

 protected:
  ~Host() = default;
};

}  // namespace tidelock::protocol::mirror
