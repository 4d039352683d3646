// A program writes its last record and calls MPI_Finalize from an exit handler, as libraries and
// C++ destructors do. The file call uses working memory that the exit has already freed, so it
// damages the program's data or crashes.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kCount = 2000, kBlocks = 64 };
static MPI_File file;
static MPI_Datatype every_other;
static char name[64];
static int me;

static void write_record(int record, const int* values) {
  MPI_File_write_at(file, 4L * kCount * record, values, 1, every_other, MPI_STATUS_IGNORE);
}

static void finish(void) {
  int *blocks[kBlocks], back[kCount], damaged = 0, wrong = 0;
  for (int b = 0; b < kBlocks; ++b) {
    blocks[b] = malloc(4 * kCount);
    for (int i = 0; i < kCount; ++i) blocks[b][i] = b;
  }
  static int values[2 * kCount];
  for (int i = 0; i < 2 * kCount; ++i) values[i] = -i;
  write_record(1, values);
  for (int b = 0; b < kBlocks; ++b) {
    for (int i = 0; i < kCount; ++i) damaged += blocks[b][i] != b;
  }
  MPI_File_read_at(file, 4L * kCount, back, kCount, MPI_INT, MPI_STATUS_IGNORE);
  for (int i = 0; i < kCount; ++i) wrong += back[i] != -2 * i;
  MPI_File_close(&file);
  printf("RESULT name=exit_write ok=%d damaged=%d wrong=%d\n", !damaged && !wrong, damaged, wrong);
  fflush(stdout);
  MPI_Finalize();
  if (damaged || wrong) _exit(1);
}

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  MPI_Init(&argc, &argv);
  sprintf(name, "exit_write.%d", getpid());
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  MPI_Type_vector(kCount, 1, 2, MPI_INT, &every_other);
  MPI_Type_commit(&every_other);
  static int values[2 * kCount];
  write_record(0, values);
  control ? finish() : (void)atexit(finish);
  return 0;
}
