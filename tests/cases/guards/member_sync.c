// A member puts its result into a mirrored window, and syncs that, so that the result is on disk
// before the member is done. usage: member_sync MODE
//   window   just that
//   queue    it also records a task, and syncs the queue
//   shadow   it has first saved a state of its own, which has the window's name
// The member "idle" waits while the file $HOLD is there. The member "reader" prints the window.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void sync_name(const char* name) {
  char text[MPI_MAX_ERROR_STRING] = "ok";
  int length, code = MPIX_Checkpoint_sync(name);
  if (code != MPI_SUCCESS) MPI_Error_string(code, text, &length);
  printf("sync of %s: %s\n", name, text);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  const char* member = getenv("TIDELOCK_MEMBER") ? getenv("TIDELOCK_MEMBER") : "";
  const int reads = !strcmp(member, "reader");
  if (!strcmp(member, "idle")) {
    while (access(getenv("HOLD"), F_OK) == 0) usleep(10000);
    return MPI_Finalize();
  }
  int64_t value = 42;
  if (!reads && !strcmp(argv[1], "shadow")) {
    MPIX_State_protect("value", &value, 1, MPI_INT64_T);
    MPIX_State_save(MPI_COMM_WORLD, "surge", 1);
  }
  MPI_Win win;
  MPIX_Win_open("surge", 8, 8, MPI_INFO_NULL, &win);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  if (reads)
    MPI_Get(&value, 1, MPI_INT64_T, 0, 0, 1, MPI_INT64_T, win);
  else
    MPI_Put(&value, 1, MPI_INT64_T, 0, 0, 1, MPI_INT64_T, win);
  MPI_Win_unlock(0, win);
  if (reads)
    printf("%d\n", (int)value);
  else if (strcmp(argv[1], "queue"))
    sync_name("surge");
  for (MPI_Count task = 0; !strcmp(argv[1], "queue") && task != MPIX_TASK_NONE;) {
    MPIX_Queue_take(MPI_COMM_WORLD, "storms", 1, 8, &task);
    if (task < 0) continue;
    MPIX_Queue_done(MPI_COMM_WORLD, "storms", task, &value);
    sync_name("storms");
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
