// COUNT steps of diffusion on uneven tiles of about 64x64x30. As in an ocean model, each step of
// the deep field is followed by ten of the surface. Halos are put under exclusive locks into the
// program's own array. The answer must equal, bit for bit, that of a run with messages.
#include <algorithm>
#include <array>
#include <cstddef>
#include <vector>

#include "workload.hpp"

namespace {

using independent::Run;

constexpr int deep_levels = 30;
constexpr int surface_steps = 10;
constexpr int longest_side = 72;
constexpr int sides = 4;  // West, east, south, north: side ^ 1 is the opposite one.
constexpr std::ptrdiff_t slot = std::ptrdiff_t{longest_side} * deep_levels;

struct Tile {
  int width = 0;
  int height = 0;
  std::array<int, sides> neighbours{};
};

Tile tile_of(const Run& run) {
  std::array<int, 2> grid{};
  MPI_Dims_create(run.ranks, 2, grid.data());
  const int column = run.rank % grid[0];
  const int row = run.rank / grid[0];
  const auto at = [&](int x, int y) {
    return (((y + grid[1]) % grid[1]) * grid[0]) + ((x + grid[0]) % grid[0]);
  };
  return {.width = run.draw(column, 56, longest_side),
          .height = run.draw(grid[0] + row, 56, longest_side),
          .neighbours = {at(column - 1, row), at(column + 1, row), at(column, row - 1),
                         at(column, row + 1)}};
}

class Field {
 public:
  Field(const Run& run, const Tile& tile, int levels)
      : width_(tile.width),
        height_(tile.height),
        levels_(levels),
        cells(static_cast<std::size_t>((width_ + 2) * (height_ + 2) * levels_)) {
    std::uint64_t state = run.seed + static_cast<std::uint64_t>(run.rank);
    for (double& cell : cells) {
      state = independent::mix(state);
      cell = static_cast<double>(state % 1000);
    }
    next_ = cells;
  }

  [[nodiscard]] int length(int side) const {
    return static_cast<int>((side < 2 ? height_ : width_) * levels_);
  }

  // Visits the halo of a side (depth 0) or the cells just inside it (depth 1).
  template <typename Visit>
  void along(int side, int depth, Visit visit) {
    const std::ptrdiff_t row = width_ + 2;
    const std::ptrdiff_t across = side < 2 ? width_ : height_;
    const std::ptrdiff_t line = side % 2 == 0 ? depth : across + 1 - depth;
    for (std::ptrdiff_t level = 0; level < levels_; ++level) {
      double* plane = cells.data() + (level * row * (height_ + 2));
      for (std::ptrdiff_t i = 1; i <= (side < 2 ? height_ : width_); ++i) {
        visit(side < 2 ? plane[(i * row) + line] : plane[(line * row) + i]);
      }
    }
  }

  void diffuse() {
    const std::ptrdiff_t row = width_ + 2;
    for (std::ptrdiff_t level = 0; level < levels_; ++level) {
      for (std::ptrdiff_t y = 1; y <= height_; ++y) {
        const std::ptrdiff_t start = ((level * (height_ + 2)) + y) * row;
        const double* from = cells.data() + start;
        double* to = next_.data() + start;
        for (std::ptrdiff_t x = 1; x <= width_; ++x) {
          to[x] =
              (0.6 * from[x]) + (0.1 * (from[x - 1] + from[x + 1] + from[x - row] + from[x + row]));
        }
      }
    }
    cells.swap(next_);
  }

 private:
  std::ptrdiff_t width_;
  std::ptrdiff_t height_;
  std::ptrdiff_t levels_;
  std::vector<double> next_;

 public:
  std::vector<double> cells;
};

// `exchange(field, edges)` delivers the packed edges and returns the packed halos.
template <typename Exchange>
void simulate(Run& run, Field& deep, Field& surface, Exchange exchange) {
  std::vector<double> edges(sides * slot);
  for (std::int64_t turn = 0; turn < run.count * (surface_steps + 1); ++turn) {
    Field& field = turn % (surface_steps + 1) == 0 ? deep : surface;
    run.work([&] {
      for (int side = 0; side < sides; ++side) {
        double* to = edges.data() + (side * slot);
        field.along(side, 1, [&](const double& cell) { *to++ = cell; });
      }
    });
    const double* halos = exchange(field, edges.data());
    run.work([&] {
      for (int side = 0; side < sides; ++side) {
        const double* from = halos + (side * slot);
        field.along(side, 0, [&](double& cell) { cell = *from++; });
      }
      field.diffuse();
    });
  }
}

}  // namespace

int main(int argc, char** argv) {
  Run run(argc, argv);
  const Tile tile = tile_of(run);
  Field deep(run, tile, deep_levels);
  Field surface(run, tile, 1);
  Field expected_deep = deep;
  Field expected_surface = surface;

  // The two halves are written in turn, so one barrier for each exchange is enough.
  std::vector<double> inbox(slot * sides * 2);
  std::vector<double> halos(slot * sides);
  std::ptrdiff_t half = 0;
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(inbox.data(), static_cast<MPI_Aint>(inbox.size() * sizeof(double)), sizeof(double),
                 MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  const auto under_locks = [&](const Field& field, const double* edges) {
    half = (sides * slot) - half;
    for (int side = 0; side < sides; ++side) {
      const int target = tile.neighbours.at(static_cast<std::size_t>(side));
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window);
      MPI_Put(edges + (side * slot), field.length(side), MPI_DOUBLE, target,
              half + ((side ^ 1) * slot), field.length(side), MPI_DOUBLE, window);
      MPI_Win_unlock(target, window);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Win_lock(MPI_LOCK_SHARED, run.rank, 0, window);
    for (int side = 0; side < sides; ++side) {
      std::copy_n(inbox.data() + half + (side * slot), field.length(side),
                  halos.data() + (side * slot));
    }
    MPI_Win_unlock(run.rank, window);
    return halos.data();
  };
  run.time([&] { simulate(run, deep, surface, under_locks); });
  MPI_Win_free(&window);

  simulate(run, expected_deep, expected_surface, [&](const Field& field, const double* edges) {
    for (int side = 0; side < sides; ++side) {
      const auto index = static_cast<std::size_t>(side);
      MPI_Sendrecv(edges + (side * slot), field.length(side), MPI_DOUBLE, tile.neighbours.at(index),
                   side, halos.data() + ((side ^ 1) * slot), field.length(side), MPI_DOUBLE,
                   tile.neighbours.at(index ^ 1U), side, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    return halos.data();
  });
  return run.finish(deep.cells == expected_deep.cells && surface.cells == expected_surface.cells);
}
