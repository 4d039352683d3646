// A write that fails and changes no byte is repeated, and succeeds. Its record must lie where the
// first try would have put it. `all`, `ordered`: one rank gave a bad count, so every rank was
// refused. `limit`, `shared`: the file could not grow (a size limit stands in for a full disk), and
// then could. The control leaves out the failed try.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>

static MPI_File file;

static int put(char form, int value, int count) {
  if (form == 'a') return MPI_File_write_all(file, &value, count, MPI_INT, MPI_STATUS_IGNORE);
  if (form == 'o') return MPI_File_write_ordered(file, &value, count, MPI_INT, MPI_STATUS_IGNORE);
  if (form == 's') return MPI_File_write_shared(file, &value, count, MPI_INT, MPI_STATUS_IGNORE);
  return MPI_File_write(file, &value, count, MPI_INT, MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  const char form = argv[1][0];
  int rank, size, refused = 0, errors = 0, seen[64] = {0}, items, wrong = 0;
  MPI_Datatype mine;
  MPI_Status status;
  struct rlimit limit;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  signal(SIGXFSZ, SIG_IGN);
  getrlimit(RLIMIT_FSIZE, &limit);
  MPI_File_open(MPI_COMM_WORLD, "records",
                MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
  MPI_File_set_size(file, 0);
  MPI_Type_create_resized(MPI_INT, 0, 4 * size, &mine);
  MPI_Type_commit(&mine);
  if (form == 'a' || form == 'l')
    MPI_File_set_view(file, 4 * rank, MPI_INT, mine, "native", MPI_INFO_NULL);
  for (int step = 0; step < 4; ++step) {
    const int value = 1 + step * size + rank;
    if (step == 2 && !control) {
      const int full = form == 'l' || form == 's';
      if (full) setrlimit(RLIMIT_FSIZE, &(struct rlimit){4 * step * size, limit.rlim_max});
      refused = put(form, value, !full && rank == 1 ? -1 : 1) != MPI_SUCCESS;
      setrlimit(RLIMIT_FSIZE, &limit);
    }
    errors += put(form, value, 1) != MPI_SUCCESS;
  }
  MPI_File_sync(file), MPI_Barrier(MPI_COMM_WORLD), MPI_File_sync(file);
  MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
  MPI_File_read_at(file, 0, seen, 64, MPI_INT, &status);
  MPI_Get_count(&status, MPI_INT, &items);
  for (int i = 0; i < items; ++i) wrong += seen[i] != i + 1;
  if (rank == 0) {
    printf("RESULT name=refused_moves_pointer ok=%d refused=%d later_errors=%d file=",
           !wrong && !errors, refused, errors);
    for (int i = 0; i < items; ++i) printf("%d%c", seen[i], i + 1 < items ? ',' : '\n');
  }
  MPI_File_close(&file);
  MPI_Finalize();
  return wrong || errors;
}
