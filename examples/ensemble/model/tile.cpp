// A finite-volume scheme with Rusanov fluxes. What leaves a cell enters its neighbour, so volume is
// conserved, and a cell depends only on the four around it, so the tiling changes no bit.
#include "model/tile.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

#include "model/vectorized.hpp"

namespace ensemble {
namespace {

constexpr double kGravity = 9.81;
constexpr double kCoriolis = 7e-5;
constexpr double kWindDrag = 3e-6;  // the drag coefficient times the ratio of air to water density
constexpr double kBottomDrag = 2.5e-3;
constexpr double kLeastDepth = 1;
constexpr double kCourant = kStepSeconds / kCellMetres;
constexpr double kRipple = 1e-3;  // in metres, or square metres a second
constexpr double kTracerNoise = 35;

int cut(int cells, int parts, int part) { return cells * part / parts; }

int length_of(int cells, int parts, int part) {
  return cut(cells, parts, part + 1) - cut(cells, parts, part);
}

}  // namespace

void Result::add(const Result& part) {
  checksum += part.checksum;
  volume += part.volume;
  for (int gauge = 0; gauge < kGauges; ++gauge)
    peak[gauge] = std::max(peak[gauge], part.peak[gauge]);
}

Tile::Tile(const Coast& coast, const Storm& storm, const Tiling& tiling, int index)
    : coast_(coast),
      storm_(storm),
      left_(cut(coast.width, tiling.columns, index % tiling.columns)),
      bottom_(cut(coast.height, tiling.rows, index / tiling.columns)),
      width_(length_of(coast.width, tiling.columns, index % tiling.columns)),
      height_(length_of(coast.height, tiling.rows, index / tiling.columns)),
      tracers_(coast, width_, height_) {
  const Plane zero(at(width_, height_) + 1);
  depth_ = wet_ = peak_ = total_depth_ = u_ = v_ = wave_speed_ = spare_ = zero;
  eastward_ = northward_ = {zero, zero, zero};
  fields_.fill(zero);
  inflow_.fill(zero);
  for (int y = -1; y <= height_; ++y) {
    for (int x = -1; x <= width_; ++x) {
      depth_[at(x, y)] = coast.depth(left_ + x, bottom_ + y);
      wet_[at(x, y)] = depth_[at(x, y)] > 0;
      // Tracers start out proportional to depth, like salinity off a river coast.
      std::ranges::fill(tracers_.column(x, y), depth_[at(x, y)]);
      if (coast.has_noise && x >= 0 && x < width_ && y >= 0 && y < height_) add_noise(x, y);
    }
  }
}

// Land gets it too, where it stays. A real model has fields of its own there.
void Tile::add_noise(int x, int y) {
  int plane = 0;
  for (Plane& field : fields_) field[at(x, y)] = first_ripple(x, y, plane++);
  peak_[at(x, y)] = first_ripple(x, y, plane++);
  for (double& layer : tracers_.padded_column(x, y))
    layer += kTracerNoise * coast_.noise(left_ + x, bottom_ + y, plane++);
}

double Tile::first_ripple(int x, int y, int field) const {
  return kRipple * coast_.noise(left_ + x, bottom_ + y, field);
}

Tile::Line Tile::line(Side side, int outwards) const {
  if (side == kWest) return {-outwards, 0, 0, 1, height_};
  if (side == kEast) return {width_ - 1 + outwards, 0, 0, 1, height_};
  return {0, side == kSouth ? -outwards : height_ - 1 + outwards, 1, 0, width_};
}

// Gives `visit` the layers of one field in each cell of the line.
template <class Self, class Visit>
void Tile::visit_line(Self& self, Line line, int field, Visit visit) {
  const std::vector<int>& layers = self.coast_.layers;
  const int first = std::reduce(layers.begin(), layers.begin() + field) - kFirstTracer;
  for (int i = 0; i < line.length; ++i) {
    const int x = line.x + i * line.dx;
    const int y = line.y + i * line.dy;
    visit(field < kFirstTracer ? std::span(&self.fields_[field][self.at(x, y)], 1)
                               : self.tracers_.column(x, y).subspan(first, layers[field]));
  }
}

std::size_t Tile::strip_length(Side side, int field) const {
  return static_cast<std::size_t>(line(side, 0).length) * coast_.layers[field];
}

void Tile::copy_edge(Side side, int field, double* strip) const {
  visit_line(*this, line(side, 0), field,
             [&](std::span<const double> cell) { strip = std::ranges::copy(cell, strip).out; });
}

void Tile::fill_halo(Side side, int field, const double* strip) {
  visit_line(*this, line(side, 1), field, [&](std::span<double> cell) {
    std::copy_n(std::exchange(strip, strip + cell.size()), cell.size(), cell.begin());
  });
}

VECTORIZED void Tile::find_velocities() {
  const Plane& elevation = fields_[kElevation];
  const Plane& east = fields_[kEastward];
  const Plane& north = fields_[kNorthward];
#pragma GCC ivdep
  for (std::size_t i = 0; i < depth_.size(); ++i) {
    total_depth_[i] = std::max(depth_[i] + elevation[i], double{kLeastDepth});
    u_[i] = east[i] / total_depth_[i];
    v_[i] = north[i] / total_depth_[i];
    wave_speed_[i] = std::sqrt(kGravity * total_depth_[i]);
  }
}

// The flux from each cell i to cell i + stride. No water crosses a face that touches land.
VECTORIZED void Tile::find_fluxes(int stride, const Plane& speed, const Plane& along,
                                  const Plane& across, Fluxes& fluxes) const {
  const Plane& elevation = fields_[kElevation];
  const int faces = static_cast<int>(depth_.size()) - stride;
#pragma GCC ivdep
  for (int i = 0; i < faces; ++i) {
    const int j = i + stride;
    const double open = 0.5 * wet_[i] * wet_[j];
    const double fastest =
        std::max(wave_speed_[i] + std::abs(speed[i]), wave_speed_[j] + std::abs(speed[j]));
    fluxes.water[i] = open * (along[i] + along[j] - fastest * (elevation[j] - elevation[i]));
    fluxes.along[i] =
        open * (along[i] * speed[i] + along[j] * speed[j]) - 0.5 * fastest * (along[j] - along[i]);
    fluxes.across[i] =
        open * (across[i] * speed[i] + across[j] * speed[j] - fastest * (across[j] - across[i]));
  }
}

VECTORIZED void Tile::move_water(int step) {
  Plane& elevation = fields_[kElevation];
  Plane& east = fields_[kEastward];
  Plane& north = fields_[kNorthward];
  const int row = width_ + 2;
  const double eye_x = storm_.landfall_x + storm_.drift_x * (step - storm_.landfall_step);
  const double eye_y = storm_.landfall_y + storm_.drift_y * (step - storm_.landfall_step);
  const double per_radius = 1 / storm_.radius;
  const double stress = kWindDrag * storm_.peak_wind * storm_.peak_wind;
  for (int y = 0; y < height_; ++y) {
    const int first = at(0, y);
    const double dy = (bottom_ + y - eye_y) * per_radius;
#pragma GCC ivdep
    for (int x = 0; x < width_; ++x) {
      const int i = first + x;
      // The wind blows anticlockwise and a little inwards, at 2r / (1 + r^2) of its peak.
      const double dx = (left_ + x - eye_x) * per_radius;
      const double r2 = dx * dx + dy * dy;
      const double wind = stress * 4 * std::sqrt(r2) / ((1 + r2) * (1 + r2));
      const double drag = kBottomDrag * std::sqrt(u_[i] * u_[i] + v_[i] * v_[i]);
      const auto rise = [&](int j) { return wet_[j] * (elevation[j] - elevation[i]); };
      const double weight = kGravity * total_depth_[i] / (2 * kCellMetres);
      const double push_x = wind * (-0.94 * dy - 0.34 * dx) - drag * u_[i] + kCoriolis * north[i] -
                            weight * (rise(i + 1) - rise(i - 1));
      const double push_y = wind * (0.94 * dx - 0.34 * dy) - drag * v_[i] - kCoriolis * east[i] -
                            weight * (rise(i + row) - rise(i - row));
      const auto outflow = [&](const Plane& eastward, const Plane& northward) {
        return kCourant * ((eastward[i] - eastward[i - 1]) + (northward[i] - northward[i - row]));
      };
      east[i] += wet_[i] * (kStepSeconds * push_x - outflow(eastward_.along, northward_.across));
      north[i] += wet_[i] * (kStepSeconds * push_y - outflow(eastward_.across, northward_.along));
      spare_[i] = elevation[i] - outflow(eastward_.water, northward_.water);
      peak_[i] = std::max(peak_[i], double{spare_[i]});
    }
  }
  elevation.swap(spare_);
}

// The share of each neighbour's water that flows into a cell in one step.
VECTORIZED void Tile::find_inflows() {
  const int row = width_ + 2;
  const int end = at(width_, height_ - 1);
#pragma GCC ivdep
  for (int i = at(0, 0); i < end; ++i) {
    const auto inflow = [](double speed) { return 0.5 * kCourant * (std::abs(speed) + speed); };
    inflow_[kWest][i] = wet_[i - 1] * inflow(u_[i]);
    inflow_[kEast][i] = wet_[i + 1] * inflow(-u_[i]);
    inflow_[kSouth][i] = wet_[i - row] * inflow(v_[i]);
    inflow_[kNorth][i] = wet_[i + row] * inflow(-v_[i]);
  }
}

void Tile::advance(int step) {
  const Plane& east = fields_[kEastward];
  const Plane& north = fields_[kNorthward];
  find_velocities();
  find_fluxes(1, u_, east, north, eastward_);
  find_fluxes(width_ + 2, v_, north, east, northward_);
  move_water(step);
  find_inflows();
  tracers_.carry(inflow_);
}

Tile::Arrays Tile::arrays() {
  return {{{"elevation", fields_[kElevation]},
           {"eastward", fields_[kEastward]},
           {"northward", fields_[kNorthward]},
           {"peak", peak_},
           {"tracers", tracers_.rows()}}};
}

std::size_t Tile::state_length(const Coast& coast, const Tiling& tiling, int index) {
  const std::size_t width = length_of(coast.width, tiling.columns, index % tiling.columns);
  const std::size_t height = length_of(coast.height, tiling.rows, index / tiling.columns);
  return width * height * (std::reduce(coast.layers.begin(), coast.layers.end()) + 1);  // the peak
}

template <class Self, class Visit>
void Tile::visit_state(Self& self, int first_row, int end_row, Visit visit) {
  const auto visit_plane = [&](auto& plane) {
    for (int y = first_row; y < end_row; ++y) visit(std::span(&plane[self.at(0, y)], self.width_));
  };
  for (auto& plane : self.fields_) visit_plane(plane);
  visit_plane(self.peak_);
  for (int y = first_row; y < end_row; ++y) {
    for (int x = 0; x < self.width_; ++x) visit(self.tracers_.column(x, y));
  }
}

double* Tile::store_state(double* to) const {
  visit_state(*this, 0, height_,
              [&](std::span<const double> part) { to = std::ranges::copy(part, to).out; });
  return to;
}

const double* Tile::load_state(const double* from, bool is_by_rows) {
  const int rows = is_by_rows ? 1 : height_;
  for (int y = 0; y < height_; y += rows) {
    visit_state(*this, y, y + rows, [&](std::span<double> part) {
      from = std::ranges::copy_n(from, std::ssize(part), part.begin()).in;
    });
  }
  return from;
}

Result Tile::result() const {
  Result result;
  std::vector<std::uint64_t> hashes(width_);  // of a row's cells, which are mixed side by side
  for (int y = 0; y < height_; ++y) {
    std::iota(hashes.begin(), hashes.end(),
              std::uint64_t{1} * (bottom_ + y) * coast_.width + left_);
    const auto mix_in = [&](auto value_at) {
      for (int x = 0; x < width_; ++x)
        hashes[x] = mix(hashes[x] ^ std::bit_cast<std::uint64_t>(value_at(x)));
    };
    for (const Plane& plane : fields_) mix_in([&](int x) { return plane[at(x, y)]; });
    for (int layer = 0; layer < tracers_.layers(); ++layer)
      mix_in([&](int x) { return tracers_.column(x, y)[layer]; });
    for (int x = 0; x < width_; ++x) {
      const int i = at(x, y);
      if (wet_[i] == 0) continue;
      result.checksum += hashes[x];
      const double rise = fields_[kElevation][i] - first_ripple(x, y, kElevation);
      result.volume += std::llround(rise / Result::kVolumeUnit);
      float& gauge = result.peak[(left_ + x) * kGauges / coast_.width];
      gauge = std::max(gauge, static_cast<float>(peak_[i]));
    }
  }
  return result;
}

}  // namespace ensemble
