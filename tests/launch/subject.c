// The job that the launcher's tests start, watch and harm.
//   hello                     says who and where it is
//   abort|exit|die RANK CODE  that rank ends so, with the default error handler
//   wait FILE                 survives losses, and prints a tick now and then, until FILE exists
//   contend FILE              the same, while rank 1 holds a lock on rank 0 that rank 2 waits for
//   stall FILE                the same for the last rank alone, while the others wait for it
//   cycle FILE                each rank waits for a message from the next
//   save FILE                 saves a checkpoint; then rank 0 waits for FILE, the rest as spares
//   ask FILE                  the same; then the last rank locks rank 0, and says how that went
//   talk FILE                 passes 1,000 bytes round a ring, and meets, until FILE exists
//   warned FILE               survives losses until SIGTERM, and then says that it has saved
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "harness/check.h"

static int rank, size;
static char host[MPI_MAX_PROCESSOR_NAME];

static void say(const char* word) {
  printf("%s rank %d of %d on %s pid %d group %d\n", word, rank, size, host, getpid(), getpgrp());
  fflush(stdout);
}

static void end_one_rank(const char* how, int victim, int code) {
  MPI_Barrier(MPI_COMM_WORLD);
  if (strcmp(how, "exit") == 0) {
    MPI_Finalize();
    exit(rank == victim ? code : 0);
  }
  if (rank == victim && strcmp(how, "abort") == 0) MPI_Abort(MPI_COMM_WORLD, code);
  if (rank == victim) raise(code);
  for (;;) pause();
}

static void count_on_last_rank(MPI_Win win) {
  long one = 1, old = 0;
  if (MPI_Win_lock(MPI_LOCK_SHARED, size - 1, 0, win) != MPI_SUCCESS) return;
  MPI_Fetch_and_op(&one, &old, MPI_LONG, size - 1, 0, MPI_SUM, win);
  MPI_Win_unlock(size - 1, win);
}

static void wait_for(const char* file, MPI_Win win) {
  say("ready");
  for (int tick = 0; access(file, F_OK) != 0; ++tick) {
    if (rank == 0 && win != MPI_WIN_NULL) count_on_last_rank(win);
    if (tick % 10 == 0) printf("tick %d %d\n", rank, tick / 10);
    fflush(stdout);
    usleep(20000);
  }
}

static int write_to_rank_0(MPI_Win win) {
  const long value = rank;
  MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
  return MPI_Win_flush(0, win);
}

static MPI_Win make_window(void) {
  long* base = NULL;
  MPI_Win win;
  CHECK_MPI(MPI_Win_allocate(64, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win));
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  return win;
}

static void ask(const char* file) {
  MPI_Win win = make_window();
  wait_for(file, MPI_WIN_NULL);
  if (rank == size - 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    say(MPI_Win_unlock(0, win) == MPI_SUCCESS ? "served" : "refused");
  }
  wait_for("end", MPI_WIN_NULL);
  MPI_Win_free(&win);
}

// Rank 0 waits in a receive, and the others in a collective that needs rank 0 too.
static void stall(const char* file) {
  int flag = 1;
  MPI_Request request;
  if (rank == size - 1) {
    wait_for(file, MPI_WIN_NULL);
    MPI_Send(&flag, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  } else if (rank == 0) {
    MPI_Irecv(&flag, 1, MPI_INT, size - 1, 0, MPI_COMM_WORLD, &request);
    MPI_Waitall(1, &request, MPI_STATUSES_IGNORE);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) wait_for("end", MPI_WIN_NULL);
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
}

static void save(const char* file) {
  MPI_Comm group;
  MPI_Win win = make_window();
  CHECK_MPI(MPIX_Win_checkpoint(win, "tide", 7));
  MPI_Win_free(&win);
  if (rank == 0) wait_for(file, MPI_WIN_NULL);
  MPIX_Comm_spare(MPI_COMM_WORLD, &group);
}

static void cycle(void) {
  say("ready");
  MPI_Recv(NULL, 0, MPI_INT, (rank + 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void talk(const char* file) {
  char data[1000] = {0};
  say("ready");
  for (int over = 0; !over; usleep(1000)) {
    MPI_Sendrecv_replace(data, sizeof data, MPI_CHAR, (rank + 1) % size, 0, MPI_ANY_SOURCE, 0,
                         MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    over = access(file, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &over, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
  }
}

static volatile sig_atomic_t warning;

static void note_warning(int number) { warning = number; }

static void save_when_warned(void) {
  signal(SIGTERM, note_warning);
  say("ready");
  while (warning == 0) usleep(10000);
  say("saved");
}

static void* idle(void* unused) {
  for (;;) pause();
  return unused;
}

static void contend(const char* file) {
  MPI_Win win = make_window();
  pthread_t second;
  pthread_create(&second, NULL, idle, NULL);
  if (rank == 1) {
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win));
    CHECK_MPI(write_to_rank_0(win));
  }
  CHECK_MPI(MPI_Barrier(MPI_COMM_WORLD));
  if (rank == 2) {
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win));
    say("waiting");
    write_to_rank_0(win);
    MPI_Win_unlock(0, win);
    say("served");
  }
  wait_for(file, win);
  if (rank == 1) {
    say(write_to_rank_0(win) == MPI_SUCCESS ? "kept" : "refused");
    MPI_Win_unlock(0, win);
  }
  MPI_Win_free(&win);
}

int main(int argc, char** argv) {
  int length = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Get_processor_name(host, &length);
  if (argc == 4) end_one_rank(argv[1], atoi(argv[2]), atoi(argv[3]));
  if (argc == 3) {
    MPI_Group failed;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    if (strcmp(argv[1], "wait") == 0) wait_for(argv[2], MPI_WIN_NULL);
    if (strcmp(argv[1], "contend") == 0) contend(argv[2]);
    if (strcmp(argv[1], "ask") == 0) ask(argv[2]);
    if (strcmp(argv[1], "stall") == 0) stall(argv[2]);
    if (strcmp(argv[1], "talk") == 0) talk(argv[2]);
    if (strcmp(argv[1], "cycle") == 0) cycle();
    if (strcmp(argv[1], "save") == 0) save(argv[2]);
    if (strcmp(argv[1], "warned") == 0) save_when_warned();
    MPIX_Comm_get_failed(MPI_COMM_WORLD, &failed);
  } else {
    // Every rank talks to every other, to show that they are one job.
    int *sent = calloc(size, sizeof(int)), *received = calloc(size, sizeof(int));
    for (int i = 0; i < size; ++i) sent[i] = rank;
    MPI_Alltoall(sent, 1, MPI_INT, received, 1, MPI_INT, MPI_COMM_WORLD);
    for (int i = 0; i < size; ++i) CHECK_EQ(received[i], i);
    free(sent);
    free(received);
  }
  say("done");
  MPI_Finalize();
  return 0;
}
