// mpiexec -n 3. Rank 0 unlocks before the end of a nonblocking collective write with rank 1, and
// waits for bytes that rank 2 is writing. Each step of that write may need rank 0, so it must look
// at its input often. This watches the naps that it asks for, and not the clock.
#include <mpi.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int rank;
static _Thread_local volatile long is_watched, longest, total;  // in nanoseconds

static void mark(const char* name) { fclose(fopen(name, "w")); }
static void await(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
int nanosleep(const struct timespec* length, struct timespec* left) {
  if (is_watched) {
    if (length->tv_nsec > longest) longest = length->tv_nsec;
    if ((total += length->tv_nsec) > 100000000) is_watched = 0, mark("napped");
  }
  return (int)syscall(SYS_nanosleep, length, left);
}

ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  if (rank == 2) mark("writing"), await("napped");
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

int main(int argc, char** argv) {
  int *base, error = 0;
  MPI_Comm pair;
  MPI_File file;
  MPI_Request request;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &pair);
  MPI_File_open(pair, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_lock(MPI_LOCK_SHARED, (rank + 1) % 3, 0, win);
  if (rank == 2) {
    error = MPI_File_write_at(file, 0, "2", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  } else {
    await(rank == 0 ? "writing" : "napped");
    error = MPI_File_iwrite_at_all(file, rank, "w", 1, MPI_CHAR, &request);
  }
  is_watched = rank == 0;
  MPI_Win_unlock((rank + 1) % 3, win);
  is_watched = 0;
  if (rank != 2) error |= MPI_Wait(&request, MPI_STATUS_IGNORE);
  printf("RESULT name=unlock_naps ok=%d longest=%ld\n", !error && longest <= 2000000, longest);
  MPI_File_close(&file);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
