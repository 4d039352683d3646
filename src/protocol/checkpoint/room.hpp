// What a machine has promised to the drafts of large segments. A draft that would not fit is
// refused before its bytes move, and does not make those fail that would.
// Any thread may call it, and it must outlive its claims. See journal/short-of-memory.md.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "protocol/checkpoint/host.hpp"

namespace tidelock::protocol::checkpoint {

inline constexpr std::int64_t kLargeSegment = 8 << 20;

// It lasts for as long as its save or repair needs memory beside the settled copies.
class Claim {
 public:
  Claim(Room& room, const wire::CheckpointName& name, std::int64_t bytes);
  Claim(const Claim&) = delete;
  Claim& operator=(const Claim&) = delete;
  ~Claim();

  // The draft has taken that many more bytes.
  void use(std::int64_t bytes);
  // About. It was made from an estimate, which errs on the low side.
  bool covers(std::int64_t bytes) const { return bytes <= left_ + left_ / 16; }
  void use_up() { use(left_); }

 private:
  Room& room_;
  const wire::CheckpointName name_;
  std::int64_t left_;
};

// The ranks whose memory a claim must leave free.
struct Heed {
  std::int64_t segment = 0;   // the bytes that each saves,
  std::int64_t rank = 0;      // and all that it takes, if that is known
  bool first_copies = false;  // they also need room to capture
  bool restores = false;      // those that are restoring may have yet to touch their arrays
};

class Room {
 public:
  // Whether the machine could take that many more bytes for copies,
  using HasRoom = std::function<bool(std::int64_t bytes)>;
  // and how many they have.
  using InUse = std::function<std::int64_t()>;

  // Smaller segments than `least_segment` just try.
  Room(HasRoom has_room, InUse in_use, std::int64_t least_segment = kLargeSegment)
      : has_room_(std::move(has_room)), in_use_(std::move(in_use)), least_segment_(least_segment) {}

  bool is_large(std::int64_t segment_bytes) const { return segment_bytes >= least_segment_; }
  // Whether the machine could not hold two copies and two drafts of that size for each slot.
  bool is_tight(std::int64_t segment_bytes) const;
  // Null if there is no room.
  std::shared_ptr<Claim> claim(const wire::CheckpointName& name, std::int64_t bytes,
                               const Heed& heed = {});
  // What must be available for that many spare bytes to be kept. Where ranks offer saves and memory
  // is tight, copies will soon fill them again, so only what ranks may come to take counts.
  std::int64_t needed_beside(std::int64_t spare_bytes);
  // While the result lasts, one slot has its first copy, and needs no room kept for it.
  std::shared_ptr<void> house();
  // While the result lasts, a rank is restoring that many bytes.
  std::shared_ptr<void> restore(std::int64_t bytes);
  // Whether a draft of another name has memory, which it will give back.
  bool has_rival(const wire::CheckpointName& name);

  // For bytes that are partly the ranks'. Limits on the engine's own process do not count those.
  HasRoom has_room_with_ranks = [this](std::int64_t bytes) { return has_room_(bytes); };
  std::int64_t slots = 0;
  // Those in which no rank has yet shown that it has filled its state.
  std::atomic<std::int64_t> idle_slots = 0;

 private:
  friend class Claim;

  bool could_hold(std::int64_t bytes) const;
  std::int64_t kept_for(const Heed& heed) const;

  const HasRoom has_room_;
  const InUse in_use_;
  const std::int64_t least_segment_;
  std::atomic<std::int64_t> promised_ = 0;
  std::atomic<std::int64_t> housed_ = 0;
  std::atomic<std::int64_t> restoring_ = 0;  // bytes
  std::mutex mutex_;
  Heed offered_;  // of the last claim that knew its rank
  std::multiset<wire::CheckpointName> names_;
};

}  // namespace tidelock::protocol::checkpoint
