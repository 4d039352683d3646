// The name of a new file leads to a folder of each machine's own, as /tmp or local scratch does.
// The open must fail, or each rank must read back what it wrote. In the control the folder is
// shared.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { kCount = 1 << 19 };
static int written[kCount], seen[kCount];

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, size, wrong = 0, errors = 0;
  char folder[32];
  MPI_File file;
  MPI_Datatype mine;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  snprintf(folder, sizeof folder, "scratch-%d", control ? 0 : rank);
  mkdir(folder, 0700);
  if (chdir(folder) != 0) MPI_Abort(MPI_COMM_WORLD, 2);
  const int refused = MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR,
                                    MPI_INFO_NULL, &file) != MPI_SUCCESS;
  if (!refused) {
    for (int i = 0; i < kCount; ++i) written[i] = i + 1;
    MPI_Type_create_resized(MPI_INT, 0, 4 * size, &mine);
    MPI_Type_commit(&mine);
    errors +=
        MPI_File_set_view(file, 4 * rank, MPI_INT, mine, "native", MPI_INFO_NULL) != MPI_SUCCESS;
    errors +=
        MPI_File_write_at_all(file, 0, written, kCount, MPI_INT, MPI_STATUS_IGNORE) != MPI_SUCCESS;
    errors += MPI_File_sync(file) != MPI_SUCCESS;
    errors += MPI_File_read_at(file, 0, seen, kCount, MPI_INT, MPI_STATUS_IGNORE) != MPI_SUCCESS;
    errors += MPI_File_close(&file) != MPI_SUCCESS;
    for (int i = 0; i < kCount; ++i) wrong += seen[i] != written[i];
  }
  unlink("field");
  printf("RESULT name=private_files ok=%d refused=%d errors=%d wrong=%d\n", errors || !wrong,
         refused, errors, wrong);
  MPI_Finalize();
  return !errors && wrong;
}
