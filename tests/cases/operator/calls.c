// Follows its arguments, each CALL:NAME[:NUMBER], where CALL is save, restore, sync, drop, take,
// done, result, open or remove (a file).
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
int main(int argc, char** argv) {
  long field = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  MPIX_State_protect("field", &field, 1, MPI_LONG);
  for (int i = 1; i < argc; i++) {
    char call[20], name[70], text[MPI_MAX_ERROR_STRING] = "succeeded";
    long number = 0;
    int error = 0, flag;
    MPI_Count got;
    MPI_Win win;
    sscanf(argv[i], "%[a-z]:%[^:]:%ld", call, name, &number);
    if (!strcmp(call, "save")) error = MPIX_State_save(world, name, number);
    if (!strcmp(call, "restore")) error = MPIX_State_restore(world, name, &got);
    if (!strcmp(call, "sync")) error = MPIX_Checkpoint_sync(name);
    if (!strcmp(call, "drop")) error = MPIX_Checkpoint_drop(name);
    if (!strcmp(call, "take")) error = MPIX_Queue_take(world, name, number, 8, &got);
    if (!strcmp(call, "done")) error = MPIX_Queue_done(world, name, number, &number);
    if (!strcmp(call, "result")) error = MPIX_Queue_result(name, number, &field, &flag);
    if (!strcmp(call, "open") && !(error = MPIX_Win_open(name, 8, 8, MPI_INFO_NULL, &win)))
      MPI_Win_free(&win);
    if (!strcmp(call, "remove")) remove(name);
    if (error) MPI_Error_string(error, text, &flag);
    printf("%s %s\n", argv[i], text);
  }
  return MPI_Finalize();
}
