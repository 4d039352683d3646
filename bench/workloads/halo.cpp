// Halo exchange: each epoch writes 1 to 8 strips of 0.5 to 30 KiB into one neighbour's tile.
// East and west strips are columns, so both ends of those puts are strided word by word.
#include <numeric>

#include "bench.hpp"

#if __has_include(<mpi-ext.h>)
#include <mpi-ext.h>
#endif

namespace bench {
namespace {

constexpr int kTile = 64;
constexpr int kRow = kTile + 2;
constexpr int kPlane = kRow * kRow;
constexpr std::array kLayers = {1, 1, 1, 1, 2, 4, 8, 60};
constexpr int kFields = kLayers.size();
constexpr int kStampCell = kTile / 2;  // of a strip's first layer; holds the number of the epoch

int planes_before(int field) {
  return std::accumulate(kLayers.begin(), kLayers.begin() + field, 0);
}

// The index of a cell in the tile's outermost line on one side, or in the halo beyond it.
int cell(int field, int side, bool in_halo, int along = 0, int layer = 0) {
  const int across = side % 2 == 0 ? 1 - in_halo : kTile + in_halo;
  const int in_plane = side < 2 ? (along + 1) * kRow + across : across * kRow + along + 1;
  return (planes_before(field) + layer) * kPlane + in_plane;
}

MPI_Datatype strip_type(int field, int side) {
  MPI_Datatype line;
  MPI_Datatype strip;
  MPI_Type_vector(side < 2 ? kTile : 1, side < 2 ? 1 : kTile, kRow, MPI_UINT64_T, &line);
  MPI_Type_create_hvector(kLayers[field], 1, kPlane * sizeof(std::uint64_t), line, &strip);
  MPI_Type_commit(&strip);
  MPI_Type_free(&line);
  return strip;
}

using Stamps = std::array<std::uint64_t, kFields>;

// Every word of the window: each strip as its neighbour last sent it, and zero elsewhere.
std::vector<std::uint64_t> expected_window(const Settings& s,
                                           const std::array<Stamps, kSides>& sent) {
  std::vector<std::uint64_t> words(std::size_t{kPlane} * planes_before(kFields));
  for (int side = 0; side < kSides; ++side) {
    const int from = neighbour(s, side ^ 1);
    Stamps stamps{};
    MPI_Sendrecv(&sent[side], kFields, MPI_UINT64_T, neighbour(s, side), side, &stamps, kFields,
                 MPI_UINT64_T, from, side, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int field = 0; field < kFields; ++field) {
      if (stamps[field] == 0) continue;
      for (int i = 0; i < kLayers[field] * kTile; ++i) {
        words[cell(field, side ^ 1, true, i % kTile, i / kTile)] =
            pattern(s.seed, from, cell(field, side, false, i % kTile, i / kTile));
      }
      words[cell(field, side ^ 1, true, kStampCell)] = stamps[field];
    }
  }
  return words;
}

// A rank's tile, and the window into which its neighbours write theirs.
class Tile {
 public:
  Tile(const Settings& s, Meter& meter) : s_(s), meter_(meter) {
    for (std::size_t i = 0; i < cells_.size(); ++i) cells_[i] = pattern(s.seed, s.rank, i);
    for (int side = 0; side < kSides; ++side) {
      for (int field = 0; field < kFields; ++field) types_[side][field] = strip_type(field, side);
    }
  }
  ~Tile() {
    for (auto& of_side : types_) {
      for (MPI_Datatype& type : of_side) MPI_Type_free(&type);
    }
  }
  Tile(const Tile&) = delete;
  Tile& operator=(const Tile&) = delete;

  // One epoch. If epochs overlap, it ends before the next on its target, or with finish().
  void send(int side, std::mt19937_64& random) {
    const int target = neighbour(s_, side);
    const int first = static_cast<int>(random() % kFields);
    const int strips = 1 + static_cast<int>(random() % kFields);
    ++epoch_;
    if (std::erase(begun_, target) != 0) MPI_Win_unlock(target, *window_);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, *window_);
    for (int strip = 0; strip < strips; ++strip) {
      const int field = (first + strip) % kFields;
      cells_[cell(field, side, false, kStampCell)] = sent_[side][field] = epoch_;
      MPI_Put(&cells_[cell(field, side, false)], 1, types_[side][field], target,
              cell(field, side ^ 1, true), 1, types_[side][field], *window_);
      meter_.count(target, std::int64_t{8} * kTile * kLayers[field]);
    }
#ifdef TIDELOCK
    if (s_.overlap) {
      MPIX_Win_unlock_begin(target, *window_);
      return begun_.push_back(target);
    }
#endif
    MPI_Win_unlock(target, *window_);
  }

  bool is_sending() const { return !begun_.empty(); }
  void finish() {
    for (const int target : begun_) MPI_Win_unlock(target, *window_);
    begun_.clear();
  }

  // Collective.
  void check() {
    finish();
    const std::vector<std::uint64_t> expected = expected_window(s_, sent_);
    window_.visit([&](std::uint64_t* own) {
      meter_.check(std::equal(expected.begin(), expected.end(), own));
    });
  }

 private:
  const Settings& s_;
  Meter& meter_;
  std::vector<std::uint64_t> cells_ =
      std::vector<std::uint64_t>(std::size_t{kPlane} * planes_before(kFields));
  Window window_{s_, cells_.size()};
  std::array<std::array<MPI_Datatype, kFields>, kSides> types_{};
  std::array<Stamps, kSides> sent_{};
  std::uint64_t epoch_ = 0;
  std::vector<int> begun_;  // the targets whose unlocks are under way
};

std::discrete_distribution<int> sides_by_popularity(const Settings& s) {
  std::array<double, kSides> weights{};
  for (int side = 0; side < kSides; ++side) weights[side] = popularity(s)[neighbour(s, side)];
  return {weights.begin(), weights.end()};
}

}  // namespace

// No rank waits for another, and some neighbours are more popular than others.
void halo(const Settings& s, Meter& meter) {
  Tile tile(s, meter);
  std::mt19937_64 random(s.seed + s.rank);
  auto pick_side = sides_by_popularity(s);
  meter.run(true, [&] { tile.send(pick_side(random), random); });
  tile.check();
}

// The same with neighbours both near and far, and a ticket from the hot queue in one turn of eight.
void halo_queue(const Settings& given, Meter& meter) {
  Settings s = given;
  s.has_near_neighbours = true;
  Tile tile(s, meter);
  Queue queue(s, meter);
  std::mt19937_64 random(s.seed + s.rank);
  auto pick_side = sides_by_popularity(s);
  meter.run(true, [&] {
    tile.send(pick_side(random), random);
    if (random() % 8 == 0) queue.count(Queue::draw(*queue));
  });
  tile.check();
  queue.check();
}

// In each step a rank computes, writes to a neighbour and tells it so, four times over. It then
// waits to be told the same by all four.
void halo_steps(const Settings& s, Meter& meter) {
  Tile tile(s, meter);
  std::mt19937_64 random(s.seed + s.rank);
  std::uint64_t step = 0;
  meter.run_in_step(true, [&] {
    ++step;
    for (int side = 0, told = 0; side < kSides; ++side) {
      meter.work();
      tile.send(side, random);
      if (side == kSides - 1) tile.finish();
      for (; told <= side && !tile.is_sending(); ++told) {
        MPI_Send(&step, 1, MPI_UINT64_T, neighbour(s, told), told, MPI_COMM_WORLD);
      }
    }
    for (int side = 0; side < kSides; ++side) {
      std::uint64_t told = 0;
      MPI_Recv(&told, 1, MPI_UINT64_T, neighbour(s, side ^ 1), side, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
      meter.check(told == step);
    }
  });
  tile.check();
}

}  // namespace bench
