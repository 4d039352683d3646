// The MPIX_ calls by which a program learns what failures did to a window.
#include "mpi/binding/api.hpp"
#include "mpi/message/revocation.hpp"
#include "mpi/rma/grants.hpp"
#include "mpi/rma/overlap.hpp"
#include "mpi/rma/queries.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::api {
namespace {

using mpi::Error;
using namespace mpi::rma;  // NOLINT(google-build-using-namespace)

const CountedReport& counted_report(MPI_Win win, int target, int index) {
  const std::vector<CountedReport>& reports = windows.get(win).access(target).reports;
  if (index < 0 || index >= std::ssize(reports)) {
    throw Error(MPI_ERR_ARG, "there is no report {}: MPIX_Win_reclaim_count counted {} at rank {}",
                index, reports.size(), target);
  }
  return reports[index];
}

}  // namespace

void Win_reclaim_count(MPI_Win win, int target, int* count) {
  Access& access = windows.get(win).access(target);
  check_may_await(access);
  await_grants(access.id());
  mpi::port::poll();
  access.reports = ask_reports(access);
  if (!access.reports.empty()) access.epoch.counted(access.reports.back().id);
  *count = static_cast<int>(access.reports.size());
}

void Win_reclaim_info(MPI_Win win, int target, int index, int* origin, int* cause,
                      MPI_Count* nranges) {
  const CountedReport& report = counted_report(win, target, index);
  const Window& window = windows.get(win);
  *origin =
      window.mirror ? static_cast<int>(report.origin) : window.comm->group->rank_of(report.origin);
  *cause = report.cause;
  *nranges = report.ranges.size();
}

void Win_reclaim_ranges(MPI_Win win, int target, int index, MPI_Count max, MPI_Aint* offsets,
                        MPI_Aint* lengths, int* flags) {
  const CountedReport& report = counted_report(win, target, index);
  mpi::check_count(max);
  if (report.is_spoiled) {
    throw Error(MPI_ERR_RMA_CONFLICT,
                "a plain store has changed the ranges of report {} at rank {}, or their log, so "
                "none of them is safe to roll back",
                index, target);
  }
  report.ranges.visit(max, [&](std::int64_t i, const wire::Range& range) {
    offsets[i] = range.offset;
    lengths[i] = range.length;
    flags[i] = static_cast<int>(range.flags);
  });
}

void Win_repaired(MPI_Win win, int target) {
  Access& access = windows.get(win).access(target);
  if (!access.is_open() || access.epoch.is_leaving() || access.mode() != wire::Mode::kExclusive) {
    throw Error(MPI_ERR_RMA_SYNC, "this rank has no exclusive lock on rank {}", target);
  }
  await_grants(access.id());
  const wire::EpochId epoch = access.id();
  Access::Completion flush(access, wire::Purpose::kFlush);
  flush.repair();
  flush.finish();
  // Once this returns, no count finds those reports. A loss of the lock now is the next call's
  // news.
  if (Access::of(epoch) != nullptr && access.epoch.counted() != 0)
    access.reach(wire::Purpose::kProgress);
}

void Win_target_error(MPI_Win win, int target, int* error_class) {
  *error_class = windows.get(win).access(target).hand_over_error();
}

void Win_get_failed(MPI_Win win, MPI_Group* failedgrp) {
  const Window& window = windows.get(win);
  mpi::port::poll();
  *failedgrp = mpi::new_handle(mpi::Group::of(window.failed()));
}

void Win_revoke(MPI_Win win) {
  windows.get(win).refuse_if_mirrored();
  mpi::revoke_and_wait(*windows.get(win).comm);
}

}  // namespace tidelock::api
