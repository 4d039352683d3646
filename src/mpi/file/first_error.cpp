#include "mpi/file/first_error.hpp"

#include "mpi/core/strings.hpp"

namespace tidelock::mpi::file {

void FirstError::note(const Error& error) {
  if (!good()) return;
  error_class_ = error.error_class();
  // After a long path comes the cause, which matters more.
  std::string text = error.message();
  const std::size_t room = message_.size() - 4;
  if (text.size() >= message_.size()) text.replace(room / 3, text.size() - room, "...");
  copy_string(text, message_.data(), message_.size());
}

void FirstError::share(Comm& comm) {
  *this = collective::allreduce_value(comm, *this, [](const FirstError& lower, FirstError higher) {
    higher.add(lower);
    return higher;
  });
}

void FirstError::throw_if_bad(const Comm& comm) const {
  if (good()) return;
  if (rank_ == comm.rank()) throw Error(error_class_, "{}", message_.data());
  throw Error(error_class_, "at rank {}: {}", rank_, message_.data());
}

void together(Comm& comm, const std::function<void()>& step) {
  FirstError first_error(comm);
  first_error.attempt(step);
  first_error.share(comm);
  first_error.throw_if_bad(comm);
}

void require_same(Comm& comm, std::int64_t value, const char* what) {
  using Range = std::array<std::int64_t, 2>;
  const auto [least, most] =
      collective::allreduce_value(comm, Range{value, value}, [](const Range& a, const Range& b) {
        return Range{std::min(a[0], b[0]), std::max(a[1], b[1])};
      });
  if (least != most) {
    throw Error(MPI_ERR_NOT_SAME, "the ranks give different {}: {} and {}", what, least, most);
  }
}

}  // namespace tidelock::mpi::file
