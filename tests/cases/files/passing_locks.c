// mpiexec -n 4. Ranks 0 and 1 use a record in atomic mode, while ranks 2 and 3 lock it
// again and again. No call may fail, since no program keeps its lock.
//   brief  they let go at once. Rank 0 writes, rank 1 reads, and no read may see half a write
//   relay  each hands the lock straight to the other, for 4 s, while rank 0 waits to write
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kBytes = 4096 };

static int set_lock(int fd, int type) {
  return fcntl(fd, F_SETLKW, &(struct flock){.l_type = type, .l_len = kBytes});
}

int main(int argc, char** argv) {
  const int relay = strcmp(argv[argc - 1], "relay") == 0;
  char record[kBytes] = {0};
  int rank, failed = 0, torn = 0, calls = 0;
  MPI_File file;
  MPI_Datatype scattered;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_open(MPI_COMM_WORLD, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_size(file, kBytes);
  MPI_Type_vector(kBytes / 16, 8, 16, MPI_BYTE, &scattered), MPI_Type_commit(&scattered);
  MPI_File_set_view(file, 0, MPI_BYTE, scattered, "native", MPI_INFO_NULL);
  MPI_File_set_atomicity(file, 1);
  const int fd = open("record", O_RDWR);
  // Readers' locks overlap, so the record is never free.
  if (relay && rank == 2) failed = set_lock(fd, F_RDLCK);
  MPI_Barrier(MPI_COMM_WORLD);
  if (relay && rank >= 2) {
    for (int turn = 0; turn < 40; turn++) {
      const int takes = turn % 2 != rank % 2;
      if (takes) failed |= set_lock(fd, F_RDLCK), usleep(100000);
      MPI_Sendrecv(0, 0, MPI_BYTE, rank ^ 1, 0, 0, 0, MPI_BYTE, rank ^ 1, 0, MPI_COMM_WORLD,
                   MPI_STATUS_IGNORE);
      if (!takes) set_lock(fd, F_UNLCK);
    }
    set_lock(fd, F_UNLCK);
  } else {
    for (const double end = MPI_Wtime() + 2; MPI_Wtime() < end; calls++) {
      if (rank >= 2) {
        set_lock(fd, F_WRLCK), set_lock(fd, F_UNLCK);
      } else if (rank == 0) {
        memset(record, calls, kBytes / 2);
        failed |= MPI_File_write_at(file, 0, record, kBytes / 2, MPI_BYTE, MPI_STATUS_IGNORE);
      } else if (!relay) {
        failed |= MPI_File_read_at(file, 0, record, kBytes / 2, MPI_BYTE, MPI_STATUS_IGNORE);
        torn += memcmp(record, record + 1, kBytes / 2 - 1) != 0;
      }
    }
  }
  printf("RESULT name=passing_locks ok=%d failed=%d torn=%d calls=%d\n", !failed && !torn, failed,
         torn, calls);
  MPI_File_close(&file);
  MPI_Finalize();
  return failed || torn;
}
