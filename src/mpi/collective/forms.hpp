// Runs a collective in its blocking, nonblocking or persistent form.
#pragma once

#include <mpi.h>

#include <functional>

#include "mpi/collective/exchange.hpp"
#include "mpi/message/progress.hpp"

namespace tidelock::mpi::collective {

// A plan holds a call's checked arguments, and makes a routine from them for each run. The routine
// may refer to the plan.
using Plan = std::function<Routine(Exchange&)>;

void begin_blocking_call(Comm& comm);
void run_to_end(Exchange& exchange, Routine routine);

// A template, so that a blocking call need not allocate its plan.
template <class AnyPlan>
void run(Comm& comm, const AnyPlan& plan) {
  begin_blocking_call(comm);
  Exchange exchange(comm, Exchange::Form::kBlocking);
  run_to_end(exchange, plan(exchange));
}

// `shelter` is null, or has the copies that the plan names.
MPI_Request start(Comm& comm, Plan plan, std::unique_ptr<ShelteredBuffers> shelter = nullptr);
MPI_Request prepare(Comm& comm, Plan plan, std::unique_ptr<ShelteredBuffers> shelter,
                    MPI_Info info);

// Defines MPI_Name, MPI_Iname and MPI_Name_init. Their parameters before the communicator follow
// `plan`, an expression that checks them and `comm`, and moves the buffers to `shelter`.
#define TIDELOCK_COLLECTIVE(Name, Iname, plan, ...)                              \
  void Name(__VA_ARGS__ __VA_OPT__(, ) MPI_Comm handle) {                        \
    mpi::Comm& comm = mpi::comm_of(handle);                                      \
    [[maybe_unused]] mpi::message::ShelteredBuffers* const shelter = nullptr;    \
    mpi::collective::run(comm, plan);                                            \
  }                                                                              \
  void Iname(__VA_ARGS__ __VA_OPT__(, ) MPI_Comm handle, MPI_Request* request) { \
    mpi::Comm& comm = mpi::comm_of(handle);                                      \
    auto copies = mpi::message::ShelteredBuffers::if_needed();                   \
    [[maybe_unused]] auto* const shelter = copies.get();                         \
    *request = mpi::collective::start(comm, plan, std::move(copies));            \
  }                                                                              \
  void Name##_init(__VA_ARGS__ __VA_OPT__(, ) MPI_Comm handle, MPI_Info info,    \
                   MPI_Request* request) {                                       \
    mpi::Comm& comm = mpi::comm_of(handle);                                      \
    auto copies = mpi::message::ShelteredBuffers::if_needed();                   \
    [[maybe_unused]] auto* const shelter = copies.get();                         \
    *request = mpi::collective::prepare(comm, plan, std::move(copies), info);    \
  }

}  // namespace tidelock::mpi::collective
