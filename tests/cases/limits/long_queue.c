/* Every team draws tasks of MS milliseconds from a queue of TASKS until it is stopped, and notes
   each call's time in the file "log". Team 0 is killed once in a task, 6 s after $START.   usage:
   long_queue TASKS MS kill|calm */
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int argc, char** argv) {
  const double start = atof(getenv("START")), ms = atof(argv[2]);
  int team, teams, attempt;
  MPI_Count task;
  MPI_Init(NULL, NULL), MPIX_Team_info(&team, &teams, &attempt), srand48(team);
  const int log = open("log", O_WRONLY | O_APPEND | O_CREAT, 0666);
  for (double began = now();
       MPIX_Queue_take(MPI_COMM_WORLD, "q", atol(argv[1]), 8, &task), task >= 0; began = now()) {
    dprintf(log, "take %.3f %.3f\n", began - start, now() - began);
    usleep(2000 * ms * drand48());
    if (*argv[3] == 'k' && team == 0 && attempt == 1 && now() > start + 6)
      dprintf(log, "kill %.3f 0\n", now() - start), raise(SIGKILL);
    began = now();
    MPIX_Queue_done(MPI_COMM_WORLD, "q", task, &task);
    dprintf(log, "done %.3f %.3f\n", began - start, now() - began);
  }
  return MPI_Finalize();
}
