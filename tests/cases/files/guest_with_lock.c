// mpiexec -n 3. Rank 0 appends a record under a window's lock. Ranks 1 and 2 then read it together,
// and rank 1 holds that lock for both. Both also keep MPI_Win_lock_all on another window. Rank 2
// begins the read before the append, and must get its cell. With "blocking" the call is that kind.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static volatile int is_reading;

// The library's look at the file's size comes here.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int fstat(int file, struct stat* about) {
  const int result = fstatat(file, "", about, AT_EMPTY_PATH);
  if (is_reading) is_reading = 0, fclose(fopen("looked", "w"));
  return result;
}

static int read_cell(MPI_File file, int rank, int blocks) {
  int cell = -1;
  MPI_Request request = MPI_REQUEST_NULL;
  is_reading = rank == 2;
  blocks ? MPI_File_read_at_all(file, 4L * rank, &cell, 1, MPI_INT, MPI_STATUS_IGNORE)
         : MPI_File_iread_at_all(file, 4L * rank, &cell, 1, MPI_INT, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  return cell;
}

int main(int argc, char** argv) {
  int rank, *base;
  MPI_Win mutex, halo;
  MPI_Comm team;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank > 0, 0, &team);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &mutex);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, team, &base, &halo);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(team, "log", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_Win_lock_all(0, halo);
  if (rank == 0) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, mutex);
    MPI_File_write(file, &(int){100}, 1, MPI_INT, MPI_STATUS_IGNORE);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    while (access("looked", F_OK) != 0) usleep(1000);
    MPI_File_write(file, (int[]){101, 102}, 2, MPI_INT, MPI_STATUS_IGNORE);
  } else {
    if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, mutex);
    const int cell = read_cell(file, rank, argc > 1);
    printf("RESULT name=guest_with_lock ok=%d cell=%d\n", cell == 100 + rank, cell);
  }
  if (rank < 2) MPI_Win_unlock(0, mutex);
  MPI_Win_unlock_all(halo);
  MPI_File_close(&file);
  MPI_Win_free(&halo), MPI_Win_free(&mutex);
  return MPI_Finalize();
}
