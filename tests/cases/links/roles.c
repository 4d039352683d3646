// Each rank plays the role in its own argument, KIND:TARGET:BYTES[:LOCKED], from the file "go"
// until the file "stop". With LOCKED it first takes that rank's exclusive lock on a second window.
//   put,get shared epochs of BYTES at TARGET     send  a message of BYTES every 10 ms
//   stream  a put every 10 ms under LOCKED       recv  takes such messages
//   wait    asks for TARGET's exclusive lock on the second window
// A rank does not begin while there is a file "hold.RANK".
// Times are since the file "fault" was made.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include "../lib/noise.h"

enum { MOST = 4 << 20 };
static char data[MOST];

static double since_fault(void) {
  struct stat fault;
  struct timespec now;
  if (stat("fault", &fault)) return -1;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec - fault.st_mtim.tv_sec + (now.tv_nsec - fault.st_mtim.tv_nsec) / 1e9;
}

int main(int argc, char** argv) {
  int rank, target = 0, bytes = 0, locked = -1, error = 0, rounds = 0;
  char *base, kind[16], hold[16];
  MPI_Win bulk, guarded;
  fill_with_noise(data, MOST);
  MPI_Init(&argc, &argv);
  setvbuf(stdout, 0, _IOLBF, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sscanf(argv[1 + rank], "%15[a-z]:%d:%d:%d", kind, &target, &bytes, &locked);
  MPI_Win_allocate(MOST, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &bulk);
  MPI_Win_allocate(MOST, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &guarded);
  MPI_Win_set_errhandler(bulk, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(guarded, MPI_ERRORS_RETURN);
  MPI_Win_lock(MPI_LOCK_SHARED, target, 0, bulk), MPI_Win_flush(target, bulk);
  MPI_Win_unlock(target, bulk);
  if (locked >= 0)
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, locked, 0, guarded), MPI_Win_flush(locked, guarded);
  MPI_Barrier(MPI_COMM_WORLD);
  sleep(1), puts("ready");
  sprintf(hold, "hold.%d", rank);
  while (access("go", F_OK) || !access(hold, F_OK)) usleep(10000);

  double longest = 0;
  while (!error && access("stop", F_OK)) {
    const double began = MPI_Wtime();
    if (!strcmp(kind, "put") && !(error = MPI_Win_lock(MPI_LOCK_SHARED, target, 0, bulk))) {
      MPI_Put(data, bytes, MPI_BYTE, target, 0, bytes, MPI_BYTE, bulk);
      error = MPI_Win_unlock(target, bulk);
    } else if (!strcmp(kind, "get") && !(error = MPI_Win_lock(MPI_LOCK_SHARED, target, 0, bulk))) {
      MPI_Get(data, bytes, MPI_BYTE, target, 0, bytes, MPI_BYTE, bulk);
      error = MPI_Win_unlock(target, bulk);
    } else if (!strcmp(kind, "stream")) {
      error = MPI_Put(data, bytes, MPI_BYTE, target, rounds * bytes % (MOST - bytes), bytes,
                      MPI_BYTE, guarded);
    } else if (!strcmp(kind, "send")) {
      error = MPI_Send(data, bytes, MPI_BYTE, target, 0, MPI_COMM_WORLD);
    } else if (!strcmp(kind, "recv")) {
      for (int there = 1;
           there && !(error = MPI_Iprobe(target, 0, MPI_COMM_WORLD, &there, MPI_STATUS_IGNORE));)
        if (there) MPI_Recv(data, MOST, MPI_BYTE, target, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    } else if (!strcmp(kind, "wait")) {
      if (!(error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, guarded)))
        MPI_Win_flush(target, guarded), error = MPI_Win_unlock(target, guarded);
    }
    if (MPI_Wtime() - began > longest) longest = MPI_Wtime() - began;
    if (!error) rounds++, usleep(10000);
  }
  printf("rank%d %s error=%d at=%.2f rounds=%d longest=%.1f\n", rank, kind, error, since_fault(),
         rounds, longest);
  pause();  // the script ends the job
}
