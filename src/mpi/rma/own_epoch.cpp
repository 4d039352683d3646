#include "mpi/rma/own_epoch.hpp"

#include "mpi/rma/queries.hpp"

namespace tidelock::mpi::rma {

bool has_epoch(const Window& window) {
  return !window.opened.empty() || window.exposure ||
         (window.phase != Phase::kIdle && window.phase != Phase::kFence);
}

OwnEpoch::OwnEpoch(const Window& window)
    : access_(window.comm->context, window.comm->rank(), port::my_rank()) {
  access_.open(wire::Mode::kExclusive, true);
  const std::vector<CountedReport> reports = ask_reports(access_);
  access_.check();
  if (!reports.empty()) access_.epoch.counted(reports.back().id);
}

void OwnEpoch::retire_reports() {
  access_.check();
  access_.announce();
  port::post(access_.peer, wire::Restored{access_.id()});
  access_.complete(wire::Purpose::kFlush);
}

}  // namespace tidelock::mpi::rma
