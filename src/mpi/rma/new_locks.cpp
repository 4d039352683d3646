#include "mpi/rma/new_locks.hpp"

#include <boost/container/small_vector.hpp>
#include <list>

#include "mpi/port/news.hpp"

namespace tidelock::mpi::rma {
namespace {

using wire::Purpose;
using EpochIds = boost::container::small_vector<wire::EpochId, 16>;

bool guards_something(const Access* access) {
  return access->epoch.granted() && access->epoch.was_used();
}

// Unless a writer is known to have gone ahead, each target completes on its own, as long as the
// program hears of the loss: from an earlier call, or from this one.
bool has_lost_a_lock(const Window& window, std::span<Access* const> completing,
                     Time exclusive_until) {
  return std::ranges::any_of(window.opened, [&](const Access* each) {
    if (!guards_something(each) || !each->epoch.failed()) return false;
    if (each->epoch.failure() == protocol::Failure::kUnseenReport)
      return false;  // nothing was read
    return window.intent->is_overtaken() || exclusive_until > each->locked_since ||
           (!each->epoch.was_failure_told() && std::ranges::count(completing, each) == 0);
  });
}

// A writer whose side is outnumbered overtakes nobody, so only the locks that it took show it.
bool has_sign_of_a_writer(const Window& window) {
  return window.intent->is_overtaken() ||
         (Access::losses_heard() != window.losses_at_lock_all &&
          std::ranges::any_of(window.opened, [](const Access* each) {
            return each->epoch.failure() == protocol::Failure::kLockLost;
          }));
}

// This machine may have been silent, and the news of that may still be on its way.
bool is_up_to_date(Window& window) {
  const auto oldest = std::ranges::find_if(window.opened, &Access::is_far);
  if (oldest == window.opened.end() || !(*oldest)->is_old()) return true;
  const Time now = read_clock();
  if (now < window.up_to_date_until) return true;
  Intent& intent = *window.intent;
  const std::uint32_t question = intent.ask();
  port::wait_until([&] {
    return intent.is_settled(question) || port::expelled() || port::revoked(window.comm->context);
  });
  if (!intent.is_answered(question)) return false;
  window.up_to_date_until = now + timing::kLease;
  return true;
}

// Returns the latest lease time at which a writer may have saved anything at those epochs' targets.
// A gate's grant does not say, so its engine is asked if an earlier lock is old enough to be lost.
Time find_last_writer(const Window& window, const EpochIds& epochs) {
  const auto oldest = std::ranges::find_if(window.opened, &Access::is_far);
  const bool asks =
      oldest != window.opened.end() && read_clock() - (*oldest)->opened_at() >= timing::kLease;
  Time latest = Time::min();
  for (const wire::EpochId id : epochs) {
    Access* access = Access::of(id);
    if (access == nullptr) continue;
    if (asks && !access->exclusive_until) access->reach(Purpose::kProgress);
    latest = std::max(latest, access->exclusive_until.value_or(latest));
  }
  return latest;
}

// No call fails there, so MPIX_Win_target_error goes on saying what was saved.
void ask_targets(const Window& window) {
  std::list<Access::Completion> answers;
  for (Access* access : std::vector(window.opened)) {
    if (guards_something(access) && !access->complete_in_gate(Purpose::kProgress)) {
      answers.emplace_back(*access, Purpose::kProgress);
    }
  }
  for (Access::Completion& answer : answers) answer.await();
}

}  // namespace

void open_new_lock(Window& window, Access& access) {
  const bool is_checked = window.keeps_writers_out();
  window.opened.push_back(&access);
  if (is_checked && has_sign_of_a_writer(window) && has_lost_a_lock(window, {}, Time::min())) {
    return access.open_as_lost();
  }
  access.has_new_lock = is_checked;
  access.first_grant = &window.first_grant;
  access.exclusive_until.reset();
  access.open(wire::Mode::kShared, false);  // MPI_Win_lock_all has taken the direct ones
}

void check_new_locks(Window& window, std::span<Access* const> completing) {
  // Other threads may close them meanwhile.
  EpochIds granted;
  for (const Access* each : completing) {
    if (each->has_new_lock && each->epoch.granted() && !each->epoch.failed()) {
      granted.push_back(each->id());
    }
  }
  if (granted.empty()) return;
  const bool is_alone = granted.size() == 1 && std::ranges::none_of(window.opened, [&](auto* each) {
                          return each->id() != granted[0] && guards_something(each);
                        });
  const bool is_in_doubt = !is_alone && (!is_up_to_date(window) || has_sign_of_a_writer(window) ||
                                         find_last_writer(window, granted) > window.first_grant);
  if (is_in_doubt) ask_targets(window);
  const bool is_too_late =
      is_in_doubt && has_lost_a_lock(window, completing, find_last_writer(window, granted));
  for (const wire::EpochId id : granted) {
    Access* access = Access::of(id);
    if (access != nullptr && std::exchange(access->has_new_lock, false) && is_too_late) {
      access->give_up();
    }
  }
}

}  // namespace tidelock::mpi::rma
