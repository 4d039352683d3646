// The job as a whole: its ranks, and a clock that they share.
#pragma once

#define OMPI_SKIP_MPICXX
#define MPICH_SKIP_MPICXX
#include <mpi.h>
#if __has_include(<mpi-ext.h>)
#include <mpi-ext.h>
#endif

#include <vector>

namespace ensemble {

int world_rank();
int world_size();

// The seconds since the ranks, coming from a collective call, started the clock.
double now();
void start_clock();

// The world ranks of a communicator's members.
std::vector<int> members_of(MPI_Comm comm);
int index_in(const std::vector<int>& ranks, int rank);  // -1 if it is not there

}  // namespace ensemble
