// A rank dies during MPI_File_write_all. A survivor that got the error writes its own last block
// with MPI_File_write_at, which succeeds. The rank that merges is still writing the failed call's
// bytes, and puts the old value over the new one.
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

static char name[64];
static int fd;
static void die_once_writing_has_begun(int number) {
  long first = 0;
  if (pread(fd, &first, 8, 0) == 8 && first != 0) raise(SIGKILL);
}

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  const char* chunk = getenv("CHUNK") ? getenv("CHUNK") : "33554432";
  int me, n, id = getpid();
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Bcast(&id, 1, MPI_INT, 0, MPI_COMM_WORLD);
  sprintf(name, "late_merge.%d", id);

  // Records of n + 1 longs: one for each rank, and one that nobody writes.
  // They fill two chunks, which ranks 0 and 1 merge.
  const int records = 2 * (atoi(chunk) / (8 * (n + 1))), last = records / 2 - 2;
  MPI_Datatype column;
  MPI_Type_create_resized(MPI_LONG, 0, 8 * (n + 1), &column);
  MPI_Type_commit(&column);
  MPI_Info info;
  MPI_Info_create(&info);
  MPI_Info_set(info, "cb_buffer_size", chunk);
  MPI_File file;
  if (MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR, info, &file)) return 2;
  MPI_File_set_view(file, 8 * me, MPI_LONG, column, "native", MPI_INFO_NULL);
  fd = open(name, O_RDONLY);
  long* old = malloc(8L * records);
  for (int i = 0; i < records; ++i) old[i] = 1;
  if (me == 1 && !control) {
    struct sigaction action = {.sa_handler = die_once_writing_has_begun, .sa_flags = SA_RESTART};
    sigaction(SIGALRM, &action, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, NULL);
  }
  int first = MPI_File_write_all(file, old, records, MPI_LONG, MPI_STATUS_IGNORE);
  long fresh = 2, at_once = 0, at_the_end = 0;
  int second = MPI_File_write_at(file, last, &fresh, 1, MPI_LONG, MPI_STATUS_IGNORE);
  MPI_File_read_at(file, last, &at_once, 1, MPI_LONG, MPI_STATUS_IGNORE);
  MPI_File_close(&file);

  pread(fd, &at_the_end, 8, 8 * ((n + 1L) * last + me));
  int good = second != MPI_SUCCESS || at_the_end == fresh;
  MPI_Error_class(first, &first);
  if (!good) {
    printf(
        "rank %d: write_all gave class %d; write_at of 2 succeeded and read back as %ld; the "
        "closed file holds %ld\n",
        me, first, at_once, at_the_end);
  }
  MPIX_Comm_agree(MPI_COMM_WORLD, &good);
  if (me == 0) unlink(name), printf("RESULT name=late_merge ok=%d\n", good);
  MPI_Finalize();
  return !good;
}
