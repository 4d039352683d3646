#include "engine/local/arena.hpp"

#include <fcntl.h>

namespace tidelock::engine {
namespace {

constexpr std::uint64_t kScrapPerTick = 16 << 20;

}  // namespace

Arena::Arena(const Job& job, MachineId self, Temper temper)
    : file_(checked(memfd_create("tidelock", MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create")),
      bytes_(wire::slice_start(std::ranges::count(job.machine_of, self))) {
  checked(ftruncate(fd(), static_cast<off_t>(bytes_)), "sizing the shared memory");
  // No rank can then pull pages from under the engine.
  checked(fcntl(fd(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL), "fcntl");
  page_ = Mapping(fd(), 0, wire::MachinePage::bytes_for(job.machine_of.size()));
  page().version = wire::kArenaVersion;
  page().ranks = static_cast<Rank>(job.machine_of.size());
  page().engine_pid = getpid();
  page().temper = temper;
  job.machines[self].name.copy(page().name.data(), page().name.size() - 1);
  std::ranges::copy(job.machine_of, page().machine_of());
}

Mapping Arena::map(std::uint64_t offset, std::uint64_t bytes) const {
  if (offset < wire::slice_start(0) || offset > bytes_ || bytes > bytes_ - offset) {
    throw std::system_error(EINVAL, std::generic_category());
  }
  return {fd(), offset, bytes};
}

void Arena::scrap(std::size_t rank_index) {
  const std::uint64_t slice = wire::slice_start(rank_index);
  scrap_.emplace_back(slice + wire::kHeapStart, slice + wire::kSharedHeapStart);
}

void Arena::tick() {
  while (!scrap_.empty()) {
    auto& [start, end] = scrap_.front();
    const off_t data = lseek(fd(), static_cast<off_t>(start), SEEK_DATA);
    if (data < 0 || static_cast<std::uint64_t>(data) >= end) {
      scrap_.pop_front();
      continue;
    }
    start = std::min(data + kScrapPerTick, end);
    fallocate(fd(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, data,
              static_cast<off_t>(start) - data);
    return;
  }
}

}  // namespace tidelock::engine
