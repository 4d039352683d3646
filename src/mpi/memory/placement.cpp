#include "mpi/memory/placement.hpp"

#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace tidelock::mpi::memory {

Placement::Placement(std::byte* start, std::size_t bytes) : count_(bytes / getpagesize()) {
  for (std::size_t i = 0; i < count_; ++i) pages_[i] = start + i * getpagesize();
  mincore(start, bytes, resident_.data());
  find(nodes_);
}

void Placement::find(Nodes& nodes) {
  nodes.fill(-1);
  syscall(SYS_move_pages, 0, count_, pages_.data(), nullptr, nodes.data(), 0);
}

// The call that moves pages disturbs every processor, so it is made only for those that need it.
void Placement::restore() {
  Nodes now;
  find(now);
  std::size_t astray = 0;
  for (std::size_t i = 0; i < count_; ++i) {
    if (nodes_[i] < 0 || now[i] < 0 || nodes_[i] == now[i]) continue;
    pages_[astray] = pages_[i];
    nodes_[astray++] = nodes_[i];
  }
  count_ = astray;
  if (astray == 0) return;
  syscall(SYS_move_pages, 0, astray, pages_.data(), nodes_.data(), now.data(), MPOL_MF_MOVE);
}

}  // namespace tidelock::mpi::memory
