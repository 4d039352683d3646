// MPI, with Tidelock's calls. On another MPI, other_mpi.cpp stands in for those of teams, State and
// queues, so that the same program runs there as long as nothing fails.
#pragma once

#define OMPI_SKIP_MPICXX
#define MPICH_SKIP_MPICXX
#include <mpi.h>
#if __has_include(<mpi-ext.h>)
#include <mpi-ext.h>
#endif

#ifndef TIDELOCK
enum { MPIX_TASK_NONE = -1, MPIX_TASK_LAST = -2 };

void MPIX_Team_info(int* team, int* teams, int* attempt);
inline void MPIX_State_protect(const char*, void*, MPI_Count, MPI_Datatype) {}
inline void MPIX_State_offer(MPI_Comm, const char*, MPI_Count) {}
void MPIX_Queue_take(MPI_Comm comm, const char*, MPI_Count tasks, int result_bytes,
                     MPI_Count* task);
void MPIX_Queue_done(MPI_Comm comm, const char*, MPI_Count task, const void* result);
void MPIX_Queue_result(const char*, MPI_Count task, void* result, int* is_done);
#endif

namespace ensemble {

inline int rank_in(MPI_Comm comm) {
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  return rank;
}

inline int size_of(MPI_Comm comm) {
  int size = 0;
  MPI_Comm_size(comm, &size);
  return size;
}

}  // namespace ensemble
