// The layered tracers of one tile, which are most of a model's memory and arithmetic.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "model/coast.hpp"

namespace ensemble {

class Tracers {
 public:
  // By Side: the share of that neighbour's water that flows into each cell in one step. Each is a
  // plane of the tile and one ring of halo cells, by rows.
  using Inflows = std::array<std::vector<double>, 4>;

  Tracers(const Coast& coast, int width, int height);
  Tracers(Tracers&&) = default;
  ~Tracers();

  int layers() const { return layers_; }  // of all tracers together
  // All layers of one cell, which may be in the halo.
  std::span<double> column(int x, int y) { return {cells_[at(x, y)].layer, std::size_t(layers_)}; }
  std::span<const double> column(int x, int y) const {
    return {cells_[at(x, y)].layer, std::size_t(layers_)};
  }

  // The same with the unused layers that pad it.
  std::span<double> padded_column(int x, int y) {
    return {cells_[at(x, y)].layer, shear_.size() * kBlock};
  }
  // Where the tile's rows lie until the next step, with the halo cell at each end.
  std::span<double> rows() {
    return {cells_[at(-1, 0)].layer, (at(-1, height_) - at(-1, 0)) * kBlock};
  }

  void carry(const Inflows& inflow);  // needs the halo on each side that has a neighbour

 private:
  static constexpr int kBlock = 8;
  struct alignas(kBlock * sizeof(double)) Block {
    double layer[kBlock];
  };

  std::size_t at(int x, int y) const {
    return (static_cast<std::size_t>(y + 1 + raised_) * (width_ + 2) + x + 1) * shear_.size();
  }

  // The last tile's memory serves the next, since fresh pages cost as much as several steps.
  static inline std::vector<Block> left_over_;

  int width_, height_;
  int layers_;
  std::vector<Block> shear_;  // of each layer
  std::vector<Block> cells_;  // with one row to spare
  bool raised_ = false;       // whether the spare row is the first
};

}  // namespace ensemble
