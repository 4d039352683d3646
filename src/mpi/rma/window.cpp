#include "mpi/rma/window.hpp"

#include <mpi-ext.h>

#include <list>

#include "mpi/port/news.hpp"
#include "mpi/rma/finish.hpp"
#include "mpi/rma/queries.hpp"

namespace tidelock::mpi {

HandlerCall raise(MPI_Win win, const Error& error) {
  const rma::Window* window = rma::windows.find(win);
  return window != nullptr ? window->errhandler.raise(win, error) : raise_unattached(error);
}

}  // namespace tidelock::mpi

namespace tidelock::mpi::rma {

Access& Window::look_up(int target) {
  if (target < 0 || target >= comm->size()) {
    throw Error(MPI_ERR_RANK, "rank {} is outside the window's group of {}", target, comm->size());
  }
  Access& access = accesses
                       .try_emplace(target, comm->context, target,
                                    mirror.value_or(comm->group->job_rank(target)))
                       .first->second;
  access.set_outside_news(!has_no_outside_news);
  recent[target % recent.size()] = &access;
  return access;
}

void Window::prepare(Access& access) const {
  if (!access.gate_sought) {
    seek_gate(access, is_direct(access.target), access.target == comm->rank() ? base : nullptr);
  }
  port::poll();
}

void Window::close(Access& access) {
  access.close();
  if (!opened.empty() && opened.back() == &access) [[likely]] {
    opened.pop_back();
  } else if (const auto place = std::find(opened.rbegin(), opened.rend(), &access);
             place != opened.rend()) {
    opened.erase(std::next(place).base());
  }
  access.leave_intent();
  if (opened.empty()) phase = Phase::kIdle;
}

bool Window::would_leave_report() const {
  return std::ranges::any_of(opened,
                             [](const Access* each) { return each->epoch.is_unfinished(); });
}

void Window::let_records_arrive() const {
  for (Access* access : std::vector(opened)) access->let_records_arrive();
}

// A report says that this rank has failed, so none of its writes may land after one.
void Window::close_all() {
  if (would_leave_report()) let_records_arrive();
  for (Access* access : opened) {
    access->leave_without_unlock();
    access->leave_intent();
  }
  if (keeps_writers_out()) intent->leave();
  opened.clear();
  phase = Phase::kIdle;
}

std::vector<Rank> Window::failed() const {
  std::vector<Rank> ranks = port::dying_ranks();
  std::erase_if(ranks, [&](Rank rank) { return !comm->group->contains(rank); });
  const std::vector<Rank>& earlier = comm->failed();
  ranks.insert(ranks.begin(), earlier.begin(), earlier.end());
  return ranks;
}

std::optional<Error> complete_all(std::span<Access* const> accesses, wire::Purpose purpose,
                                  const std::function<void()>& before_saving) {
  std::list<Access::Completion> completions;
  for (Access* access : accesses) {
    if (!access->complete_in_gate(purpose)) {
      completions.emplace_back(*access, purpose);
    } else if (purpose != wire::Purpose::kProgress) {
      access->epoch.sweep(access->epoch.call(purpose));
    }
  }
  for (Access::Completion& completion : completions) completion.await();
  before_saving();
  std::optional<Error> first;
  for (Access::Completion& completion : completions) {
    auto error = completion.conclude_among_all();
    // Any other failure is met again, but a rank is told of a report only once.
    if (!first || (error && error->error_class() == MPIX_ERR_LOCK_RECLAIMED &&
                   first->error_class() != MPIX_ERR_LOCK_RECLAIMED)) {
      first = std::move(error);
    }
  }
  return first;
}

void finish() {
  bool leaves_report = false;
  windows.for_each([&](MPI_Win, Window& window) { leaves_report |= window.would_leave_report(); });
  if (leaves_report) windows.for_each([](MPI_Win, Window& window) { window.let_records_arrive(); });
  windows.for_each([](MPI_Win, Window& window) { window.close_all(); });
  memory::Block::leave_freed_room();
}

}  // namespace tidelock::mpi::rma
