// The wait for several origins' epochs, which wakes a rank once.
#include <mpi-ext.h>

#include "mpi/binding/api.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/news.hpp"
#include "mpi/port/origin_watch.hpp"
#include "mpi/port/waiting.hpp"
#include "mpi/port/worlds.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {
namespace {

constexpr Time kOtherWritesWait = 400ms;  // less than one sleep

std::vector<Rank> job_ranks(const Group& group, int count, const int* origins) {
  if (count < 0) throw Error(MPI_ERR_COUNT, "the count of origins is {}", count);
  if (count > 0 && origins == nullptr) throw Error(MPI_ERR_ARG, "the list of origins is null");
  std::vector<Rank> ranks;
  ranks.reserve(count);
  for (const int origin : std::span(origins, count)) {
    if (origin == MPI_PROC_NULL) continue;
    if (origin < 0 || origin >= group.size()) {
      throw Error(MPI_ERR_RANK, "rank {} is outside the window's {}", origin, group.size());
    }
    ranks.push_back(group.job_rank(origin));
  }
  return ranks;
}

// The unlocks that the caller has begun.
struct Unlocks {
  explicit Unlocks(const Window& window) {
    for (Access* access : window.opened) {
      if (!access->has_begun_unlock() || (port::Entry::threaded && !access->is_callers())) continue;
      has_failure |= access->epoch.failed();
      if (!access->epoch.is_over()) unanswered.push_back(access);
    }
  }

  std::vector<Access*> unanswered;
  bool has_failure = false;
};

// An answer ends an epoch, and so may give the turn to MPI_Win_lock_all.
bool keeps_others_waiting() {
  bool is_recalled = false;
  windows.for_each([&](MPI_Win, const Window& window) {
    is_recalled |= window.intent && window.intent->is_recalled();
  });
  return is_recalled;
}

}  // namespace
}  // namespace tidelock::mpi::rma

namespace tidelock::api {

using namespace mpi;

void Win_await_origins(MPI_Win win, int count, const int* origins, MPI_Count* events) {
  rma::windows.get(win).refuse_if_mirrored();
  const CommPtr comm = rma::windows.get(win).comm;
  const std::vector<Rank> ranks = rma::job_ranks(*comm->group, count, origins);
  const auto bit_of = std::bind_front(wire::bit_of_origin, comm->context);
  wire::OriginBits named = 0;
  for (const Rank rank : ranks) named |= bit_of(rank);
  const bool awaits_answers = named == 0 || !rma::windows.get(win).has_late_unlocks;
  const auto since = static_cast<std::uint64_t>(*events);
  port::await_grants();
  port::poll();
  port::Waiting waiting;
  message::FinalizeProbe finalize_probe;
  const Time began = read_clock();
  for (Time nudge_due = began + rma::Access::kFirstNudge;;) {
    const Rank cut_off = message::first_cut_off(*comm->group).value_or(message::kAnyPeer);
    if (auto error = message::obstacle(comm->context, cut_off)) throw *std::move(error);
    const port::WritesSeen& seen = port::watch_origins(message::news_count);
    const wire::OriginBits silent = seen.silent(named, since);
    for (const Rank rank : ranks) {
      if (port::lost(rank) && (silent & bit_of(rank)) != 0) {
        throw Error(MPIX_ERR_PROC_FAILED, "{} has failed, and will write nothing more",
                    port::label_of(rank));
      }
    }
    const rma::Unlocks unlocks(rma::windows.get(win));
    const std::size_t answers = awaits_answers ? unlocks.unanswered.size() : 0;
    const bool has_news = seen.silent(wire::kAllOrigins, since) == 0;
    if ((silent == 0 && answers == 0) || has_news || unlocks.has_failure ||
        (seen.count > since && read_clock() - began >= rma::kOtherWritesWait)) {
      *events = static_cast<MPI_Count>(seen.count);
      return;
    }
    Time due = nudge_due;
    for (const rma::Access* access : unlocks.unanswered) access->nudge(due = nudge_due);
    nudge_due = due;
    const auto awaited = [&] {
      port::Awaited those;
      for (const Rank rank : ranks) {
        if ((silent & bit_of(rank)) != 0) those.ranks.push_back(rank);
      }
      return those;
    };
    waiting.note(awaited);
    if (finalize_probe.is_due()) {
      if (const auto rank = finalize_probe.finalized_peer(awaited()))
        throw message::absence_of(*rank);
    }
    if (!unlocks.unanswered.empty() && rma::keeps_others_waiting()) {
      port::wait();
    } else {
      port::wait_for_origins(silent, answers);
    }
  }
}

}  // namespace tidelock::api
