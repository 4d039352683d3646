// A window lies on a sparse mapped file whose disk is full, so a put fails part of the way, and its
// origin then dies. No call may acknowledge that put, and the report must name just the bytes that
// it wrote, with true flags.
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kPage = 4096, kBytes = 4 * kPage };
static char data[kBytes], seen[kBytes];

// Rank 0 is the target, and page 1 of its file is a hole. Rank 1 writes page 2 and dies. Rank 2
// writes pages 0 to 2 and dies. With `truncated` the file ends after page 0 during rank 2's put,
// and rank 1 writes page 0. With `control` there is room.
int main(int argc, char** argv) {
  const int control = !strcmp(argv[argc - 1], "control"),
            truncated = argc > 1 && !strcmp(argv[1], "truncated");
  int rank, file = -1, reports = 0, flushed = MPI_SUCCESS, wrong = 0;
  char* base = NULL;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (rank == 0) {
    file = open("disk/window", O_RDWR | O_CREAT, 0600);
    for (int page = 0; page < 4; page++)
      if (page != 1) pwrite(file, data, kPage, page * kPage);
    base = mmap(NULL, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  }
  MPI_Win_create(base, rank == 0 ? kBytes : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 0 && !control && truncated) ftruncate(file, kPage);
  if (rank == 0 && !control && !truncated)
    for (int other = creat("disk/other", 0600); write(other, data, kPage) > 0;) {
    }
  MPI_Barrier(MPI_COMM_WORLD);
  memset(data, rank, kBytes);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(data, kPage, MPI_BYTE, 0, truncated ? 0 : 2 * kPage, kPage, MPI_BYTE, win);
    MPI_Win_flush_local(0, win);
    raise(SIGKILL);
  }
  MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &reports);
    MPI_Put(data, 3 * kPage, MPI_BYTE, 0, 0, 3 * kPage, MPI_BYTE, win);
    flushed = control ? MPI_Win_flush_local(0, win) : MPI_Win_flush(0, win);
    MPI_Send(&flushed, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    raise(SIGKILL);
  }
  MPI_Recv(&flushed, 1, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Recv(NULL, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPIX_Win_reclaim_count(win, 0, &reports);
  pread(file, seen, kBytes, 0);
  char text[256] = "";
  for (int report = 0; report < reports; report++) {
    int origin, cause, flags[4];
    MPI_Count ranges;
    MPI_Aint offsets[4], lengths[4];
    MPIX_Win_reclaim_info(win, 0, report, &origin, &cause, &ranges);
    MPIX_Win_reclaim_ranges(win, 0, report, 4, offsets, lengths, flags);
    for (int i = 0; i < ranges && i < 4; i++) {
      const int rewritten = (flags[i] & MPIX_RANGE_REWRITTEN) != 0;
      sprintf(text + strlen(text), " rank%d:%ld+%ld%s", origin, (long)offsets[i], (long)lengths[i],
              rewritten ? ":rewritten" : "");
      for (long at = offsets[i]; at < offsets[i] + lengths[i]; at++)
        wrong += (seen[at] == origin) == rewritten;
    }
  }
  const int acknowledged = flushed == MPI_SUCCESS && seen[2 * kPage] != 2;
  printf(
      "RESULT name=failed_write_report ok=%d acknowledged_unwritten=%d last_writers=%d,%d,%d "
      "bytes_misreported=%d%s\n",
      !wrong && !acknowledged, acknowledged, seen[0], seen[kPage], seen[2 * kPage], wrong, text);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
