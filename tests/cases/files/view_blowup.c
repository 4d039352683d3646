// mpiexec -n 1. A filetype of four nested vectors has 32,000,000 runs, and takes little memory.
// So must a view of it, and the view must put bytes where the type does.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

enum { kItems = 2000, kPlane = 1 << 25, kMoved = 3 * kItems * kItems / 2 };

// A row has items at 0, 2, 4..., and rows and planes are an odd way apart.
static MPI_Offset place_of(MPI_Offset item) {
  return item % kItems * 2 + item / kItems % kItems * 4001 + item / kItems / kItems * kPlane;
}

int main(int argc, char** argv) {
  MPI_Datatype row, plane, cube, field;
  MPI_File file;
  MPI_Offset offset;
  struct rusage usage;
  MPI_Init(&argc, &argv);
  MPI_Type_vector(kItems, 1, 2, MPI_BYTE, &row);
  MPI_Type_create_hvector(kItems, 1, 4001, row, &plane);
  MPI_Type_create_hvector(kItems, 1, kPlane, plane, &cube);
  MPI_Type_create_hvector(8, 1, (MPI_Aint)kItems * kPlane + 1, cube, &field);
  MPI_Type_commit(&field);
  MPI_File_open(MPI_COMM_SELF, "field", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  int ok = MPI_File_set_view(file, 0, MPI_BYTE, field, "native", MPI_INFO_NULL) == MPI_SUCCESS;
  getrusage(RUSAGE_SELF, &usage);
  ok = ok && usage.ru_maxrss < 100 << 10;
  ok = ok && MPI_File_get_byte_offset(file, 7L * kItems * kItems * kItems + kMoved, &offset) == 0 &&
       offset == 7 * ((MPI_Offset)kItems * kPlane + 1) + place_of(kMoved);
  if (ok) {
    char *items = malloc(kMoved), *bytes = calloc(2, kPlane);
    for (int i = 0; i < kMoved; ++i) items[i] = (char)(1 + i % 101);
    MPI_File_write_at(file, 5, items, kMoved, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_File_set_view(file, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL);
    MPI_File_read_at(file, 0, bytes, 2 * kPlane, MPI_BYTE, MPI_STATUS_IGNORE);
    for (int i = 0; i < kMoved; ++i) ok &= bytes[place_of(i + 5)] == items[i];
    free(items), free(bytes);
  }
  printf("RESULT name=view_blowup ok=%d kilobytes=%ld\n", ok, usage.ru_maxrss);
  MPI_File_close(&file);
  MPI_Finalize();
  return !ok;
}
