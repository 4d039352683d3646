// A model with output servers (the first SERVERS ranks), which append one line for each step to
// series.RANK with stdio. usage: served STEPS SERVERS STEP_MS WRITE_MS BYTES MODE MODE: plain
// (MPI_Send), isend (a ring of 64 buffers), enlisted (the server also protects a value), and
// "+flush" to fflush each line.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  setlinebuf(stdout);
  int steps = atoi(argv[1]), servers = atoi(argv[2]), step_ms = atoi(argv[3]),
      write_ms = atoi(argv[4]), bytes = atoi(argv[5]), me;
  const char* mode = argv[6];
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm part;
  MPI_Comm_split(MPI_COMM_WORLD, me < servers, me, &part);
  enum { RING = 64 };
  char* ring = calloc(RING, bytes);
  long value = 1;
  if (me < servers) {
    if (strstr(mode, "enlisted")) MPIX_State_protect("value", &value, 1, MPI_LONG);
    char path[32];
    sprintf(path, "series.%d", me);
    FILE* f = fopen(path, "a");
    for (;;) {
      static MPI_Request posted[RING];
      static int n;
      if (strstr(mode, "poll"))
        for (int is = 0; MPI_Iprobe(servers, 0, MPI_COMM_WORLD, &is, MPI_STATUS_IGNORE), !is;)
          usleep(1000);
      if (strstr(mode, "posted")) {  // a ring of receives that are posted ahead
        static long in[RING];
        if (!n)
          for (int i = 0; i < RING; ++i)
            MPI_Irecv(in + i, 8, MPI_BYTE, servers, 0, MPI_COMM_WORLD, posted + i);
        int i = n++ % RING;
        MPI_Wait(posted + i, MPI_STATUS_IGNORE);
        *(long*)ring = in[i];
        if (in[i] >= 0)
          MPI_Irecv(in + i, 8, MPI_BYTE, servers, 0, MPI_COMM_WORLD, posted + i);
        else
          for (int j = 0; j < RING; ++j)
            if (j != i) MPI_Cancel(posted + j), MPI_Wait(posted + j, MPI_STATUS_IGNORE);
      } else
        MPI_Recv(ring, bytes, MPI_BYTE, servers, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      long step = *(long*)ring, most;
      if (step < 0) break;
      if (servers > 1) MPI_Allreduce(&step, &most, 1, MPI_LONG, MPI_MAX, part);
      usleep(write_ms * 1000);
      fprintf(f, "%ld\n", step);
      if (strstr(mode, "flush")) fflush(f);
    }
    fclose(f);
  } else {
    MPI_Request sent[RING][8];
    for (int i = 0; i < RING * 8; ++i) sent[i / 8][i % 8] = MPI_REQUEST_NULL;
    MPI_Count step;
    MPIX_State_protect("value", &value, 1, MPI_LONG);
    MPIX_State_restore(part, "tide", &step);
    if (step < 0) step = 0;
    if (me == servers) printf("from %lld\n", (long long)step);
    for (int n = 0; step <= steps; ++n) {
      ++step;
      usleep(step_ms * 1000);
      MPI_Barrier(part);
      if (me == servers) {
        char* slot = ring + (size_t)(n % RING) * bytes;
        MPI_Waitall(8, sent[n % RING], MPI_STATUSES_IGNORE);
        *(long*)slot = step > steps ? -1 : step;
        for (int s = 0; s < servers; ++s)
          strstr(mode, "isend")
              ? MPI_Isend(slot, bytes, MPI_BYTE, s, 0, MPI_COMM_WORLD, &sent[n % RING][s])
              : MPI_Send(slot, bytes, MPI_BYTE, s, 0, MPI_COMM_WORLD);
        if (n == 40) printf("running\n");
      }
      if (step <= steps) MPIX_State_offer(part, "tide", step);
    }
    MPI_Waitall(RING * 8, sent[0], MPI_STATUSES_IGNORE);
  }
  MPI_Finalize();
}
