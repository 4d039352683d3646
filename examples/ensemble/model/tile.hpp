// One rank's part of one member: the nonlinear shallow-water equations with layered tracers.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "model/coast.hpp"
#include "model/tracers.hpp"

namespace ensemble {

inline constexpr int kGauges = 32;

// What is kept of a member. Parts add up to the same bits however the domain was cut.
struct Result {
  void add(const Result& part);
  bool operator==(const Result&) const = default;

  static constexpr double kVolumeUnit = 0x1p-32;  // metres of water over one cell

  std::uint64_t checksum = 0;         // of every bit of the final state
  std::int64_t volume = 0;            // gained since the start
  std::array<float, kGauges> peak{};  // the highest water in each stretch of the coast, metres
};

class Tile {
 public:
  Tile(const Coast& coast, const Storm& storm, const Tiling& tiling, int index);

  // A strip is the outermost cells of one field on one side, in every layer.
  std::size_t strip_length(Side side, int field) const;
  void copy_edge(Side side, int field, double* strip) const;
  void fill_halo(Side side, int field, const double* strip);

  void advance(int step);  // needs the halo on each side that has a neighbour
  // The state is all that a later step depends on. These are its arrays, which each step may move.
  using Arrays = std::array<std::pair<const char*, std::span<double>>, 5>;
  Arrays arrays();
  // The state without any halo, in one piece, as versions 2 and 3 of the saves have it.
  static std::size_t state_length(const Coast& coast, const Tiling& tiling, int index);
  double* store_state(double* to) const;  // these two return the state's end
  // It is stored field after field. Version 2 did that for each row in turn.
  const double* load_state(const double* from, bool is_by_rows);
  Result result() const;
  double peak(int x, int y) const { return peak_[at(x, y)]; }

 private:
  using Plane = std::vector<double>;  // the tile and one ring of halo cells, by rows
  struct Line {
    int x, y, dx, dy, length;
  };
  struct Fluxes {
    Plane water, along, across;
  };

  int at(int x, int y) const { return (y + 1) * (width_ + 2) + x + 1; }
  Line line(Side side, int outwards) const;
  template <class Self, class Visit>
  static void visit_line(Self& self, Line line, int field, Visit visit);
  template <class Self, class Visit>
  static void visit_state(Self& self, int first_row, int end_row, Visit visit);
  void add_noise(int x, int y);
  double first_ripple(int x, int y, int field) const;
  void find_velocities();
  void find_fluxes(int stride, const Plane& speed, const Plane& along, const Plane& across,
                   Fluxes& fluxes) const;
  void move_water(int step);
  void find_inflows();

  const Coast& coast_;
  Storm storm_;
  int left_, bottom_, width_, height_;
  std::array<Plane, kFirstTracer> fields_;
  Tracers tracers_;
  Plane depth_, wet_, peak_;
  Plane total_depth_, u_, v_, wave_speed_, spare_;
  Fluxes eastward_, northward_;
  Tracers::Inflows inflow_;
};

}  // namespace ensemble
