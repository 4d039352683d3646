// The time loop: write strips into the neighbours, read theirs, advance. It handles no failure:
// the crew's and team's calls throw when the member has to start again.
#include "member.hpp"

#include <algorithm>
#include <cstring>

#include "faults.hpp"

namespace ensemble {
namespace {

constexpr std::size_t kResultDoubles = sizeof(Result) / sizeof(double);

struct Neighbours {
  std::vector<Side> sides;
  std::vector<int> seats;
};

// The tiles of a smaller crew differ in size, and would not fit another seat's checkpoint window.
std::vector<int> seats_by_tile(const Options& options, const Crew& crew, const Tiling& tiling) {
  const std::vector<int>& seats = crew.seats();
  return std::ssize(seats) == options.group ? tiling.shifted(seats, crew.member()) : seats;
}

Neighbours neighbours_of(const std::vector<int>& seats, const Tiling& tiling, int index) {
  Neighbours neighbours;
  for (const Side side : kSides) {
    const int other = tiling.neighbour(index, side);
    if (other < 0) continue;
    neighbours.sides.push_back(side);
    neighbours.seats.push_back(seats[other]);
  }
  return neighbours;
}

Result combine_at_captain(Crew& crew, int step, Result result) {
  const int captain = crew.captain();
  if (!crew.is_captain()) {
    std::vector<Letter> letters(1);
    letters[0].resize(kResultDoubles);
    std::memcpy(letters[0].payload(), &result, sizeof result);
    crew.send({&captain, 1}, step, {&letters, 1}, 0, 1);
    return result;
  }
  std::vector<int> others = crew.seats();
  std::erase(others, captain);
  std::vector<Result> parts(others.size());
  crew.receive(others, step, 1, [&](std::size_t n, int, const double* payload) {
    std::memcpy(static_cast<void*>(&parts[n]), payload, sizeof(Result));
  });
  for (const Result& part : parts) result.add(part);
  return result;
}

}  // namespace

std::vector<std::size_t> letter_capacities(const Coast& coast) {
  const std::size_t edge = std::max(coast.width, coast.height);
  std::vector<std::size_t> capacities;
  for (const int layers : coast.layers) capacities.push_back(edge * layers);
  capacities[0] = std::max(capacities[0], kResultDoubles);
  return capacities;
}

Outcome compute_member(const Options& options, double start_date, const Coast& coast, Crew& crew,
                       Team& team, Logbook& logbook) {
  const Tiling tiling(static_cast<int>(crew.seats().size()));
  const std::vector<int> seats = seats_by_tile(options, crew, tiling);
  const int index = index_in(seats, crew.seat());
  const Neighbours neighbours = neighbours_of(seats, tiling, index);
  const auto fields = static_cast<int>(coast.layers.size());
  Tile tile(coast, Storm(coast, options.seed, crew.member()), tiling, index);
  std::vector strips(neighbours.seats.size(), std::vector<Letter>(fields));

  Progress progress;
  progress.note(0, coast.steps, start_date + now());
  for (int step = team.resume(tile, progress); step < coast.steps; ++step) {
    faults::at(faults::kStep);
    for (std::size_t n = 0; n < neighbours.seats.size(); ++n) {
      for (int field = 0; field < fields; ++field) {
        strips[n][field].resize(tile.strip_length(neighbours.sides[n], field));
        tile.copy_edge(neighbours.sides[n], field, strips[n][field].payload());
      }
    }
    for (int first = 0; first < fields; first += options.strips_per_epoch) {
      const int count = std::min(options.strips_per_epoch, fields - first);
      const double started = now();
      crew.send(neighbours.seats, step, strips, first, first + count);
      for (std::size_t n = 0; n < neighbours.seats.size(); ++n) {
        logbook.count_epoch(crew.rank_at(neighbours.seats[n]),
                            std::span(strips[n]).subspan(first, count), started);
      }
    }
    crew.receive(neighbours.seats, step, fields,
                 [&](std::size_t n, int field, const double* strip) {
                   tile.fill_halo(neighbours.sides[n], field, strip);
                 });
    tile.advance(step);
    options.sleep();
    logbook.mark(true);
    progress.note(step + 1, coast.steps, start_date + now());
    team.after(step + 1, tile, progress);
  }
  return {crew.member(), combine_at_captain(crew, coast.steps, tile.result()), progress};
}

}  // namespace ensemble
