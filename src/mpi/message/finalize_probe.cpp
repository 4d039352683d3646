#include "mpi/message/finalize_probe.hpp"

#include <mpi-ext.h>

#include <unordered_map>

#include "base/clock.hpp"
#include "mpi/message/word.hpp"
#include "mpi/port/threads.hpp"
#include "mpi/port/worlds.hpp"

namespace tidelock::mpi::message {
namespace {

// Most jobs end within this, and then nothing is said.
constexpr Time kSilentDeparture = 900ms;
// A revocation or a failure that is on its way gives the better error.
constexpr Time kPatience = 2s;
constexpr Time kLookEvery = 400ms;

struct Inquiry {
  std::uint64_t number = 0;
  bool is_open = false;
  bool is_failing = false;
  bool is_quiet = true;  // the rank has sent nothing else since
};

// Never destroyed: programs call MPI_Finalize from exit handlers.
auto& latest = *new std::unordered_map<Rank, Inquiry>;
auto& inquirers = *new std::vector<Rank>;
std::uint64_t inquiries_made = 0;
std::uint64_t answers = 0;
bool finalizing = false;

bool is_exempt(Rank rank) { return port::failed(rank) || rank == port::my_rank(); }

// Engines pass each word on once, and to one family. So the family's first rank is part of it.
Word somebody_gave_up() {
  return {kNoContext, port::my_rank() - port::number_in_family(port::my_rank())};
}

}  // namespace

Departure::Departure() : began_(read_clock()) {
  finalizing = true;
  for (const Rank rank : std::exchange(inquirers, {})) inquiries::on_inquiry(rank);
  schedule_with_callouts();
}

void Departure::advance() {
  if (!has_had_error && !port::any_failed()) return;
  if (read_clock() - began_ < kSilentDeparture || port::expelled()) return;
  unschedule();
  somebody_gave_up().say();
}

void inquiries::on_news() { begun = somebody_gave_up().heard(); }

void inquiries::on_frame(Rank source, FrameKind kind) {
  if (kind == FrameKind::kInquiry || kind == FrameKind::kFinalizing || kind == FrameKind::kFailing)
    return;
  if (const auto found = latest.find(source); found != latest.end()) found->second.is_quiet = false;
}

void inquiries::on_inquiry(Rank source) {
  if (!finalizing) return inquirers.push_back(source);
  if (!port::failed(source))
    send_frame(source, is_failing ? FrameKind::kFailing : FrameKind::kFinalizing);
}

void inquiries::on_answer(Rank source, FrameKind kind) {
  latest.at(source).is_failing = kind == FrameKind::kFailing;
  latest.at(source).is_open = false;
  ++answers;
}

bool FinalizeProbe::is_time() {
  const Time now = read_clock();
  if (began_ == Time{}) {
    began_ = now;
    first_inquiry_ = inquiries_made + 1;
  }
  if (now - began_ < kPatience) return false;
  if (std::exchange(has_found_another_, false)) return true;
  if (std::exchange(answers_seen_, answers) == answers && now - looked_ < kLookEvery) return false;
  looked_ = now;
  return true;
}

bool FinalizeProbe::is_finalized_peer(Rank rank) const {
  if (is_exempt(rank)) return false;
  Inquiry& inquiry = latest[rank];
  if (inquiry.is_open) return false;
  if (inquiry.number >= first_inquiry_ && inquiry.is_quiet) return true;
  inquiry = {.number = ++inquiries_made, .is_open = true};
  send_frame(rank, FrameKind::kInquiry);
  return false;
}

std::optional<Rank> FinalizeProbe::finalized_peer(const port::Awaited& awaited, const Comm* comm,
                                                  bool must_be_failing) {
  for (const Rank rank : awaited.ranks) {
    if (!is_finalized_peer(rank) || (must_be_failing && !latest[rank].is_failing)) continue;
    has_found_another_ |= found_.insert(rank).second;
    return rank;
  }
  const bool wildcard = awaited.activity == port::Activity::kReceive && awaited.ranks.empty();
  if (!wildcard || comm == nullptr) return std::nullopt;
  must_be_failing |= port::has_other_threads();  // one of them may be the sender
  std::optional<Rank> last;
  for (const Rank rank : comm->peers().members()) {
    if (is_exempt(rank)) continue;
    if (!is_finalized_peer(rank)) return std::nullopt;
    if (!must_be_failing || latest[rank].is_failing) last = rank;
  }
  return last;
}

bool FinalizeProbe::relieve(Request& request) {
  const std::optional<Rank> rank = finalized_peer(request);
  if (rank) request.do_without(*rank);
  return rank.has_value();
}

Error absence_of(Rank rank) {
  if (port::failed(rank)) return {MPIX_ERR_PROC_FAILED, "world rank {} has failed", rank};
  return {MPI_ERR_OTHER, "world rank {} takes no part: it has finalized, or freed the communicator",
          rank};
}

}  // namespace tidelock::mpi::message
