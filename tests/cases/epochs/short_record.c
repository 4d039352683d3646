/* A read that meets the end of the file must deliver the values that are there and count them, in
 * external32 as in the native representation. The memory type here is the interior of a tile with
 * halos. "control" uses the native representation. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define EXPECT(good, ...)                                                         \
  do {                                                                            \
    if (!(good) && wrong++ < 5)                                                   \
      printf("rank %d line %d: ", rank, __LINE__), printf(__VA_ARGS__), puts(""); \
  } while (0)
static int rank, size, wrong;

static void test(const char* arg) {
  const char* rep = strcmp(arg, "control") ? "external32" : "native";
  int full[2] = {6, 6}, inner[2] = {4, 4}, corner[2] = {1, 1}, n;
  double values[12], tile[6][6];
  MPI_Datatype interior;
  MPI_File f;
  MPI_Status st;
  MPI_Type_create_subarray(2, full, inner, corner, MPI_ORDER_C, MPI_DOUBLE, &interior),
      MPI_Type_commit(&interior);
  for (int i = 0; i < 12; i++) values[i] = i + 1;
  MPI_File_open(WORLD, "short.dat", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &f);
  MPI_File_set_view(f, 0, MPI_DOUBLE, MPI_DOUBLE, rep, MPI_INFO_NULL);
  if (!rank) MPI_File_write_at(f, 0, values, 12, MPI_DOUBLE, &st); /* three rows of the four */
  MPI_File_sync(f), MPI_Barrier(WORLD), MPI_File_sync(f);
  for (int together = 0; together < 2; together++) {
    memset(tile, 0, sizeof tile);
    (together ? MPI_File_read_at_all : MPI_File_read_at)(f, 0, tile, 1, interior, &st);
    MPI_Get_elements(&st, interior, &n);
    int right = 0;
    for (int i = 0; i < 12; i++) right += tile[1 + i / 4][1 + i % 4] == values[i];
    EXPECT(n == 12 && right == 12, "the status counts %d values and %d arrived, of 12", n, right);
  }
  MPI_File_close(&f);
}

int main(int argc, char** argv) {
  alarm(55);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &size);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  test(argc > 1 ? argv[1] : "");
  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, WORLD);
  if (!rank) printf("RESULT name=short_record ok=%d wrong=%d\n", !wrong, wrong);
  MPI_Finalize();
  return wrong != 0;
}
