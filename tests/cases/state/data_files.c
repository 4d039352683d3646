// Writes to a netCDF or HDF5 file, saves, and is killed. A second run must find what was written.
// usage: data_files write|read classic|netcdf4|hdf5 VARIANT
#include <hdf5/serial/hdf5.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <netcdf.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define CHECK(claim) ((claim) ? (void)0 : (printf("failed: %s\n", #claim), exit(1)))
#define NC(call) CHECK((call) == NC_NOERR)
enum { kRecords = 20 };
static const char* variant;
static int file;
static atomic_int is_done;

static int is(const char* name) { return strcmp(variant, name) == 0; }

static void save(void) {
  static MPI_Count step;
  MPIX_State_save(MPI_COMM_WORLD, "tide", ++step);
}

static void append(size_t from, size_t to) {
  for (size_t record = from; record < to; ++record)
    NC(nc_put_var1_int(file, 0, &record, (int[]){record + 1}));
}

static void* append_more(void* unused) {
  size_t end = kRecords;
  for (; !is_done; ++end) append(end, end + 1);
  for (size_t record = 0; record < end; ++record) {
    int value;
    NC(nc_get_var1_int(file, 0, &record, &value));
    CHECK(value == (int)record + 1);
  }
  return unused;
}

static void* idle(void* unused) { return pause(), unused; }

// A file that is being read must not get the header of its next version.
static void save_beside_reader(void) {
  int reader, writer, attributes;
  NC(nc_create("input", 0, &writer));
  NC(nc_close(writer));
  NC(nc_open("input", NC_NOWRITE, &reader));
  CHECK(truncate("input", 0) == 0);
  NC(nc_create("input", 0, &writer));
  NC(nc_put_att_text(writer, NC_GLOBAL, "new", 1, "x"));
  NC(nc_close(writer));
  save(), save();
  NC(nc_inq_natts(reader, &attributes));
  CHECK(attributes == 0);
}

static void write_netcdf(int format) {
  int closed, time, variable;
  pthread_t thread;
  NC(nc_create("closed", format, &closed));  // which leaves a gap among the ids
  NC(nc_create("file", format, &file));
  NC(nc_close(closed));
  NC(nc_def_dim(file, "time", NC_UNLIMITED, &time));
  NC(nc_def_var(file, "eta", NC_INT, 1, &time, &variable));
  if (is("defining")) save();
  if (format == NC_NETCDF4) NC(nc_def_var_deflate(file, variable, 0, 1, 1));
  NC(nc_enddef(file));
  append(0, kRecords);
  if (is("openmp")) {
#pragma omp parallel num_threads(3)
    usleep(1);
  }
  if (is("reader")) save_beside_reader();
  if (is("redefining")) NC(nc_redef(file));
  if (is("idle_thread")) pthread_create(&thread, NULL, idle, NULL);
  if (is("busy_thread")) {
    pthread_create(&thread, NULL, append_more, NULL);
    for (int round = 0; round < 200; ++round) save();
    is_done = 1;
    pthread_join(thread, NULL);
    usleep(100000);  // it is listed for a moment longer
  }
}

static herr_t save_in_callback(hid_t group, const char* name, const H5L_info_t* link, void* data) {
  return save(), 0;
}

static herr_t on_error(hid_t stack, void* data) { return CHECK(!"an error was reported"), 0; }

static void write_hdf5(void) {
  int values[kRecords];
  for (int record = 0; record < kRecords; ++record) values[record] = record + 1;
  H5Eset_auto2(H5E_DEFAULT, on_error, NULL);
  const hid_t own = H5Fcreate("file", H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT);
  const hid_t space = H5Screate_simple(1, (hsize_t[]){kRecords}, NULL);
  const hid_t eta =
      H5Dcreate2(own, "eta", H5T_NATIVE_INT, space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
  if (is("callback")) H5Literate(own, H5_INDEX_NAME, H5_ITER_NATIVE, NULL, save_in_callback, NULL);
  H5Dwrite(eta, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, values);
  if (is("closed_id")) H5Fclose(own);
  save();
  H5E_auto2_t handler;
  H5Eget_auto2(H5E_DEFAULT, &handler, NULL);
  CHECK(handler == on_error);
}

int main(int argc, char** argv) {
  variant = argv[3];
  if (strcmp(argv[1], "read") == 0) {
    int last;
    NC(nc_open("file", NC_NOWRITE, &file));
    NC(nc_get_var1_int(file, 0, (size_t[]){kRecords - 1}, &last));
    printf("%d\n", last);
    return nc_close(file);
  }
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  MPIX_State_protect("level", &level, 1, MPI_INT);
  if (argv[2][0] == 'h') write_hdf5();
  if (argv[2][0] != 'h') write_netcdf(argv[2][0] == 'n' ? NC_NETCDF4 : 0);
  save();
  puts("saved");
  raise(SIGKILL);
}
