// Teams take tasks from a queue, and offer their state after each step. Every step and result is
// checked. usage: tasks TASKS STEPS STEP_MS KIB_A_RANK [BUSY]      With the file "go", steps take
// no time. Each team logs to log.TEAM.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static int team, teams, attempt, rank, size;
static double clock_of(int which) {
  struct timespec t;
  clock_gettime(which, &t);
  return t.tv_sec + t.tv_nsec * 1e-9;
}
static double now(void) { return clock_of(CLOCK_REALTIME); }
static void say(const char* format, ...) {
  char name[32];
  sprintf(name, "log.%d", team);
  FILE* f = fopen(name, "a");
  va_list rest;
  va_start(rest, format);
  fprintf(f, "%.3f team=%d attempt=%d host=%s ", now(), team, attempt, getenv("LAB_HOST")),
      vfprintf(f, format, rest), fputc('\n', f), fclose(f);
}
static uint64_t mix(uint64_t x) {
  x = (x ^ x >> 31) * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9;
  return x ^ x >> 32;
}
static uint64_t cell(long task, long step, long i) {
  return mix(mix(task * 1000003 + step) + i * 4099 + rank);
}
static uint64_t next(uint64_t sum, long task, long step, int r) {
  return mix(sum + task + step * 31 + r);
}
int main(int argc, char** argv) {
  long tasks = atol(argv[1]), steps = atol(argv[2]), cells = atol(argv[4]) * 128;
  double pause = atof(argv[3]) / 1000;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size),
      MPIX_Team_info(&team, &teams, &attempt);
  say("start rank=%d", rank);
  uint64_t *field = malloc(8 * cells + 8), sum;
  MPIX_State_protect("field", field, cells, MPI_UINT64_T),
      MPIX_State_protect("sum", &sum, 1, MPI_UINT64_T);
  int halo = atoi(getenv("HALO_KIB") ?: "0") * 128, quiet_team = atoi(getenv("QUIET_TEAM") ?: "-1");
  long every = cells / 65536 + 1;  // a large field is written anew only now and then
  for (MPI_Count task, step;;) {
    double t = now();
    MPIX_Queue_take(MPI_COMM_WORLD, "q", tasks, 8, &task);
    if (!rank) say("take task=%ld took=%.2f", (long)task, now() - t);
    if (task == MPIX_TASK_NONE) break;
    if (task == MPIX_TASK_LAST) {
      int wrong = 0;
      for (long each = 0; each < tasks && !rank; each++) {
        uint64_t wanted = 0, got, all;
        int is_done;
        for (long s = 0; s < steps; s++, wanted = all) {
          all = 0;
          for (int r = 0; r < size; r++) all += next(wanted, each, s, r);
        }
        MPIX_Queue_result("q", each, &got, &is_done);
        wrong += !is_done || got != wanted;
      }
      if (!rank) say("last wrong=%d", wrong);
      break;
    }
    char name[32];
    sprintf(name, "q/%ld", (long)task);
    t = now();
    MPIX_State_restore(MPI_COMM_WORLD, name, &step);
    if (!rank) say("restore task=%ld step=%ld took=%.2f", (long)task, (long)step, now() - t);
    for (long i = 0; step >= 0 && i < cells; i++)
      if (field[i] != cell(task, step / every, i)) {
        say("WRONG cell %ld", i);
        break;
      }
    if (step < 0) {
      step = sum = 0;
      for (long i = 0; i < cells; i++) field[i] = cell(task, 0, i);
    }
    for (double said = now(); step < steps;) {
      if (access("go", F_OK)) {
        if (argc > 5)
          for (double end = clock_of(CLOCK_THREAD_CPUTIME_ID) + pause;
               clock_of(CLOCK_THREAD_CPUTIME_ID) < end;) {
          }
        else
          usleep(pause * 1e6);
      }
      uint64_t own = next(sum, task, step++, rank);
      MPI_Allreduce(&own, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
      if (step % every == 0)
        for (long i = 0; i < cells; i++) field[i] = cell(task, step / every, i);
      if (halo) {
        static uint64_t out[1 << 17], in[1 << 17];
        for (int i = 0; i < halo; i++) out[i] = cell(task, step, i);
        MPI_Sendrecv(out, halo, MPI_UINT64_T, (rank + 1) % size, 0, in, halo, MPI_UINT64_T,
                     (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      }
      t = now();
      if (team != quiet_team) MPIX_State_offer(MPI_COMM_WORLD, name, step);
      if (!rank && now() - t > 1)
        say("offer task=%ld step=%ld took=%.2f", (long)task, (long)step, now() - t);
      if (!rank && now() - said > 2)
        said = now(), say("at task=%ld step=%ld", (long)task, (long)step);
    }
    if (getenv("WRITER")) {  // that rank writes the task's output, for 6 s
      if (!rank) say("computed task=%ld", (long)task);
      if (rank == 0) usleep(atof(getenv("FIRST_WRITES") ?: "0") * 1e6);
      if (rank == atoi(getenv("WRITER"))) usleep(6000000);
    }
    t = now();
    MPIX_Queue_done(MPI_COMM_WORLD, "q", task, &sum);
    if (!rank) say("done task=%ld took=%.2f", (long)task, now() - t);
  }
  MPI_Finalize();
}
