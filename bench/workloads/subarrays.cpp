// Halos as a Fortran model has them: its own 3-D field is the window, and subarray types describe
// the faces at both ends of each put. The halo is two cells wide.
#include "bench.hpp"

namespace bench {
namespace {

constexpr int kHalo = 2;
constexpr std::array kInner = {43, 82, 16};
constexpr std::array kWhole = {kInner[0] + 2 * kHalo, kInner[1] + 2 * kHalo, kInner[2]};
constexpr int kCells = kWhole[0] * kWhole[1] * kWhole[2];

// The outermost cells of the interior on one side, or the halo beyond them.
class Face {
 public:
  Face(int side, bool in_halo) {
    const int axis = side / 2;
    const int outwards = in_halo ? kHalo : 0;
    sizes_[axis] = kHalo;
    starts_[axis] = side % 2 == 0 ? kHalo - outwards : kInner[axis] + outwards;
    MPI_Type_create_subarray(3, kWhole.data(), sizes_.data(), starts_.data(), MPI_ORDER_FORTRAN,
                             MPI_UINT64_T, &type_);
    MPI_Type_commit(&type_);
  }
  ~Face() { MPI_Type_free(&type_); }
  Face(const Face&) = delete;
  Face& operator=(const Face&) = delete;

  MPI_Datatype type() const { return type_; }
  int cells() const { return sizes_[0] * sizes_[1] * sizes_[2]; }
  // The index in the field of one of its cells.
  int cell(int number) const {
    const int x = starts_[0] + number % sizes_[0];
    const int y = starts_[1] + number / sizes_[0] % sizes_[1];
    return (number / sizes_[0] / sizes_[1] * kWhole[1] + y) * kWhole[0] + x;
  }

 private:
  std::array<int, 3> sizes_ = kInner;
  std::array<int, 3> starts_ = {kHalo, kHalo, 0};
  MPI_Datatype type_ = MPI_DATATYPE_NULL;
};

std::array<Face, kSides> faces(bool in_halo) {
  return {Face(0, in_halo), Face(1, in_halo), Face(2, in_halo), Face(3, in_halo)};
}

// It lies in no other face, and holds the number of the turn.
int stamp_cell(const Face& face) { return face.cell(kInner[0] / 2); }

}  // namespace

// A turn is one epoch on each neighbour. No rank waits for another.
void halo_subarrays(const Settings& s, Meter& meter) {
  const std::array edges = faces(false);
  const std::array halos = faces(true);
  Window window(s, kCells);
  std::uint64_t* field = nullptr;
  std::vector<std::uint64_t> expected(kCells);
  for (int i = 0; i < kCells; ++i) expected[i] = pattern(s.seed, s.rank, i);
  window.visit([&](std::uint64_t* own) { std::ranges::copy(expected, field = own); });

  std::uint64_t turn = 0;
  meter.run(true, [&] {
    ++turn;
    for (int side = 0; side < kSides; ++side) {
      const int target = neighbour(s, side);
      field[stamp_cell(edges[side])] = turn;
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, *window);
      MPI_Put(field, 1, edges[side].type(), target, 0, 1, halos[side ^ 1].type(), *window);
      MPI_Win_unlock(target, *window);
      meter.count(target, std::int64_t{8} * edges[side].cells());
    }
  });

  for (int side = 0; side < kSides; ++side) {
    const int from = neighbour(s, side ^ 1);
    for (int i = 0; i < edges[side].cells(); ++i) {
      expected[halos[side ^ 1].cell(i)] = pattern(s.seed, from, edges[side].cell(i));
    }
    expected[stamp_cell(edges[side])] = turn;
    MPI_Sendrecv(&turn, 1, MPI_UINT64_T, neighbour(s, side), side,
                 &expected[stamp_cell(halos[side ^ 1])], 1, MPI_UINT64_T, from, side,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  window.visit(
      [&](std::uint64_t* own) { meter.check(std::equal(expected.begin(), expected.end(), own)); });
}

}  // namespace bench
