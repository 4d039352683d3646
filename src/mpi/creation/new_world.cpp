#include "mpi/creation/new_world.hpp"

#include <mpi-ext.h>

#include <algorithm>
#include <stdexcept>

#include "base/scramble.hpp"
#include "mpi/creation/creation.hpp"
#include "mpi/creation/welcome.hpp"
#include "mpi/message/connections.hpp"

namespace tidelock::mpi {
namespace {

auto& shared_with_callers = *new std::weak_ptr<Comm>;
auto& respawners = *new std::vector<Rank>;

MPI_Comm handle_if(bool inter) {
  const CommPtr comm = shared_with_callers.lock();
  const bool exists = comm && detail::comms.find(comm->handle) == comm.get();
  return exists && comm->inter() == inter ? comm->handle : MPI_COMM_NULL;
}

void require_majority() {
  if (!port::expelled() && !port::lost_majority()) return;
  throw Error(MPIX_ERR_UNREACHABLE, "only a majority of the job's machines can start ranks");
}

Rank start_and_welcome(const WorldAttempt& attempt, std::uint64_t token,
                       const port::WorldRequest& request) try {
  const auto size = static_cast<Rank>(request.size());
  const std::optional<Rank> first = port::start_world(token, request);
  if (!first) {
    require_majority();
    throw Error(attempt.no_room, "it needs {} of the job's {} slots, and too few are free", size,
                port::slots());
  }
  const Welcome welcome{attempt.context, attempt.members(*first), attempt.comm.name};
  if (const std::optional<Rank> lost =
          welcome::send_and_await(token, welcome, {*first, *first + size})) {
    require_majority();
    throw Error(MPI_ERR_SPAWN, "{} did not start, or was lost before MPI_Init",
                port::label_of(*lost));
  }
  return *first;
} catch (const std::length_error& error) {
  throw Error(MPI_ERR_SPAWN, "{}", error.what());
}

// The ballot's flags get the number of ranks, its one entry the class of error and the first new
// rank, and its name the error's message.
void ask_and_report(const WorldAttempt& world, std::uint64_t token, Ballot& ballot) {
  std::optional<Error> error;
  Rank first = 0;
  ballot.flags = 0;
  attempt(error, [&] {
    const port::WorldRequest request = world.request();
    ballot.flags = request.size();
    first = start_and_welcome(world, token, request);
  });
  ballot.entries = {
      {world.asker, error ? error->error_class() : MPI_SUCCESS, static_cast<std::int32_t>(first)}};
  if (error) ballot.name = error->message().substr(0, MPI_MAX_ERROR_STRING);
}

WorldAttempt::Outcome outcome_of(const Ballot& decision) {
  if (decision.entries.empty()) return {decision};
  const auto size = static_cast<Rank>(decision.flags);
  const Ballot::Entry& report = decision.entries.front();
  if (report.first == MPI_SUCCESS) return {decision, size, report.second};
  return {decision, size, std::nullopt, Error(report.first, "{}", decision.name)};
}

}  // namespace

// It owes nothing to a decision, since an asker may have acted on one that died with it.
std::uint64_t WorldAttempt::token_of(Member member) const {
  const Rank rank = comm.everyone->job_rank(static_cast<int>(member));
  return scramble(scramble(scramble(comm.context) ^ call) ^ rank);
}

WorldAttempt::Outcome WorldAttempt::run(Ballot ballot) const {
  const bool asks = std::cmp_equal(asker, comm.rank());
  const std::uint64_t token = token_of(asker);
  if (asks) {
    for (Member lost = 0; takes_over && lost < asker; ++lost) port::call_off_world(token_of(lost));
    ask_and_report(*this, token, ballot);
  }
  const welcome::Undecided undecided(token);
  Agreement agreement;
  agreement.start(comm, kRecoverySeries, comm.everyone, std::move(ballot));
  agreement.wait_until_done();
  Outcome outcome = agreement.error() != nullptr ? Outcome{.error = *agreement.error()}
                                                 : outcome_of(agreement.decision);
  if (outcome.first) {
    Agreement all_know;  // until then the decision can die with those who have it
    all_know.start(comm, kRecoverySeries, comm.everyone, {});
    all_know.wait_until_done();
    welcome::note_accepted(port::world_of(*outcome.first));
    if (asks) welcome::admit({*outcome.first, *outcome.first + outcome.size});
  } else if (asks || !outcome.error) {
    port::call_off_world(token);
  }
  port::see_messages_off();
  return outcome;
}

void join_callers() {
  const std::optional<Welcome> welcome = welcome::await_admission();
  if (!welcome) return;
  port::hold_back_noticed();
  const Comm& world = comm_of(MPI_COMM_WORLD);
  const bool respawned = welcome->members->my_rank() != MPI_UNDEFINED;
  const CommPtr comm = respawned ? child_of(world, welcome->context, welcome->members)
                                 : child_of(world, welcome->context, world.group, welcome->members);
  comm->name = respawned ? welcome->name : "MPI_COMM_PARENT";
  message::connections::connect(*comm);
  shared_with_callers = comm;
  new_handle(comm);
  if (!respawned) return;
  comm->errhandler.set(comm->handle, MPI_ERRORS_RETURN);
  port::note_failure_noticed();
  respawners = welcome->members->members();
  std::erase_if(respawners, [](Rank rank) { return rank >= port::world_start(); });
}

// Whoever respawned it has noticed too, and says so itself if it survives.
void leave_callers() {
  if (port::any_failed() && std::ranges::all_of(respawners, port::failed)) port::pass_on_noticed();
}

MPI_Comm parent_comm() { return handle_if(true); }
MPI_Comm respawned_comm() { return handle_if(false); }

}  // namespace tidelock::mpi
