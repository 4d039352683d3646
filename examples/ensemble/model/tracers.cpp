// First-order upwind advection, by the mean current times the layer's shear.
#include "model/tracers.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "model/vectorized.hpp"

namespace ensemble {

Tracers::Tracers(const Coast& coast, int width, int height)
    : width_(width),
      height_(height),
      layers_(std::reduce(coast.layers.begin() + kFirstTracer, coast.layers.end())),
      shear_((layers_ + kBlock - 1) / kBlock),
      cells_(std::exchange(left_over_, {})) {
  cells_.assign(shear_.size() * (width + 2) * (height + 3), {});
  int index = 0;
  for (const int layers : std::span(coast.layers).subspan(kFirstTracer)) {
    for (int layer = 0; layer < layers; ++layer, ++index)
      shear_[index / kBlock].layer[index % kBlock] = 0.5 + (layer + 0.5) / layers;
  }
}

Tracers::~Tracers() { left_over_ = std::move(cells_); }

// Each row's new values replace the old ones of the row before, which nothing needs any more. So
// the tile slides down and up by a row in turn, memory is swept once with no second copy, and each
// sweep starts on the rows that the last one left in the cache.
VECTORIZED void Tracers::carry(const Inflows& inflow) {
  constexpr int kAhead = 8;  // cells; the processor does not fetch across pages by itself
  const std::ptrdiff_t cell = std::ssize(shear_);
  const std::ptrdiff_t row = cell * (width_ + 2);
  const Block* shear = shear_.data();
  for (int turn = 0; turn < height_; ++turn) {
    const int y = raised_ ? turn : height_ - 1 - turn;
    for (int x = 0; x < width_; ++x) {
      const int i = (y + 1) * (width_ + 2) + x + 1;
      const double west = inflow[kWest][i];
      const double east = inflow[kEast][i];
      const double south = inflow[kSouth][i];
      const double north = inflow[kNorth][i];
      Block* old = &cells_[at(x, y)];
      Block* fresh = raised_ ? old - row : old + row;
      const std::ptrdiff_t coming = raised_ ? row : x + kAhead < width_ + 2 ? -row : -3 * row;
      const std::ptrdiff_t last = std::ssize(cells_) - cell;
      const Block* ahead =
          &cells_[std::clamp(old - cells_.data() + coming + kAhead * cell, {}, last)];
      for (std::ptrdiff_t b = 0; b < cell; ++b) {
        __builtin_prefetch(ahead + b);
        Block next;
        for (int k = 0; k < kBlock; ++k) {
          const double here = old[b].layer[k];
          const auto rise = [&](std::ptrdiff_t to) { return old[b + to].layer[k] - here; };
          next.layer[k] = here + shear[b].layer[k] * ((west * rise(-cell) + east * rise(cell)) +
                                                      (south * rise(-row) + north * rise(row)));
        }
        fresh[b] = next;
      }
    }
  }
  raised_ = !raised_;
}

}  // namespace ensemble
