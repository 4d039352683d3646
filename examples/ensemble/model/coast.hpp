// The domain, how it is cut into tiles, and the storms that cross it.
#pragma once

#include <cstdint>
#include <vector>

#include "model/model.hpp"

namespace ensemble {

inline constexpr double kCellMetres = 3000;
inline constexpr double kStepSeconds = 40;

enum Field { kElevation, kEastward, kNorthward, kFirstTracer };
enum Side { kWest, kEast, kSouth, kNorth };
inline constexpr Side kSides[] = {kWest, kEast, kSouth, kNorth};

// The most nearly square way to cut the domain into `count` tiles, numbered by rows.
struct Tiling {
  explicit Tiling(int count);
  int neighbour(int tile, Side side) const;  // -1 at the domain's edge
  // An inner tile sends twice as much as a corner, and all ranks of a machine may have the same
  // place in their groups. So each member shifts the places as on a torus, where a machine's
  // neighbours stay the same four. This gives what `places` has for each tile.
  std::vector<int> shifted(std::vector<int> places, int member) const;

  int columns;
  int rows;
};

// A closed basin whose shelf rises to a northern shore with one funnel-shaped bay.
struct Coast {
  explicit Coast(const Model& model);
  double depth(int x, int y) const;  // metres at rest; 0 on land and outside the domain
  // From 0 to 1, and different in each cell and plane of the state; always 0 without noise.
  double noise(int x, int y, int plane) const;

  int width;
  int height;
  int steps;
  bool has_noise;
  std::vector<int> layers;  // of each field: elevation, two transports, then the tracers
};

// One member's cyclone, which makes landfall at 70% of the run.
struct Storm {
  Storm(const Coast& coast, std::uint64_t seed, int member);

  double landfall_x;  // cells
  double landfall_y;
  double landfall_step;
  double drift_x;  // cells per step
  double drift_y;
  double radius;     // cells to the strongest wind
  double peak_wind;  // m/s
};

// A 64-bit mixing function (SplitMix64's).
constexpr std::uint64_t mix(std::uint64_t x) {
  x += 0x9e3779b97f4a7c15;
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

}  // namespace ensemble
