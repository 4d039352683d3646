// Shapes the sea floor and the storms with arithmetic alone, so that no libm can change a bit.
#include "model/coast.hpp"

#include <algorithm>

namespace ensemble {
namespace {

double fraction_of(std::uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

}  // namespace

Tiling::Tiling(int count) : columns(count), rows(1) {
  for (int divisor = 2; divisor * divisor <= count; ++divisor) {
    if (count % divisor == 0) rows = divisor;
  }
  columns = count / rows;
}

int Tiling::neighbour(int tile, Side side) const {
  const int column = tile % columns + (side == kEast) - (side == kWest);
  const int row = tile / columns + (side == kNorth) - (side == kSouth);
  return column < 0 || column >= columns || row < 0 || row >= rows ? -1 : row * columns + column;
}

std::vector<int> Tiling::shifted(std::vector<int> places, int member) const {
  const auto shift = static_cast<int>(mix(member) % places.size());
  const int across = shift % columns;
  std::rotate(places.begin(), places.begin() + (shift - across), places.end());
  for (auto row = places.begin(); row != places.end(); row += columns)
    std::rotate(row, row + across, row + columns);
  return places;
}

Coast::Coast(const Model& model)
    : width(model.tile * Tiling(model.group).columns),
      height(model.tile * Tiling(model.group).rows),
      steps(model.steps),
      has_noise(model.noise),
      layers{1, 1, 1} {
  layers.insert(layers.end(), model.layers.begin(), model.layers.end());
}

double Coast::depth(int x, int y) const {
  if (x < 0 || x >= width || y < 0 || y >= height) return 0;
  const double east = (x + 0.5) / width;
  const double north = (y + 0.5) / height;
  const double from_bay = (east - 0.58) / 0.08;
  const double shore = 0.70 + 0.08 * east + 0.21 / (1 + from_bay * from_bay);
  // A rough floor keeps the flow rough, long after the first ripples have died away.
  return north > shore ? 0 : 6 + 34 * (shore - north) / shore + 4 * noise(x, y, -1);
}

double Coast::noise(int x, int y, int plane) const {
  return has_noise ? fraction_of(mix(mix(std::uint64_t{1} * y * width + x) + plane)) : 0;
}

Storm::Storm(const Coast& coast, std::uint64_t seed, int member) {
  std::uint64_t state = mix(mix(seed) + member);
  const auto between = [&](double low, double high) {
    state = mix(state);
    return low + (high - low) * fraction_of(state);
  };
  const double cells_per_step = between(5, 9) * kStepSeconds / kCellMetres;
  landfall_x = between(0.3, 0.7) * coast.width;
  landfall_y = 0.78 * coast.height;
  landfall_step = 0.7 * coast.steps;
  drift_x = between(-0.4, 0.4) * cells_per_step;
  drift_y = cells_per_step;
  radius = between(25e3, 50e3) / kCellMetres;
  peak_wind = between(35, 52);
}

}  // namespace ensemble
