// Rank 0 trades short messages with ranks 1 and 2, so that they have early copies. Rank 2 writes a
// file before each of its own, and rank 0 must find that write. Then rank 2's machine stands still
// with its clock until it is expelled. The copies that it sends on waking must not be received.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kRounds = 1000, kLateTag = 1 };

static long copies;

// The library sends each early copy by this call.
long sendto(int fd, const void* data, size_t size, int flags, const void* to, unsigned to_size) {
  ++copies;
  return syscall(SYS_sendto, fd, data, size, flags, to, to_size);
}

static int send_copied(long value, int to, int tag) {
  const long before = copies;
  MPI_Send(&value, 1, MPI_LONG, to, tag, MPI_COMM_WORLD);
  return copies > before;
}
static long receive(int from) {
  long value = -1;
  while (MPI_Recv(&value, 1, MPI_LONG, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) ==
         MPIX_ERR_UNREACHABLE)
    usleep(1000);
  return value;
}

static void write_and_stand_still(MPI_File file) {
  long copied = 0;
  for (long round = 0, in_a_row = 0; round < kRounds || in_a_row < 8; ++round) {
    MPI_File_write_at(file, 0, &round, 1, MPI_LONG, MPI_STATUS_IGNORE);
    in_a_row = send_copied(round, 0, 0) ? in_a_row + 1 : 0;
    copied += in_a_row > 0;
    receive(0);
  }
  printf("ready %d\n", getpid());
  raise(SIGSTOP);
  const int late = send_copied(0, 0, kLateTag) + send_copied(0, 0, kLateTag);
  FILE* counts = fopen("counts", "w");
  fprintf(counts, "copies_after_writes=%ld late_copies=%d\n", copied, late);
  fclose(counts);
}

static void check(MPI_File file) {
  long stale = 0;
  int is_there = 0, late = 0, failed = 0;
  while (access("done", F_OK) != 0) {
    send_copied(0, 1, 0), receive(1);
    MPI_Status status;
    const int error = MPI_Iprobe(2, MPI_ANY_TAG, MPI_COMM_WORLD, &is_there, &status);
    if (error == MPIX_ERR_PROC_FAILED && !failed) failed = 1, fclose(fopen("expelled", "w"));
    if (error != MPI_SUCCESS || !is_there) continue;
    late |= status.MPI_TAG == kLateTag;
    if (late) continue;
    long round = receive(2), found = -1;
    MPI_File_read_at(file, 0, &found, 1, MPI_LONG, MPI_STATUS_IGNORE);
    stale += found != round;
    send_copied(0, 2, 0);
  }
  send_copied(1, 1, 0);
  printf("RESULT name=late_copy ok=%d failed=%d stale_reads=%ld late_received=%d\n",
         failed && !stale && !late, failed, stale, late);
}

int main(int argc, char** argv) {
  int rank;
  MPI_File file;
  MPI_Init(&argc, &argv);
  setlinebuf(stdout);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_File_open(MPI_COMM_WORLD, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, argc > 1);
  if (rank == 0) check(file);
  while (rank == 1 && receive(0) == 0) send_copied(0, 0, 0);
  if (rank == 2) write_and_stand_still(file);
  MPI_File_close(&file);
  return MPI_Finalize();
}
