// Prints the least share of its size to which our codes shrink any array or strip of the example,
// at several ages of a member. With any argument, the model has noise.
#include <fmt/format.h>

#include <algorithm>

#include "model/tile.hpp"
#include "protocol/checkpoint/changes.hpp"
#include "protocol/checkpoint/codec.hpp"

using namespace ensemble;
namespace checkpoint = tidelock::protocol::checkpoint;

namespace {

// A fresh encoder tries every code, among them that of the links.
double share_of(std::span<const double> numbers) {
  const tidelock::Bytes plain = std::as_bytes(numbers);
  std::size_t coded = 0;
  for (std::size_t at = 0; at < plain.size(); at += checkpoint::kPieceBytes) {
    const auto length = std::min<std::size_t>(checkpoint::kPieceBytes, plain.size() - at);
    tidelock::protocol::Effort allowance = tidelock::protocol::kSlice;
    coded += checkpoint::Encoder().encode(plain.subspan(at, length), allowance).bytes.size();
  }
  return static_cast<double>(coded) / static_cast<double>(plain.size());
}

double least_share(const Coast& coast, Tile& tile) {
  double least = 1;
  for (const auto& [label, array] : tile.arrays()) least = std::min(least, share_of(array));
  for (const Side side : kSides) {
    for (int field = 0; field < std::ssize(coast.layers); ++field) {
      std::vector<double> strip(tile.strip_length(side, field));
      tile.copy_edge(side, field, strip.data());
      least = std::min(least, share_of(strip));
    }
  }
  return least;
}

}  // namespace

// The one tile's northern edge is on land, and its southern edge in deep water.
int main(int argc, char** /*argv*/) {
  const Coast coast({.steps = 1000, .group = 4, .layers = {1, 2}, .noise = argc > 1});
  Tile tile(coast, Storm(coast, 1, 0), Tiling(1), 0);
  double least = 1;
  for (int step = 0; step < coast.steps; ++step) {
    tile.advance(step);
    if (step % 100 == 0) least = std::min(least, least_share(coast, tile));
  }
  fmt::print("{:.3f}\n", least);
}
