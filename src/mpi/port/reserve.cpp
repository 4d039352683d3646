#include "mpi/port/reserve.hpp"

#include <array>
#include <cstdio>
#include <cstdlib>
#include <utility>

#include "mpi/port/port.hpp"

namespace tidelock::mpi::port {
namespace {

// In blocks, so that a step which keeps some of it does not use it all up.
constexpr std::size_t kBlockBytes = 8 << 10;
std::array<void*, 5> blocks{};
int uses = 0;

[[gnu::constructor]] void refill() {
  for (void*& block : blocks) block = std::malloc(kBlockBytes);
}

}  // namespace

UseOfReserve::UseOfReserve() {
  ++uses;
  for (void*& block : blocks) std::free(std::exchange(block, nullptr));
}

UseOfReserve::~UseOfReserve() {
  if (--uses == 0) refill();
}

PartOfReserve::PartOfReserve() : block_(std::malloc(kBlockBytes)) {}

PartOfReserve::~PartOfReserve() { std::free(block_); }

void die_of(const std::exception& cause) {
  std::fprintf(stderr, "Tidelock: rank %u cannot handle its input, and ends: %s\n", my_rank(),
               cause.what());
  std::abort();
}

}  // namespace tidelock::mpi::port
