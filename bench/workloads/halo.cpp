// Halo exchange: each epoch writes 1 to 8 strips of 0.5 to 30 KiB into one neighbour's tile.
// East and west strips are columns, so both ends of those puts are strided word by word.
#include <numeric>

#include "bench.hpp"

namespace bench {
namespace {

constexpr int kTile = 64;
constexpr int kRow = kTile + 2;
constexpr int kPlane = kRow * kRow;
constexpr int kSides = 4;  // west, east, south, north; side ^ 1 is the opposite one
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

// A twisted torus on which, given four machines, every neighbour is on another machine.
int neighbour(const Settings& s, int side) {
  const int distance = (s.one_machine() ? 1 : s.ranks_per_machine) + side / 2;
  return ((s.rank + (side % 2 == 0 ? -distance : distance)) % s.size + s.size) % s.size;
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

}  // namespace

void halo(const Settings& s, Meter& meter) {
  std::vector<std::uint64_t> tile(std::size_t{kPlane} * planes_before(kFields));
  for (std::size_t i = 0; i < tile.size(); ++i) tile[i] = pattern(s.seed, s.rank, i);
  Window window(s, tile.size());
  std::array<std::array<MPI_Datatype, kFields>, kSides> types{};
  std::vector<double> weights;
  for (int side = 0; side < kSides; ++side) {
    for (int field = 0; field < kFields; ++field) types[side][field] = strip_type(field, side);
    weights.push_back(popularity(s)[neighbour(s, side)]);
  }
  std::mt19937_64 random(s.seed + s.rank);
  std::discrete_distribution<int> pick_side(weights.begin(), weights.end());
  std::array<Stamps, kSides> sent{};
  std::uint64_t epoch = 0;

  meter.run(true, [&] {
    const int side = pick_side(random);
    const int target = neighbour(s, side);
    const int first = static_cast<int>(random() % kFields);
    const int strips = 1 + static_cast<int>(random() % kFields);
    ++epoch;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, *window);
    for (int strip = 0; strip < strips; ++strip) {
      const int field = (first + strip) % kFields;
      tile[cell(field, side, false, kStampCell)] = sent[side][field] = epoch;
      MPI_Put(&tile[cell(field, side, false)], 1, types[side][field], target,
              cell(field, side ^ 1, true), 1, types[side][field], *window);
      meter.count(target, std::int64_t{8} * kTile * kLayers[field]);
    }
    MPI_Win_unlock(target, *window);
  });

  const std::vector<std::uint64_t> expected = expected_window(s, sent);
  window.visit(
      [&](std::uint64_t* own) { meter.check(std::equal(expected.begin(), expected.end(), own)); });
  for (auto& of_side : types) {
    for (MPI_Datatype& type : of_side) MPI_Type_free(&type);
  }
}

}  // namespace bench
