// The job as a whole: its ranks.
#pragma once

#define OMPI_SKIP_MPICXX
#define MPICH_SKIP_MPICXX
#include <mpi.h>
#if __has_include(<mpi-ext.h>)
#include <mpi-ext.h>
#endif

#include <vector>

#include "common/clock.hpp"

namespace ensemble {

// How this process came to be. A substitute is known only to the group that started it. The others
// are the regulars, who share the queues and gather the results.
enum class Birth { kLaunched, kRecruit, kSubstitute };
Birth birth();

// Regulars are numbered in the order of their start. A substitute has its predecessor's number.
int world_rank();
int world_size();  // the numbers given so far
void take_number(int rank);
// From now on `comm` holds every regular. `ranks` are its members' numbers, in rising order.
void set_regulars(MPI_Comm comm, std::vector<int> ranks);
MPI_Comm all_regulars();
int index_of_regular(int rank);  // in that; -1 if it is long gone
// The numbers of a communicator's members, who are regulars.
std::vector<int> members_of(MPI_Comm comm);
int index_in(const std::vector<int>& ranks, int rank);  // -1 if it is not there
int index_in_sorted(const std::vector<int>& ranks, int rank);

}  // namespace ensemble
