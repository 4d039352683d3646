// The end of the run: the only place with collective calls, which wait out a silent machine.
#pragma once

#include "recovery/queue.hpp"
#include "report/report.hpp"

namespace ensemble {

class Gathering {
 public:
  Gathering();  // collective
  ~Gathering() { MPI_Comm_free(&survivors_); }
  Gathering(const Gathering&) = delete;
  Gathering& operator=(const Gathering&) = delete;

  MPI_Comm survivors() const { return survivors_; }

  // Collective over the survivors. The host of the complete ledger prints the report. False on
  // every rank if that ledger was lost in the meantime, so that there is work to do again.
  bool publish(Queue& queue, Report& report);

 private:
  void shrink();
  bool all_succeeded(bool succeeded);

  MPI_Comm survivors_ = MPI_COMM_NULL;
};

}  // namespace ensemble
