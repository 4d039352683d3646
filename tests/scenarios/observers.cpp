// `observers M` prints, for each of M machines, a line with the machines that watch it.
#include <fmt/ranges.h>

#include <string>

#include "protocol/cluster/overlay.hpp"

int main(int argc, char** argv) {
  using namespace tidelock;
  using namespace tidelock::protocol::cluster;
  const std::size_t machines = argc > 1 ? std::stoul(argv[1]) : 0;
  for (MachineId self = 0; self < machines; ++self) {
    const Detector detector(machines, self, Time{});
    const Overlay overlay(machines, self, detector, Time{});
    fmt::print("{}\n", fmt::join(overlay.neighbours(), " "));
  }
}
