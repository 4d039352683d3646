// mpiexec -n 3 --machines 3. Rank 0 holds a window's lock and is in an unmerged collective write
// with rank 1 when its machine is silent for 6 s. It is never paused. Rank 2 gets the lock, and
// writes and syncs the record. After the cut, rank 0's write succeeds on top of it.
// With `control` rank 0 starts the call after the cut, and is refused. Needs `tidelock` in PATH.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  int me, id = getpid(), ok = 1, *base, word, codes[2] = {0, 0}, count = 0;
  char name[64], record = '?';
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Bcast(&id, 1, MPI_INT, 0, MPI_COMM_WORLD);
  sprintf(name, "joint_after_cut.%d", id);
  MPI_Win win;
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Comm group;
  MPI_Comm_split(MPI_COMM_WORLD, me / 2, me, &group);
  MPI_File file;
  MPI_File_open(group, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (me == 0) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win);
    MPI_Get(&word, 1, MPI_INT, 2, 0, 1, MPI_INT, win);
    MPI_Win_flush(2, win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (me < 2) {
    sleep(control ? 9 : 2 * me);  // rank 1 comes a little later
    codes[0] = MPI_File_write_at_all(file, 0, "A", me == 0, MPI_BYTE, MPI_STATUS_IGNORE);
  }
  if (me == 0) {
    codes[1] = MPI_Win_unlock(2, win);
    for (int i = 0; i < 2; ++i) MPI_Error_class(codes[i], &codes[i]);
    MPI_Send(codes, 2, MPI_INT, 2, 0, MPI_COMM_WORLD);
  }
  if (me == 2) {
    usleep(300000);
    if (system("tidelock fault silence --machine 0 --for 6") != 0) MPI_Abort(MPI_COMM_WORLD, 2);
    int bad = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win);
    if (bad) bad = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win);  // the first tells of the report
    bad |= MPIX_Win_reclaim_count(win, 2, &count);
    bad |= MPI_File_write_at(file, 0, "B", 1, MPI_BYTE, MPI_STATUS_IGNORE);
    bad |= MPI_File_sync(file);
    bad |= MPI_Win_unlock(2, win);
    MPI_Recv(codes, 2, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_File_read_at(file, 0, &record, 1, MPI_BYTE, MPI_STATUS_IGNORE);
    printf(
        "RESULT name=joint_after_cut ok=%d record=%c reports=%d next_holder=%d old_write=%d "
        "old_unlock=%d\n",
        ok = !bad && record == 'B', record, count, bad, codes[0], codes[1]);
    unlink(name);
  }
  MPI_File_close(&file);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
