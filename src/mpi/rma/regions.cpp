#include "mpi/rma/regions.hpp"

#include <thread>

#include "mpi/binding/api.hpp"
#include "mpi/memory/privacy.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/grants.hpp"
#include "mpi/rma/queries.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {
namespace {

using memory::Block;
using wire::RegionLog;

Regions& regions_of(MPI_Win win) {
  auto& regions = windows.get(win).regions;
  if (!regions) throw Error(MPI_ERR_RMA_FLAVOR, "the window is not from MPI_Win_create_dynamic");
  return *regions;
}

// The program may unmap what it detaches, so this is the last chance to find a store there.
void check_before_detach(Window& window, const void* base) {
  Access& own = window.access(window.comm->rank());
  if (own.gate && own.gate->user().newest_report() != 0) check_region(own, base);
}

}  // namespace

Regions::Regions(ContextId window)
    : window_(window),
      offset_(Block::reserve(sizeof(RegionLog), Block::Owner::kAllWhoMapIt)),
      block_(offset_, sizeof(RegionLog), Block::Owner::kAllWhoMapIt) {}

void Regions::await_engine() const {
  port::tell_engine(wire::ReadRegions{window_});
  port::await_done();
}

// Other threads may change the regions during the wait, so it comes before anything else.
void Regions::await_room() {
  while (log().written.load() - log().read.load() == RegionLog::kChanges) await_engine();
}

void Regions::append(RegionLog::Change change) {
  const std::uint64_t written = log().written.load(std::memory_order_relaxed);
  log().changes[written % RegionLog::kChanges] = change;
  log().written.store(written + 1);
}

void Regions::attach(const void* base, std::int64_t size) {
  if (size == 0) return void(empty_.insert(base));
  await_room();
  const auto address = static_cast<std::int64_t>(value_of(base));
  if (!attached_.attach(address, size)) {
    throw Error(MPI_ERR_RMA_ATTACH, "the memory at {} overlaps memory that is already attached",
                base);
  }
  if (memory::is_private(base, size)) return append({address, size});
  // The engine must see each shared region before it is used.
  log().urgent = log().written + 1;
  append({address, size});
  shared_.insert(base);
  await_engine();
}

// Of several regions at one address the empty ones go first, so that no bytes go too early.
void Regions::detach(const void* base) {
  if (empty_.extract(base)) return;
  await_room();
  const auto address = static_cast<std::int64_t>(value_of(base));
  if (!attached_.detach(address))
    throw Error(MPI_ERR_BASE, "the memory at {} is not attached", base);
  append({address, -1});
  const std::uint64_t visit = log().visits.load();
  while (visit % 2 != 0 && log().visits.load() == visit) std::this_thread::sleep_for(1us);
  // Otherwise the next rank to attach those bytes would pass for an alias.
  if (shared_.erase(base) != 0) await_engine();
}

}  // namespace tidelock::mpi::rma

namespace tidelock::api {

void Win_attach(MPI_Win win, void* base, MPI_Aint size) {
  if (size < 0) throw mpi::Error(MPI_ERR_SIZE, "size {} is negative", size);
  mpi::port::await_grants();
  mpi::rma::regions_of(win).attach(base, size);
}

void Win_detach(MPI_Win win, const void* base) {
  mpi::port::await_grants();
  mpi::rma::Regions& regions = mpi::rma::regions_of(win);
  mpi::rma::check_before_detach(mpi::rma::windows.get(win), base);
  regions.detach(base);
}

}  // namespace tidelock::api
