#include "protocol/checkpoint/disk.hpp"

#include <cerrno>

namespace tidelock::protocol::checkpoint {
namespace {

static_assert(kExtentBytes == disk::kExtentBytes && kLargestSegment == disk::kLargestSegment);

// A pack is deleted only when all of it has been replaced. So a name that has this much on the
// machine gets a pack of its own, and the others share packs of about twice the size.
constexpr std::int64_t kLargeShare = 32 << 20;

void add_segment(disk::PackWriter& pack, const Image& image) {
  Buffer extent;
  Buffer spare;
  Effort unmetered = 0;
  for (std::int64_t start = 0; start < image.size; start += kExtentBytes) {
    const std::int64_t end = std::min(start + kExtentBytes, image.size);
    bool is_zeros = true;
    for (std::int64_t at = start; at < end; at += kPieceBytes)
      is_zeros &= image.at(at).code == Code::kZeros;
    extent.clear();
    for (std::int64_t at = start; at < end && !is_zeros; at += kPieceBytes) {
      const std::size_t length = image.length_at(at);
      const std::byte* plain = image.at(at).decode(length, spare, unmetered);
      if (plain == nullptr) throw disk::FileError("a copy in memory", disk::FileError::kDamaged);
      std::memcpy(extent.extend(length), plain, length);
    }
    pack.add_extent(extent.view());
  }
  pack.end_segment(image.size);
}

}  // namespace

Outcome outcome_of(const disk::FileError& error) {
  return error.code() == ENOSPC || error.code() == EDQUOT ? Outcome::kNoSpace : Outcome::kFileError;
}

void Disk::write(Write write) {
  const std::lock_guard lock(mutex_);
  is_urgent_ |= write.is_awaited;
  // So a stuck file system holds on to no more than two saves of a segment.
  std::shared_ptr<Write>& place = waiting_[{write.name, write.part.segment}];
  if (!place || place->part.serial < write.part.serial) {
    place = std::make_shared<Write>(std::move(write));
  }
  if (!std::exchange(writing_, true)) gather();
}

void Disk::gather() {
  start([this] { write_waiting(); }, is_urgent_ ? timing::kGatherForSync : timing::kGatherWrites);
}

Time Disk::time_to_write(std::uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  const auto [largest, took] = largest_write_;
  // A small write takes no less than one of this size, and so tells nothing of the rate.
  const double times = static_cast<double>(bytes) / std::max<double>(largest, kLargeShare);
  return std::chrono::duration_cast<Time>(took * std::max(times, 1.0));
}

void Disk::write_waiting() {
  std::unique_lock lock(mutex_);
  auto waiting = std::exchange(waiting_, {});
  is_urgent_ = false;
  lock.unlock();
  const Time began = now();
  std::uint64_t all_bytes = 0;
  for (const auto& [key, write] : waiting) all_bytes += write->image.size;

  std::map<std::pair<std::uint32_t, Name>, Writes> shares;  // by term
  for (auto& [key, write] : waiting) shares[{write->part.term, write->name}].push_back(write);
  std::vector<Writes> large;
  Writes small;
  std::int64_t small_bytes = 0;
  for (auto& [key, share] : shares) {
    std::int64_t bytes = 0;
    for (const auto& write : share) bytes += write->image.size;
    if (bytes >= kLargeShare) {
      large.push_back(std::move(share));
      continue;
    }
    if (!small.empty() && (small_bytes >= 2 * kLargeShare || small[0]->part.term != key.first)) {
      write_pack(std::exchange(small, {}));
      small_bytes = 0;
    }
    small.insert(small.end(), share.begin(), share.end());
    small_bytes += bytes;
  }
  if (!small.empty()) write_pack(small);
  for (const Writes& share : large) write_pack(share);

  lock.lock();
  if (all_bytes >= largest_write_.first) largest_write_ = {all_bytes, now() - began};
  writing_ = !waiting_.empty();
  if (writing_) gather();
}

// The cataloguer hears of a pack that has failed too, and deletes it.
void Disk::write_pack(const Writes& writes) {
  const disk::PackId id{{job, writes[0]->part.term}, self_ + 1, ++packs_};
  std::vector<disk::Location> locations(writes.size(), {.pack = id});
  Outcome outcome = Outcome::kDone;
  try {
    require_owner(files, owner_file);
    disk::PackWriter pack(files, id);
    for (const auto& write : writes) {
      add_segment(pack, write->image);
      // A sync may take long. The store lets go, since it may then change the pages.
      hand_over(*write->host, [write] { write->give_back(); });
    }
    locations = pack.finish();
    files.sync_names();
    failing_ = false;
  } catch (const disk::FileError& error) {
    outcome = outcome_of(error);
    if (!std::exchange(failing_, true)) writes[0]->trouble = error.what();
  }
  for (std::size_t i = 0; i < writes.size(); ++i) {
    Part& part = writes[i]->part;
    part.location = locations[i];
    part.outcome = outcome;
    part.parts_in_pack = writes.size();
    hand_over(*writes[i]->host, [write = writes[i]] { write->done(*write); });
  }
}

void Disk::run(Host& host, std::function<std::function<void()>()> task) {
  start([this, &host, task = std::move(task)] { hand_over(host, task()); }, 0s);
}

void Disk::run_apart(std::function<std::function<void()>()> task) {
  const auto run = [this, task = std::move(task)] {
    const std::function<void()> action = task();
    const std::lock_guard lock(mutex_);
    if (!stores_left_) action();
  };
  start(run, 0s);
}

void Disk::hand_over(Host& host, std::function<void()> action) {
  const std::lock_guard lock(mutex_);
  if (!stores_left_) host.run_in_store(std::move(action));
}

void Disk::leave_stores() {
  const std::lock_guard lock(mutex_);
  stores_left_ = true;
}

}  // namespace tidelock::protocol::checkpoint
