// Active-target synchronization: fence, and post, start, complete and wait.
#include "mpi/binding/api.hpp"
#include "mpi/collective/collective.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/port/worlds.hpp"
#include "mpi/rma/ending.hpp"
#include "mpi/rma/grants.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {
namespace {

constexpr std::uint64_t kPostTag = 0;
constexpr std::uint64_t kCompleteTag = 1;

// A failed fence closes the collective channel for good, and these must still work.
message::Route on_own_channel(message::Route route) {
  route.envelope.channel = Channel::kExposure;
  return route;
}

GroupPtr subgroup(const Window& window, MPI_Group handle) {
  GroupPtr group = group_of(handle);
  for (const Rank member : group->members()) {
    if (!window.comm->group->contains(member)) {
      throw Error(MPI_ERR_GROUP, "{} is not in the window's group", port::label_of(member));
    }
  }
  return group;
}

void signal(const Window& window, const Group& group, std::uint64_t tag,
            std::deque<message::Send>& sends) {
  for (const Rank member : group.members()) {
    sends.emplace_back().start(on_own_channel(message::collective_to(*window.comm, member, tag)),
                               {});
  }
}

void expect(const Window& window, const Group& group, std::uint64_t tag,
            std::deque<message::Receive>& receives) {
  for (const Rank member : group.members()) {
    receives.emplace_back().start(
        on_own_channel(message::collective_from(*window.comm, member, tag)), MutableBytes{});
  }
}

template <class Transfers>
void await_all(Transfers& transfers, std::optional<Error>& first) {
  message::wait_for_each(transfers);
  for (auto& transfer : transfers) {
    if (!first && transfer.error() != nullptr) first = *transfer.error();
  }
}

std::optional<Error> end_access(Window& window) {
  port::poll();
  auto error = complete_all(window.opened, wire::Purpose::kUnlock);
  window.close_all();
  return error;
}

// The owner's loads and stores give no sign of their epoch, and no abandoned write may follow it.
// So it runs an empty one on its own part.
void show_exposure(Window& window) {
  Access& own = window.access(window.comm->rank());
  if (!own.gate_sought) window.prepare(own);
  if (own.gate &&
      own.gate->get(protocol::GateUser::kLockless, {}, nullptr) == LocalGate::Answer::kYes) {
    return;
  }
  Access empty(own.window, own.target, own.peer);
  empty.open(wire::Mode::kActive, false);
  empty.reach(wire::Purpose::kProgress);
}

void check_no_access(const Window& window) {
  if (window.phase != Phase::kIdle && window.phase != Phase::kFence) {
    throw Error(MPI_ERR_RMA_SYNC, "the window already has an epoch of another kind");
  }
}

Exposure& exposure_of(Window& window) {
  if (!window.exposure) throw Error(MPI_ERR_RMA_SYNC, "the window has not been posted");
  await_grants();
  return *window.exposure;
}

void end_exposure(Window& window) {
  std::optional<Error> error;
  await_all(exposure_of(window).posts, error);
  await_all(exposure_of(window).completions, error);
  window.exposure.reset();
  if (error) throw *std::move(error);
}

}  // namespace
}  // namespace tidelock::mpi::rma

namespace tidelock::api {

using mpi::Error;
using namespace mpi::rma;  // NOLINT(google-build-using-namespace)

void Win_fence(int assert, MPI_Win win) try {
  Window& window = windows.get(win);
  window.refuse_if_mirrored();
  check_assertions(assert,
                   MPI_MODE_NOSTORE | MPI_MODE_NOPUT | MPI_MODE_NOPRECEDE | MPI_MODE_NOSUCCEED);
  check_no_access(window);
  if (window.exposure) throw Error(MPI_ERR_RMA_SYNC, "the window is still posted");
  await_grants();
  auto error = end_access(window);
  attempt(error, [&] { mpi::collective::barrier(*window.comm); });
  if ((assert& MPI_MODE_NOSUCCEED) == 0) window.phase = Phase::kFence;
  if (error) throw *std::move(error);
} catch (const std::bad_alloc&) {
  die_for_memory();
}

void Win_post(MPI_Group group, int assert, MPI_Win win) {
  Window& window = windows.get(win);
  window.refuse_if_mirrored();
  check_assertions(assert, MPI_MODE_NOCHECK | MPI_MODE_NOSTORE | MPI_MODE_NOPUT);
  const mpi::GroupPtr origins = subgroup(window, group);
  if (window.exposure) throw Error(MPI_ERR_RMA_SYNC, "the window is already posted");
  await_grants();
  show_exposure(window);
  Exposure& exposure = window.exposure.emplace();
  expect(window, *origins, kCompleteTag, exposure.completions);
  if ((assert& MPI_MODE_NOCHECK) == 0) signal(window, *origins, kPostTag, exposure.posts);
}

// A target that fails before it posts shows at the first operation there, or at the completion.
void Win_start(MPI_Group group, int assert, MPI_Win win) try {
  Window& window = windows.get(win);
  window.refuse_if_mirrored();
  check_assertions(assert, MPI_MODE_NOCHECK);
  const mpi::GroupPtr targets = subgroup(window, group);
  check_no_access(window);
  if (!window.opened.empty()) throw Error(MPI_ERR_RMA_SYNC, "a fence epoch is still open");
  await_grants();
  if ((assert& MPI_MODE_NOCHECK) == 0) {
    std::deque<mpi::message::Receive> posts;
    expect(window, *targets, kPostTag, posts);
    await_all(posts, window.unposted);
  }
  window.started = targets;
  window.phase = Phase::kStart;
} catch (const std::bad_alloc&) {
  die_for_memory();
}

void Win_complete(MPI_Win win) try {
  Window& window = windows.get(win);
  if (window.phase != Phase::kStart) {
    throw Error(MPI_ERR_RMA_SYNC, "the window has no epoch from MPI_Win_start");
  }
  await_grants();
  auto error = end_access(window);
  if (auto unposted = std::exchange(window.unposted, std::nullopt); !error) error = unposted;
  std::deque<mpi::message::Send> completions;
  signal(window, *window.started, kCompleteTag, completions);
  await_all(completions, error);
  if (error) throw *std::move(error);
} catch (const std::bad_alloc&) {
  die_for_memory();
}

void Win_wait(MPI_Win win) { end_exposure(windows.get(win)); }

void Win_test(MPI_Win win, int* flag) {
  Window& window = windows.get(win);
  const Exposure& exposure = exposure_of(window);
  mpi::port::poll_politely();
  *flag = std::ranges::all_of(exposure.completions, &mpi::Request::done) ? 1 : 0;
  if (*flag != 0) end_exposure(window);
}

}  // namespace tidelock::api
