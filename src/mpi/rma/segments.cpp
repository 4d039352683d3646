#include "mpi/rma/segments.hpp"

#include "base/memory_limits.hpp"
#include "mpi/collective/collective.hpp"

namespace tidelock::mpi::rma {
namespace {

using memory::Block;

// Between segments that need not touch. It faults, so a rank that runs off its own hurts nobody.
constexpr std::int64_t kGap = 1 << 20;
constexpr std::int64_t kTooMuch = std::int64_t{1} << 60;

struct Wish {
  std::int64_t size = 0;
  std::int64_t unit = 1;
  std::int64_t alignment = 1;
  std::int64_t apart = 0;  // whether its segment need not touch the others
};

void check_one_machine(const Comm& comm) {
  for (int rank = 0; rank < comm.size(); ++rank) {
    if (port::machine_of(comm.group->job_rank(rank)) != port::machine_of(port::my_rank())) {
      throw Error(MPI_ERR_RMA_SHARED, "rank {} is on another machine", rank);
    }
  }
}

// Returns the size of the whole. Each segment starts at a multiple of `step`.
std::int64_t lay_out(std::vector<Segment>& segments, const std::vector<Wish>& wishes,
                     std::int64_t step, std::int64_t gap) {
  std::int64_t total = 0;
  for (const Wish& wish : wishes) {
    if (total > 0 && wish.size > 0) total = (total + gap + step - 1) / step * step;
    segments.push_back({total, wish.size, wish.unit});
    total = std::min(total + std::min(wish.size, kTooMuch), kTooMuch);
  }
  return total;
}

void forbid_gaps(const Block& block, const std::vector<Segment>& segments) {
  std::int64_t end = 0;
  for (const Segment& segment : segments) {
    if (segment.size == 0) continue;
    if (segment.offset > end) block.forbid(end, segment.offset - end);
    end = static_cast<std::int64_t>(whole_pages(segment.offset + segment.size));
  }
}

// Returns 0 if that rank finds no room.
std::uint64_t reserve_at(Comm& comm, int rank, std::int64_t bytes) {
  std::uint64_t offset = 0;
  std::optional<Error> error;
  if (comm.rank() == rank) {
    attempt(error, [&] { offset = Block::reserve(bytes, Block::Owner::kAllWhoMapIt); });
  }
  return collective::bcast_value(comm, offset, rank);
}

}  // namespace

void share_memory(Window& window, std::size_t alignment) {
  Comm& comm = *window.comm;
  check_one_machine(comm);
  const Wish mine{window.size, window.unit, static_cast<std::int64_t>(alignment),
                  window.hints.is_true("alloc_shared_noncontig") ? 1 : 0};
  const std::vector<Wish> wishes = collective::allgather_value(comm, mine, comm.size());
  const bool apart = std::ranges::all_of(wishes, &Wish::apart);
  const std::int64_t step = std::max(std::ranges::max(wishes, {}, &Wish::alignment).alignment,
                                     static_cast<std::int64_t>(page_bytes()));
  const std::int64_t total = lay_out(window.segments, wishes, apart ? step : 1, apart ? kGap : 0);

  std::uint64_t offset = reserve_at(comm, 0, total);
  if (offset == 0) {
    const std::vector<int> have_room =
        collective::allgather_value(comm, Block::has_freed_room(total) ? 1 : 0, comm.size());
    window.lender = static_cast<int>(std::ranges::max_element(have_room) - have_room.begin());
    offset = reserve_at(comm, window.lender, total);
  }
  if (offset == 0) {
    throw Error(MPI_ERR_NO_MEM, "{} bytes of shared memory cannot be had{}", total,
                memory_limits());
  }
  const Block& block = window.block.emplace(offset, total, Block::Owner::kAllWhoMapIt, step);
  if (apart) forbid_gaps(block, window.segments);
  const Segment& own = window.segments[comm.rank()];
  block.show_in_core_file(own.offset, own.size);
  window.base = byte_at(block.data(), own.offset);
}

}  // namespace tidelock::mpi::rma
