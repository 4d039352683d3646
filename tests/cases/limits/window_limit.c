/* Makes 30,000 windows, which is under half of the stated limit.   usage: window_limit
 * dynamic|allocate */
#include <mpi.h>
#include <stdio.h>

enum { kWindows = 30000 };
static MPI_Win windows[kWindows];

int main(int argc, char** argv) {
  int made = 0, length;
  char message[MPI_MAX_ERROR_STRING] = "";
  void* base;
  MPI_Init(NULL, NULL), MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int error = 0; !error && made < kWindows; made += !error) {
    error = *argv[1] == 'd'
                ? MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &windows[made])
                : MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &windows[made]);
    if (error) MPI_Error_string(error, message, &length);
  }
  const double began = MPI_Wtime();
  for (int i = 0; i < made; i++) MPI_Win_free(&windows[i]);
  printf("RESULT name=window_limit ok=%d made=%d freed_in=%.1f %s\n", made == kWindows, made,
         MPI_Wtime() - began, message);
  MPI_Finalize();
  return made != kWindows;
}
