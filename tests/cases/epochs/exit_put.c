/* A put with a strided type, made while the process exits (from atexit, or a global object's
 * destructor, before MPI_Finalize), must land and must leave the program's heap alone. mpiexec -n
 * 2, with or without --machines 2. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { LEVELS = 12, NOTES = 16, NOTE_BYTES = 32 };
static int rank;
static float* grid;
static MPI_Win win;
static MPI_Datatype wall;

static int send_wall(float value) {
  float edge[LEVELS];
  int misplaced = 0;
  for (int k = 0; k < LEVELS; k++) edge[k] = value;
  MPI_Win_fence(0, win);
  MPI_Put(edge, LEVELS, MPI_FLOAT, 1 - rank, 0, 1, wall, win);
  MPI_Win_fence(0, win);
  for (int k = 0; k < LEVELS; k++) misplaced += grid[5 * k] != value;
  return misplaced;
}

static void shut_down(void) {
  char* notes[NOTES];
  int counts[2] = {0, 0};
  for (int i = 0; i < NOTES; i++) notes[i] = memset(malloc(NOTE_BYTES), '.', NOTE_BYTES);
  counts[0] = send_wall(2);
  for (int i = 0; i < NOTES; i++)
    for (int j = 0; j < NOTE_BYTES; j++) counts[1] += ((volatile char*)notes[i])[j] != '.';
  if (counts[0] || counts[1]) {
    printf("RESULT name=exit_put ok=0 misplaced=%d heap_bytes_overwritten=%d\n", counts[0],
           counts[1]);
    fflush(stdout);
    _exit(1);
  }
  MPI_Win_free(&win);
  MPI_Type_free(&wall);
  MPI_Finalize();
  if (!rank) puts("RESULT name=exit_put ok=1");
}

int main(int argc, char** argv) {
  alarm(30);
  MPI_Init(&argc, &argv);
  atexit(shut_down);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Type_vector(LEVELS, 1, 5, MPI_FLOAT, &wall);
  MPI_Type_commit(&wall);
  MPI_Win_allocate(5 * LEVELS * sizeof(float), sizeof(float), MPI_INFO_NULL, MPI_COMM_WORLD, &grid,
                   &win);
  return send_wall(1);
}
