// A rank's window has two steps' strips for each side, since a neighbour can be one step ahead.
#include "halo.hpp"

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <numeric>
#include <thread>

#include "common/clock.hpp"
#include "faults.hpp"

namespace ensemble {
namespace {

constexpr int kSideCount = std::size(kSides);

int opposite(Side side) { return side ^ 1; }

int longest_part(int cells, int parts) { return (cells + parts - 1) / parts; }

}  // namespace

Halo::Halo(const Options& options, const Coast& coast, const Group& group, Tally& tally)
    : options_(options),
      group_(group),
      tally_(tally),
      tiling_(group.size),
      fields_(static_cast<int>(coast.layers.size())),
      window_{.comm = group.comm, .figures = &tally.figures} {
  const std::size_t edge = std::max(longest_part(coast.width, tiling_.columns),
                                    longest_part(coast.height, tiling_.rows));
  for (const int layers : coast.layers)
    offsets_.push_back(offsets_.back() + sizeof(Stamp) + edge * layers * sizeof(double));
  const std::size_t bytes =
      std::max((offsets_.back() * 2 * kSideCount + 63) / 64 * 64, options.window_mib << 20);

  // This program hears of failures only from MPI, and never nests locks.
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  if (!options.outside_news) MPI_Info_set(info, "mpix_assert_no_outside_news", "true");
  MPI_Info_set(info, "mpix_assert_independent_epochs", "true");
  MPI_Win_allocate(MPI_Aint(bytes), 1, info, group.comm, &base_, &window_.win);
  MPI_Info_free(&info);
#ifdef TIDELOCK
  MPI_Win_set_errhandler(window_.win, MPI_ERRORS_RETURN);
#endif
  sure_epoch(window_, group.rank, [&] { std::memset(base_, 0, bytes); });
  MPI_Barrier(group.comm);
}

int Halo::begin(int member) {
  std::vector<int> ranks(group_.size);
  std::iota(ranks.begin(), ranks.end(), 0);
  if (group_.size == options_.group) ranks = tiling_.shifted(ranks, member);
  const auto index = static_cast<int>(std::ranges::find(ranks, group_.rank) - ranks.begin());
  neighbours_.clear();
  for (const Side side : kSides) {
    const int other = tiling_.neighbour(index, side);
    if (other < 0) continue;
    neighbours_.push_back({side, ranks[other], std::vector<std::vector<double>>(fields_)});
  }
  stamp_.member_plus_one = member + 1;
  return index;
}

void Halo::exchange(Tile& tile, int step) {
  stamp_.step = step;
  for (Neighbour& neighbour : neighbours_) {
    for (int field = 0; field < fields_; ++field) {
      std::vector<double>& strip = neighbour.strips[field];
      strip.resize(kStampDoubles + tile.strip_length(neighbour.side, field));
      std::memcpy(strip.data(), &stamp_, sizeof stamp_);
      tile.copy_edge(neighbour.side, field, strip.data() + kStampDoubles);
    }
  }
  for (int first = 0; first < fields_; first += options_.strips_per_epoch) {
    const int count = std::min(options_.strips_per_epoch, fields_ - first);
    const double started = now();
    send(first, first + count);
    const double seconds = now() - started;
    for (const Neighbour& to : neighbours_)
      tally_.count_epoch(std::span(to.strips).subspan(first, count), group_.is_far[to.rank],
                         seconds);
  }
  receive(tile);
}

std::size_t Halo::slot(int side, int field) const {
  return (stamp_.step % 2 * kSideCount + side) * offsets_.back() + offsets_[field];
}

// The unlock returns any fault that a put has met.
void Halo::put(const Neighbour& to, int first_field, int end_field) const {
  for (int field = first_field; field < end_field; ++field) {
    const std::vector<double>& strip = to.strips[field];
    const auto bytes = static_cast<int>(strip.size() * sizeof(double));
    const auto place = static_cast<MPI_Aint>(slot(opposite(to.side), field));
    MPI_Put(strip.data(), bytes, MPI_BYTE, to.rank, place, bytes, MPI_BYTE, window_.win);
  }
  faults::at(faults::kHaloLock);
}

// Those whose strips have not all come. Without the lock, this is only a hint.
bool Halo::find_late() {
  late_.clear();
  for (const Neighbour& from : neighbours_) {
    for (int field = 0; field < fields_; ++field) {
      const auto& stamp = *reinterpret_cast<const volatile Stamp*>(base_ + slot(from.side, field));
      if (stamp.member_plus_one == stamp_.member_plus_one && stamp.step == stamp_.step) continue;
      late_.push_back(from.rank);
      break;
    }
  }
  return !late_.empty();
}

// Taking the lock waits for a sender in mid-epoch, and erases what one that lost its lock has left.
void Halo::receive(Tile& tile) {
  do {
    while (find_late()) await(late_);
    sure_epoch(window_, group_.rank, [&] {
      if (find_late()) return;
      for (const Neighbour& from : neighbours_) {
        for (int field = 0; field < fields_; ++field) {
          const auto* strip = reinterpret_cast<const double*>(base_ + slot(from.side, field));
          tile.fill_halo(from.side, field, strip + kStampDoubles);
        }
      }
    });
  } while (!late_.empty());
}

#ifdef TIDELOCK

// The epochs on all neighbours are under way at once.
void Halo::send(int first_field, int end_field) {
  std::array<int, kSideCount> errors{};
  for (const Neighbour& to : neighbours_) {
    errors[to.side] = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, to.rank, 0, window_.win);
    if (errors[to.side]) continue;
    put(to, first_field, end_field);
    MPIX_Win_unlock_begin(to.rank, window_.win);
  }
  await({});  // one sleep for all the answers
  for (const Neighbour& to : neighbours_) {
    if (!errors[to.side]) errors[to.side] = MPI_Win_unlock(to.rank, window_.win);
  }
  for (const Neighbour& to : neighbours_) {
    if (!errors[to.side]) continue;
    see_through(window_, to.rank, errors[to.side], [&] { put(to, first_field, end_field); });
  }
}

void Halo::await(std::span<const int> origins) {
  const auto count = static_cast<int>(origins.size());
  if (const int error = MPIX_Win_await_origins(window_.win, count, origins.data(), &writes_seen_))
    MPI_Comm_call_errhandler(group_.comm, error);
}

#else

// A rank that held two locks could deadlock, so each epoch ends before the next begins.
void Halo::send(int first_field, int end_field) {
  for (const Neighbour& to : neighbours_)
    epoch(window_.win, to.rank, [&] { put(to, first_field, end_field); });
}

// Another MPI can only poll. The probe lets one without a progress engine serve this rank's window.
void Halo::await(std::span<const int>) {
  int found = 0;
  MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  if (options_.nap_us == 0) return std::this_thread::yield();
  std::this_thread::sleep_for(std::chrono::microseconds(options_.nap_us));
}

#endif

}  // namespace ensemble
