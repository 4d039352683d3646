// Nanoseconds per call of State, mirrored windows and queues from C, on two ranks.
// resilience.F90 and resilience.py time the same calls. A wrong answer aborts the job.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

// The sizes are in cells of 8 bytes.
enum { kSmall = 3, kResult = 1001, kMirror = 100003, kState = 1500007, kRounds = 7 };
static double source[kState], result[kState];
static MPI_Datatype alternate;
static MPI_Win win;
static MPI_Count turn, tasks;
static int rank, cells;
static char name[32];

static void check(int right, const char* what) {
  if (right) return;
  fprintf(stderr, "wrong: %s of %s\n", what, name);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

// The first cell says which turn wrote the rest.
static void check_result(MPI_Count written, const char* what) {
  check(result[0] == (double)written, what);
  for (int i = 1; i < cells; ++i) check(result[i] == i + rank, what);
  memset(result, 0, cells * sizeof *result);
}

static void protect_strided(void) { MPIX_State_protect("field", source, 1, alternate); }

static void protect(void) { MPIX_State_protect("field", source, cells, MPI_DOUBLE); }

static void offer(void) { MPIX_State_offer(MPI_COMM_WORLD, name, ++turn); }

static void save(void) {
  source[0] = (double)++turn;
  MPIX_State_save(MPI_COMM_WORLD, name, turn);
}

static void restore(void) {
  MPI_Count step;
  MPIX_State_restore(MPI_COMM_WORLD, name, &step);
  check(step == turn, "step");
}

static void open_window(void) { MPIX_Win_open(name, 8L * cells, 8, MPI_INFO_NULL, &win); }

static void mirror_open(void) {
  open_window();
  MPI_Win_free(&win);
}

static void mirror_put(void) {
  source[0] = (double)++turn;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_Put(source, cells, MPI_DOUBLE, 0, 0, cells, MPI_DOUBLE, win);
  MPI_Win_unlock(0, win);
}

static void mirror_get(void) {
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
  MPI_Get(result, cells, MPI_DOUBLE, 0, 0, cells, MPI_DOUBLE, win);
  MPI_Win_unlock(0, win);
}

static MPI_Count take(void) {
  MPI_Count task;
  MPIX_Queue_take(MPI_COMM_WORLD, name, tasks, 8 * cells, &task);
  return task;
}

static void task(void) {
  check(take() == turn, "task");
  source[0] = (double)turn;
  MPIX_Queue_done(MPI_COMM_WORLD, name, turn++, source);
}

static void task_result(void) {
  int is_done;
  MPIX_Queue_result(name, --turn, result, &is_done);
  check(is_done && result[0] == (double)turn, "result");
}

// Prints the best round. Rank 1 waits in a barrier unless it takes part.
static void measure(const char* row, void (*call)(void), int repeats, int both) {
  double best = 1e9;
  for (int round = 0; round < kRounds && (rank == 0 || both); ++round) {
    const double start = MPI_Wtime();
    for (int i = 0; i < repeats; ++i) call();
    const double seconds = MPI_Wtime() - start;
    if (seconds < best) best = seconds;
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("%s_%dB %.1f\n", row, 8 * cells, best / repeats * 1e9);
}

static void begin(const char* family, int size) {
  cells = size;
  turn = 0;
  snprintf(name, sizeof name, "%s%d", family, cells);
}

static void time_state(int size, int repeats) {
  begin("state", size);
  MPI_Type_vector((cells + 1) / 2, 1, 2, MPI_DOUBLE, &alternate);
  MPI_Type_commit(&alternate);
  measure("protect_strided", protect_strided, 2000, 1);
  measure("protect", protect, 20000, 1);
  MPI_Type_free(&alternate);
  measure("offer", offer, 20000, 1);
  measure("save", save, repeats, 1);
  MPIX_State_protect("field", result, cells, MPI_DOUBLE);
  measure("restore", restore, repeats, 1);
  check_result(turn, "restore");
}

static void time_mirror(int size, int repeats) {
  begin("mirror", size);
  measure("mirror_open", mirror_open, repeats, 0);
  open_window();
  measure("mirror_put", mirror_put, repeats, 0);
  measure("mirror_get", mirror_get, repeats, 0);
  if (rank == 0) check_result(turn, "get");
  MPI_Win_free(&win);
}

static void time_queue(int size, int repeats) {
  begin("queue", size);
  tasks = (MPI_Count)kRounds * repeats;
  measure("task", task, repeats, 1);
  check(take() == MPIX_TASK_LAST, "last task");
  measure("task_result", task_result, repeats, 0);
  if (rank == 0) check_result(0, "result");
  check(take() == MPIX_TASK_NONE, "end");
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < kState; ++i) source[i] = i + rank;
  time_state(kSmall, 100);
  time_state(kState, 5);
  time_mirror(kSmall, 200);
  time_mirror(kMirror, 30);
  time_queue(kSmall, 100);
  time_queue(kResult, 100);
  MPI_Finalize();
  return 0;
}
