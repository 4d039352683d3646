// For cases in which groups compete for spares, and one rank stops and kills the others.
#pragma once

#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kTurns = 100 };
static int rank, pids[16];

static void mark(const char* name) { fclose(fopen(name, "w")); }
static int has_come(const char* name) { return access(name, F_OK) == 0; }
static void await(const char* name) {
  for (; !has_come(name); usleep(1000))
    MPI_Iprobe(0, 0, MPI_COMM_SELF, &(int){0}, MPI_STATUS_IGNORE);
}

static const char* name_of(const char* what, int who) {
  static char name[32];
  snprintf(name, sizeof name, "%s-%d", what, who);
  return name;
}

// For so many calls of give_turns(), during this rank's next MPI call.
static void accept_turns(int calls) {
  for (int i = 0; i < calls * kTurns; ++i) {
    MPI_Request request;
    MPI_Irecv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request);
    MPI_Request_free(&request);
  }
  mark(name_of("accepts", rank));
}

// Nothing shows how far a call has come. But a rank answers a synchronous send only within a call,
// and a window needs the engine. So these ranks, up to a -1, and the engine have then acted in turn
// far more often than their calls have steps.
static void give_turns(const int* ranks) {
  for (int i = 0; i < kTurns; ++i, usleep(20000)) {
    MPI_Win win;
    for (const int* each = ranks; *each >= 0; ++each)
      await(name_of("accepts", *each)), MPI_Ssend(NULL, 0, MPI_INT, *each, 0, MPI_COMM_WORLD);
    MPI_Win_create(&rank, sizeof rank, 1, MPI_INFO_NULL, MPI_COMM_SELF, &win), MPI_Win_free(&win);
  }
}

static void stop(int victim) {
  kill(pids[victim], SIGSTOP);
  for (int state = -1; state != MPIX_RANK_PAUSED; usleep(1000))
    MPIX_Comm_rank_state(MPI_COMM_WORLD, victim, &state);
}

// Returns this rank's group. Any rank may die once it has returned.
static MPI_Comm begin(int (*group_of)(int rank)) {
  MPI_Comm group;
  MPI_Init(NULL, NULL);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allgather(&(int){getpid()}, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Comm_split(MPI_COMM_WORLD, group_of(rank), rank, &group);
  MPIX_Comm_agree(MPI_COMM_WORLD, &(int){1});
  return group;
}

static int end_as_spare(void) {
  for (MPI_Comm made = MPI_COMM_WORLD; made != MPI_COMM_NULL;)
    MPIX_Comm_spare(MPI_COMM_WORLD, &made);
  return MPI_Finalize();
}
