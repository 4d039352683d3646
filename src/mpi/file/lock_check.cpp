#include "mpi/file/lock_check.hpp"

#include <mpi-ext.h>

#include <list>

#include "mpi/binding/api.hpp"
#include "mpi/port/bulletin.hpp"
#include "mpi/port/news.hpp"
#include "mpi/port/port.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::file {
namespace {

// Calls visit(access, hold) for each of the window's locks.
template <class Visit>
void each_lock(const rma::Window& window, Visit visit) {
  const bool all = window.phase == rma::Phase::kLockAll;
  if ((!all && window.phase != rma::Phase::kLocks) || window.is_hidden) return;
  for (rma::Access* access : window.opened) {
    if (!access->is_open()) continue;
    const bool direct = window.is_direct(access->target);
    if (all && window.mirror) {  // no intent is shared, so it is a shared lock like any other
      visit(*access, access->epoch.is_leaving() ? Hold::kUnconfirmed : Hold::kShared);
    } else if (window.keeps_writers_out()) {
      visit(*access, Hold::kAll);
    } else if (all || access->epoch.is_leaving()) {
      visit(*access, Hold::kUnconfirmed);
    } else if (access->mode() == wire::Mode::kExclusive) {
      visit(*access, direct ? Hold::kDirect : Hold::kExclusive);
    } else {
      visit(*access, direct ? Hold::kUnconfirmed : Hold::kShared);
    }
  }
}

template <class Visit>
void each_lock(Visit visit) {
  rma::windows.for_each([&](MPI_Win /*handle*/, rma::Window& window) { each_lock(window, visit); });
}

// Programs keep an MPI_Win_lock_all for their whole run, and must still write after the loss of a
// target. What counts is whether an exclusive lock can have been granted anywhere.
constexpr bool is_asked_at_target(Hold hold) { return hold > Hold::kAll; }

bool has_disputed_lock(const rma::Window& window) {
  return window.phase == rma::Phase::kLocks && window.intent->is_disputed();
}

void refuse_lost_lock_all(MPI_Win /*handle*/, const rma::Window& window) {
  if (window.phase != rma::Phase::kLockAll) return;
  const auto was_revoked = [](const rma::Access* access) { return access->epoch.was_revoked(); };
  if (!window.intent->is_overtaken() && std::ranges::none_of(window.opened, was_revoked)) return;
  throw Error(
      MPIX_ERR_LOCK_LOST,
      "files cannot be changed until MPI_Win_unlock_all: another rank may have been granted "
      "an exclusive lock");
}

// A question about a window's intent.
struct Question {
  bool is_moot() const { return window->intent->kind() != kind || port::expelled(); }
  bool is_settled() const { return window->intent->is_settled(number) || is_moot(); }
  bool has_failed() const { return !window->intent->is_answered(number) && !is_moot(); }

  std::shared_ptr<rma::Window> window;
  wire::Intent kind;
  std::uint32_t number;
};

// A sync that a lock's target is to answer. Other threads may end its epoch and window meanwhile.
struct Answer {
  explicit Answer(rma::Access& asked)
      : access(asked),
        completion(asked, wire::Purpose::kProgress),
        ticket(asked.epoch.call(wire::Purpose::kProgress).ticket) {}
  bool has_come() const { return !completion.is_linked() || access.epoch.has_reached(ticket); }

  rma::Access& access;
  rma::Access::Completion completion;
  wire::Ticket ticket;
};

// Whether a failed lock guards nothing: the program knows that it never had it, or as far as is
// known it ended with its target or its window.
bool has_no_successor(const rma::Access& access) {
  if (!access.epoch.granted() || access.error() == MPIX_ERR_LOCK_RECLAIMED) {
    return access.epoch.was_failure_told() || access.error() == MPIX_ERR_PROC_FAILED ||
           access.error() == MPIX_ERR_REVOKED;
  }
  using wire::RankNews;
  if (port::version_of(RankNews::kLostSharedLock, port::my_rank()) >=
      RankNews::of_epoch(access.id())) {
    return false;
  }
  // The target may have passed it on meanwhile, and have had no time to say so.
  if (access.is_far() && port::may_have_been_silent_since(access.opened_at())) return false;
  if (port::failed(access.peer)) return access.error() != MPIX_ERR_LOCK_LOST;
  return access.error() == MPIX_ERR_REVOKED &&
         !access.epoch.was_given_up(port::peer_state_of(access.peer).link_generation);
}

void refuse_failed_lock(const rma::Access& access, Hold hold) {
  const int error = access.error();
  if (!is_asked_at_target(hold) || error == MPI_SUCCESS) return;
  if (hold == Hold::kShared && has_no_successor(access)) return;
  throw Error(error, "files cannot be changed until a failed lock is unlocked: {}",
              access.describe(error).message());
}

}  // namespace

Hold window_hold() {
  Hold highest = Hold::kNone;
  each_lock([&](const rma::Access& /*access*/, Hold hold) { highest = std::max(highest, hold); });
  return highest;
}

bool holds_lock_with_handler() {
  bool found = false;
  rma::windows.for_each([&](MPI_Win /*handle*/, rma::Window& window) {
    bool locked = false;
    each_lock(window, [&](const rma::Access& /*access*/, Hold /*hold*/) { locked = true; });
    found |= locked && !ends_job(window.errhandler);
  });
  return found;
}

bool ends_job(const ErrhandlerSlot& slot) {
  MPI_Errhandler handler = slot.get();
  const bool ends = handler == MPI_ERRORS_ARE_FATAL || handler == MPI_ERRORS_ABORT;
  api::Errhandler_free(&handler);
  return ends;
}

bool has_window() {
  bool found = false;
  rma::windows.for_each(
      [&](MPI_Win /*handle*/, rma::Window& window) { found |= !window.is_hidden; });
  return found;
}

bool tie_to_locks(const std::shared_ptr<rma::LockedWork>& work) {
  rma::forget_ended_work();
  const std::size_t before = rma::locked_work.size();
  rma::windows.for_each([&](MPI_Win /*handle*/, const rma::Window& window) {
    if (window.keeps_writers_out() || (window.mirror && window.phase == rma::Phase::kLockAll))
      return rma::locked_work.push_back({&window, work});
    if (window.phase != rma::Phase::kLocks) return;
    each_lock(window, [&](const rma::Access& access, Hold /*hold*/) {
      if (!access.epoch.is_leaving()) rma::locked_work.push_back({&access, work});
    });
  });
  return rma::locked_work.size() > before;
}

struct Confirmation::Asked {
  std::vector<Question> questions;
  std::list<Answer> answers;
  Time nudged{};
};

Confirmation::Confirmation() : asked_(std::make_unique<Asked>()) {
  port::poll();
  rma::windows.for_each([&](MPI_Win handle, rma::Window& window) {
    if (!window.keeps_writers_out() && !has_disputed_lock(window)) return;
    asked_->questions.push_back(
        {rma::windows.share(handle), window.intent->kind(), window.intent->ask(true)});
  });
  each_lock([&](rma::Access& access, Hold hold) {
    // A lock that another thread is waiting for guards nothing yet.
    if (!is_asked_at_target(hold) || !access.epoch.granted() || access.epoch.failed()) return;
    if (!access.complete_in_gate(wire::Purpose::kProgress)) asked_->answers.emplace_back(access);
  });
}

Confirmation::~Confirmation() = default;

bool Confirmation::test() {
  auto& [questions, answers, nudged] = *asked_;
  answers.remove_if([](const Answer& answer) { return answer.has_come(); });
  // The engine notices a broken path only by what it sends.
  if (!answers.empty() && read_clock() - nudged >= timing::kProbeEvery) {
    nudged = read_clock();
    for (const Answer& answer : answers) port::post(answer.access.peer, wire::Nudge{});
  }
  if (!answers.empty() || !std::ranges::all_of(questions, &Question::is_settled)) {
    port::hurry();
    return false;
  }
  for (const Question& question : questions) {
    if (!question.has_failed()) continue;
    throw Error(MPIX_ERR_UNREACHABLE, "files cannot be changed under {} machines do not answer",
                question.kind == wire::Intent::kAll
                    ? "MPI_Win_lock_all while most"
                    : "a lock that has gone ahead of MPI_Win_lock_all, while half of the");
  }
  refuse_if_known_replaced();
  return true;
}

void Confirmation::wait() {
  for (Answer& answer : asked_->answers) {
    if (answer.completion.is_linked()) answer.completion.await();
  }
  port::wait_until([&] { return test(); });
}

void refuse_if_replaced() {
  const port::Entry entry;
  Confirmation().wait();
}

void refuse_if_known_replaced() {
  port::poll();
  each_lock(refuse_failed_lock);
  rma::windows.for_each(refuse_lost_lock_all);
  if (port::expelled()) {
    throw Error(MPIX_ERR_UNREACHABLE, "an expelled machine may not change files");
  }
}

}  // namespace tidelock::mpi::file
