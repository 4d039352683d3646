// A model whose rank 0 appends a record to a netCDF history file at each step, and offers its state
// after that. usage: history 3|4 open|sync STEPS MICROSECONDS     `sync` calls nc_sync after each
// record, and so before each offer. With STEPS 0 it only restores, and checks the records up to the
// saved step.
#include <mpi-ext.h>
#include <mpi.h>
#include <netcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
enum { kCells = 500, kFields = 8 };
#define NC(call)                                          \
  do {                                                    \
    int e = call;                                         \
    if (e) {                                              \
      fprintf(stderr, "%s: %s\n", #call, nc_strerror(e)); \
      MPI_Abort(MPI_COMM_WORLD, 9);                       \
    }                                                     \
  } while (0)
int main(int argc, char** argv) {
  static double eta[kCells];
  MPI_Count step, last = atol(argv[3]);
  int rank, file, dims[2], id;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_State_protect("eta", eta, kCells, MPI_DOUBLE);
  MPIX_State_restore(MPI_COMM_WORLD, "tide", &step);
  if (last == 0) last = step;
  if (rank == 0 && step < 0) {
    NC(nc_create("history.nc", argv[1][0] == '4' ? NC_NETCDF4 : NC_64BIT_OFFSET, &file));
    NC(nc_def_dim(file, "time", NC_UNLIMITED, dims));
    NC(nc_def_dim(file, "x", kCells, dims + 1));
    for (int k = 0; k < kFields; ++k)
      NC(nc_def_var(file, (char[]){'a' + k, 0}, NC_DOUBLE, 2, dims, &id));
    NC(nc_close(file));
  }
  if (rank == 0) {
    printf("from %ld\n", (long)step), fflush(stdout);
    NC(nc_open("history.nc", NC_WRITE, &file));
  }
  for (step = step < 0 ? 0 : step; step < last;) {
    for (int i = 0; i < kCells; ++i) eta[i] += 1;
    usleep(atoi(argv[4]));
    MPI_Barrier(MPI_COMM_WORLD);
    for (int k = 0; k < kFields && rank == 0; ++k)
      NC(nc_put_vara_double(file, k, (size_t[]){step, 0}, (size_t[]){1, kCells}, eta));
    if (rank == 0 && argv[2][0] == 's') NC(nc_sync(file));
    MPIX_State_offer(MPI_COMM_WORLD, "tide", ++step);
  }
  if (rank == 0) {
    long bad = 0;
    NC(nc_close(file));
    NC(nc_open("history.nc", NC_NOWRITE, &file));
    for (long t = 0; t < last; ++t) {
      int is_bad = 0;
      for (int k = 0; k < kFields; ++k)
        is_bad |= nc_get_vara_double(file, k, (size_t[]){t, 0}, (size_t[]){1, kCells}, eta) ||
                  eta[0] != t + 1;
      bad += is_bad;
    }
    printf("bad=%ld of %ld\n", bad, (long)last);
  }
  MPI_Finalize();
}
