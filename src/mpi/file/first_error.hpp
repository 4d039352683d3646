// Lets all ranks of a collective file call return the error of any one of them.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "mpi/collective/collective.hpp"
#include "mpi/comm/comm.hpp"

namespace tidelock::mpi::file {

// The first error at the lowest rank that had one.
class FirstError {
 public:
  explicit FirstError(const Comm& comm) : rank_(comm.rank()) {}

  bool good() const { return error_class_ == MPI_SUCCESS; }
  int error_class() const { return error_class_; }
  // Runs `step`, unless an earlier one has failed.
  template <class Step>
  void attempt(Step step) {
    try {
      if (good()) step();
    } catch (const Error& error) {
      note(error);
    } catch (const std::bad_alloc&) {
      note(Error(MPI_ERR_NO_MEM, "out of memory"));
    }
  }
  void note(const Error& error);
  void add(const FirstError& lower) {
    if (!lower.good()) *this = lower;
  }
  // Collective.
  void share(Comm& comm);
  void throw_if_bad(const Comm& comm) const;

 private:
  int error_class_ = MPI_SUCCESS;
  int rank_;
  std::array<char, 184> message_{};
};

// Collective. No rank returns before all have run `step`, and all throw if it threw anywhere.
void together(Comm& comm, const std::function<void()>& step);

// Collective. Throws MPI_ERR_NOT_SAME unless every rank gives the same value.
void require_same(Comm& comm, std::int64_t value, const char* what);

}  // namespace tidelock::mpi::file
