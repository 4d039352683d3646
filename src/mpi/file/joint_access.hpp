// One rank's part in a collective read or write.
#pragma once

#include "mpi/collective/exchange.hpp"
#include "mpi/file/access.hpp"
#include "mpi/file/verdict.hpp"

namespace tidelock::mpi::file {

class JointAccess {
 public:
  // A rank whose arguments are bad still takes part, so that all get its error.
  JointAccess(File& file, const Operands& operands);

  MPI_Offset etypes() const { return access_ ? access_->etypes() : 0; }
  // `find` gives the offset, and may throw.
  void place(const std::function<MPI_Offset()>& find);

  collective::Routine run(collective::Exchange& exchange);
  // After that. Returns how many of the program's bytes it covered, or throws.
  std::int64_t finish();

 private:
  std::shared_ptr<File> file_;
  Verdict verdict_;
  std::optional<Access> access_;
};

}  // namespace tidelock::mpi::file
