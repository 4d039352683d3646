#include "engine/local/arena.hpp"

#include <fcntl.h>
#include <sys/resource.h>

#include "base/format.hpp"
#include "base/memory_limits.hpp"
#include "base/pid_namespace.hpp"
#include "wire/heap_end.hpp"

namespace tidelock::engine {
namespace {

constexpr std::uint64_t kWholePages = 64 * 1024;  // on every system
constexpr std::uint64_t kMailboxBytes = (sizeof(wire::Mailbox) / kWholePages + 1) * kWholePages;
constexpr std::uint64_t kFirstMailbox = 16 << 20;
constexpr std::uint64_t kEntryBytes = sizeof(wire::RankEntry);
// A slot's ranks take these in turn, as a process may still have an earlier one's memory mapped.
constexpr std::uint64_t kHeapsPerSlot = 16;

// The file is sparse, but `ulimit -f` applies to its size all the same.
wire::Heaps plan_heaps(std::uint64_t ranks, std::uint64_t slots) {
  constexpr std::uint64_t kUnit = 4 << 20;
  const std::uint64_t start = (kFirstMailbox + ranks * kMailboxBytes + kUnit - 1) / kUnit * kUnit;
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  if (limit.rlim_cur < start) {
    throw std::runtime_error(
        formatted("ulimit -f is {}, and the shared memory of {} ranks needs at least {}",
                  limit.rlim_cur / 1024, ranks, start / 1024));
  }
  const std::uint64_t spare = std::min<std::uint64_t>(limit.rlim_cur, INT64_MAX) - start;
  const std::uint64_t share = spare / 2 / std::max<std::uint64_t>(slots, 1);
  const std::uint64_t each = std::min(wire::Heaps::kAmple, share);
  const std::uint64_t own_bytes = each / kUnit * kUnit;
  const auto turns = std::clamp<std::uint64_t>(share / wire::Heaps::kAmple, 1, kHeapsPerSlot);
  const std::uint64_t shared_start = start + turns * slots * own_bytes;
  return {start, own_bytes, shared_start, shared_start + slots * each};
}

std::runtime_error lack_of_memory(const std::system_error& error) {
  return std::runtime_error(
      formatted("no memory for the ranks' mailboxes{}: {}", memory_limits(), error.what()));
}

}  // namespace

Arena::Arena(const Directory& directory, MachineId self, wire::Pacing pacing)
    : self_(self),
      slots_(directory.machine(self).slots),
      heaps_(plan_heaps(directory.ranks_of(kFirstWorld, self).size(), slots_.size())),
      file_(checked(memfd_create("tidelock", MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create")),
      scrapper_(fd()) {
  checked(ftruncate(fd(), static_cast<off_t>(heaps_.end)), "sizing the shared memory");
  // No rank can then pull pages from under the engine.
  checked(fcntl(fd(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL), "fcntl");
  page_ = map_fixture(0, sizeof(wire::MachinePage));
  page().version = wire::kArenaVersion;
  page().engine_pid = getpid();
  page().pid_namespace = pid_namespace();
  page().pacing = pacing;
  page().heaps = heaps_;
  directory.machine(self).name.copy(page().name.data(), page().name.size() - 1);
  constexpr std::size_t kRoom = (kFirstMailbox - sizeof(wire::MachinePage)) / kEntryBytes;
  page().rank_table = sizeof(wire::MachinePage);
  room_for_ranks_ = std::min(directory.ranks(), kRoom);
  add_ranks(directory);
  page().teams = directory.start().teams.count;
  if (page().teams == 0) return;
  const std::uint64_t bytes = whole_pages(page().teams * sizeof(wire::TeamState));
  page().team_table = take_table(bytes);
  team_table_ = map_fixture(page().team_table, bytes);
}

std::uint64_t Arena::take_table(std::uint64_t bytes) const {
  const std::optional<std::uint64_t> offset = page().take_shared(bytes);
  if (!offset) throw std::runtime_error("ulimit -f leaves no room to list the job's new ranks");
  check_in_heaps(*offset, bytes);
  return *offset;
}

// A rank may go on reading a table that has been outgrown, so that stays as it is. It happens only
// once, unless `ulimit -f` leaves no room for all the ranks that there can be.
void Arena::make_room_for_ranks(const Directory& directory) {
  const std::size_t total = directory.ranks_to_come();
  if (total * kEntryBytes <= rank_table_.size()) return;
  const bool moves = total > room_for_ranks_;
  const std::size_t room = !moves                        ? room_for_ranks_
                           : heaps_.are_offsets_scarce() ? 2 * total
                                                         : kMostRanks;
  const std::uint64_t offset =
      moves ? take_table(whole_pages(room * kEntryBytes)) : page().rank_table.load();
  Mapping table = map_sparse(offset, std::min(room, 2 * total) * kEntryBytes);
  for (const Rank rank : directory.ranks_between(0, moves ? ranks_ : 0))
    table.as<wire::RankEntry>()[rank] = rank_table_.as<wire::RankEntry>()[rank];
  rank_table_ = std::move(table);
  room_for_ranks_ = room;
  page().rank_table = offset;
}

void Arena::add_ranks(const Directory& directory) {
  const std::lock_guard lock(rank_table_mutex_);
  const auto total = static_cast<Rank>(directory.ranks_to_come());
  make_room_for_ranks(directory);
  ranks_ = std::max(ranks_, directory.skipped_to());
  commit_fixture(page().rank_table + ranks_ * kEntryBytes, (total - ranks_) * kEntryBytes);
  for (; ranks_ < total; ++ranks_) {
    const WorldId world = directory.world_of(ranks_);
    const WorldEntry& entry = directory.world(world);
    rank_table_.as<wire::RankEntry>()[ranks_] = {
        .place = directory.place_of(ranks_),
        .world = world,
        .family = entry.family,
        .world_start = entry.first,
        .world_end = entry.end,
        .family_start = directory.world(entry.family).first,
        .token = entry.token};
    if (directory.machine_of(ranks_) != self_) continue;
    rank_table_.as<wire::RankEntry>()[ranks_].mailbox =
        world == kFirstWorld ? kFirstMailbox + number_of(directory.slot_of(ranks_)) * kMailboxBytes
                             : find_mailbox(directory);
  }
  page().ranks = total;
}

void Arena::erase_ranks(const Erasure& erased) {
  const std::lock_guard lock(rank_table_mutex_);
  for (Rank rank = erased.first; rank < erased.end; ++rank)
    std::atomic_ref(rank_table_.as<wire::RankEntry>()[rank].world_end) = 0;
  const auto offset_of = [this](Rank rank) { return page().rank_table + rank * kEntryBytes; };
  const auto page_of = [&](Rank rank) { return offset_of(rank) / whole_pages(1) * whole_pages(1); };
  const std::uint64_t first =
      std::max(whole_pages(offset_of(erased.gap_first)), page_of(erased.first));
  const std::uint64_t end = std::min(page_of(erased.gap_end), whole_pages(offset_of(erased.end)));
  if (first < end) scrapper_.scrap(first, end - first);
}

// Until its whole family has ended, another rank may still write to an old mailbox.
std::uint64_t Arena::find_mailbox(const Directory& directory) {
  const auto unused = std::ranges::find_if(retired_, [&](const Retired& each) {
    return scrapper_.is_done(each.scrap) && directory.is_forgotten(directory.world_of(each.rank));
  });
  if (unused == retired_.end()) return page().take_shared(kMailboxBytes).value_or(0);
  const std::uint64_t offset = unused->offset;
  if (directory.is_on(unused->rank, self_))
    rank_table_.as<wire::RankEntry>()[unused->rank].mailbox = 0;
  retired_.erase(unused);
  const int mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
  return fallocate(fd(), mode, static_cast<off_t>(offset), kMailboxBytes) == 0 ? offset : 0;
}

void Arena::write_fate(Rank rank, wire::Fate fate, std::uint32_t number) {
  const std::lock_guard lock(rank_table_mutex_);
  auto* table = rank_table_.as<wire::RankEntry>();
  std::atomic_ref(table[rank].fate_numbers[number_of(fate)]) = number;
  if (fate == wire::Fate::kFailed) table[table[rank].family_start + number - 1].next_failed = rank;
}

void Arena::write_world_fate(const WorldEntry& world, wire::WorldFate fate) {
  const std::lock_guard lock(rank_table_mutex_);
  for (Rank rank = world.first; rank < world.end; ++rank)
    std::atomic_ref(rank_table_.as<wire::RankEntry>()[rank].world_fate) = fate;
}

void Arena::commit_fixture(std::uint64_t offset, std::uint64_t bytes) const try {
  if (bytes > 0) checked(commit(fd(), offset, bytes) ? 0 : -1, "fallocate");
} catch (const std::system_error& error) {
  throw lack_of_memory(error);
}

Mapping Arena::map_sparse(std::uint64_t offset, std::uint64_t bytes) const try {
  return {fd(), offset, bytes, Mapping::Use::kNeeded};
} catch (const std::system_error& error) {
  throw lack_of_memory(error);
}

Mapping Arena::map_fixture(std::uint64_t offset, std::uint64_t bytes) const {
  commit_fixture(offset, bytes);
  return map_sparse(offset, bytes);
}

Mapping Arena::open_mailbox(const Directory& directory, Rank rank) {
  if (mailbox_of(rank) == 0) throw std::runtime_error("ulimit -f leaves no room for a mailbox");
  Mapping mapping = map_fixture(mailbox_of(rank), sizeof(wire::Mailbox));
  const std::size_t slot = number_of(directory.slot_of(rank));
  std::atomic<std::uint64_t>& heap = slots_[slot].heap;
  const std::uint64_t next = heap + slots_.size() * heaps_.own_bytes;
  heap = heap != 0 && next < heaps_.shared_start ? next : heaps_.start + slot * heaps_.own_bytes;

  wire::Mailbox& mailbox = *mapping.as<wire::Mailbox>();
  mailbox.own_heap = heap;
  const WorldEntry& world = directory.world(directory.world_of(rank));
  if (world.order != nullptr) mailbox.birth = {world.token, world.order->asker};
  mailbox.is_open = 1;
  return mapping;
}

void Arena::scrap_heap(SlotId slot, std::uint64_t heap) {
  const std::uint64_t bytes = heaps_.own_bytes - wire::bytes_at_heap_end(heaps_);
  if (heap != 0) slots_[number_of(slot)].scrap = scrapper_.scrap(heap, bytes);
}

void Arena::scrap_heap_end(SlotId slot, std::uint64_t heap) {
  const std::uint64_t bytes = wire::bytes_at_heap_end(heaps_);
  if (heap != 0 && bytes > 0)
    slots_[number_of(slot)].scrap = scrapper_.scrap(heap + heaps_.own_bytes - bytes, bytes);
}

void Arena::scrap_mailbox(std::uint64_t offset) { scrapper_.scrap(offset, kMailboxBytes); }

void Arena::retire_mailbox(Rank rank, std::uint64_t offset) {
  const std::lock_guard lock(rank_table_mutex_);
  const std::uint64_t scrap = scrapper_.scrap(offset, kMailboxBytes);
  if (heaps_.are_offsets_scarce()) retired_.push_back({rank, offset, scrap});
}

void Arena::check_in_heaps(std::uint64_t offset, std::uint64_t bytes) const {
  if (bytes > 0 && (offset < heaps_.start || offset > heaps_.end || bytes > heaps_.end - offset)) {
    throw std::system_error(EINVAL, std::generic_category());
  }
}

Mapping Arena::map(std::uint64_t offset, std::uint64_t bytes, Mapping::Use use) const {
  check_in_heaps(offset, bytes);
  return {fd(), offset, bytes, use};
}

pid_t Arena::process_of(std::uint64_t mailbox) const {
  struct flock lock {};
  lock.l_type = F_WRLCK;
  lock.l_start = static_cast<off_t>(mailbox);
  lock.l_len = 1;
  return fcntl(fd(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK ? lock.l_pid : 0;
}

}  // namespace tidelock::engine
