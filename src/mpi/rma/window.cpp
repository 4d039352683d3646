#include "mpi/rma/window.hpp"

#include "mpi/rma/finish.hpp"

namespace tidelock::mpi {

int raise(MPI_Win win, const Error& error) {
  const rma::Window* window = rma::windows.find(win);
  return window != nullptr ? window->errhandler.raise(win, error) : raise_unattached(error);
}

}  // namespace tidelock::mpi

namespace tidelock::mpi::rma {

Access& Window::look_up(int target) {
  if (target < 0 || target >= comm->size()) {
    throw Error(MPI_ERR_RANK, "rank {} is outside the window's group of {}", target, comm->size());
  }
  recent = &accesses.try_emplace(target, comm->context, target, comm->group->world_rank(target))
                .first->second;
  return *recent;
}

void Window::open(Access& access, wire::Mode mode) {
  opened.push_back(&access);
  access.open(mode, mode != wire::Mode::kActive && is_direct(access.target));
}

void Window::close(Access& access) {
  access.close();
  const auto place = std::find(opened.rbegin(), opened.rend(), &access);
  if (place != opened.rend()) opened.erase(std::next(place).base());
  if (opened.empty()) phase = Phase::kIdle;
}

void Window::close_all() {
  for (Access* access : opened) access->close();
  opened.clear();
  phase = Phase::kIdle;
}

void check_assertions(int given, int allowed) {
  if ((given & ~allowed) != 0) {
    throw Error(MPI_ERR_ASSERT, "assertion bits {:#x} mean nothing to this call", given & ~allowed);
  }
}

Syncs reach_all(const std::vector<Access*>& accesses, wire::Purpose purpose) {
  Syncs syncs;
  syncs.reserve(accesses.size());
  for (Access* access : accesses) syncs.emplace_back(access, access->sync(purpose));
  for (const auto& [access, ticket] : syncs) access->await(ticket);
  return syncs;
}

std::optional<Error> complete_all(const std::vector<Access*>& accesses, wire::Purpose purpose) {
  std::optional<Error> first;
  for (const auto& [access, ticket] : reach_all(accesses, purpose)) {
    auto error = access->conclude(ticket, purpose);
    if (!first) first = std::move(error);
  }
  return first;
}

void finish() {
  windows.for_each([](MPI_Win, Window& window) { window.close_all(); });
}

}  // namespace tidelock::mpi::rma
