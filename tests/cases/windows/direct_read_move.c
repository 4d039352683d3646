// After a plain MPI_Init, a thread opens a file with O_DIRECT just as MPI_Win_free starts, and
// reads it into the window's array. Every read that succeeds must leave the file's bytes there.
// With "control" it opens the file once the window is freed.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
enum { BYTES = 64 << 20, TAIL = 24 << 20, PAGE = 4096 };
static char *array, name[64];
static volatile int go, freed;
static long lost;
static void* reader(void* unused) {
  while (!go) {
  }
  usleep(4000);
  int file = open(name, O_RDONLY | O_DIRECT);
  if (file < 0) perror("O_DIRECT"), exit(2);
  for (int i = 0; i < 2 || !freed; i++) {
    if (pread(file, array + BYTES - TAIL, TAIL, i % 2 * (long)BYTES) != TAIL)
      perror("pread"), exit(2);
    for (long at = BYTES - TAIL; at < BYTES; at += PAGE) lost += array[at] != 1 + i % 2;
  }
  close(file);
  return unused;
}
int main(int c, char** v) {
  int control = c > 1 && !strcmp(v[1], "control");
  MPI_Init(&c, &v);
  sprintf(name, "direct_read_move.%d", getpid());
  array = aligned_alloc(PAGE, BYTES);
  int file = open(name, O_WRONLY | O_CREAT, 0600);
  for (int i = 1; i <= 2; i++) memset(array, i, BYTES), write(file, array, BYTES);
  fsync(file), close(file), free(array);
  for (int round = 0; round < 6 && !lost; round++) {
    MPI_Win win;
    pthread_t thread;
    if (round > 0) sleep(control ? 0 : 6);  // pages move only now and then
    array = memset(aligned_alloc(PAGE, BYTES), 9, BYTES);
    MPI_Win_create(array, BYTES, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
    go = freed = 0;
    pthread_create(&thread, 0, reader, 0);
    go = !control;
    MPI_Win_free(&win);
    go = freed = 1;
    pthread_join(thread, 0);
    free(array);
  }
  unlink(name);
  printf("RESULT name=direct_read_move ok=%d pages_lost=%ld\n", !lost, lost);
  MPI_Finalize();
  return lost != 0;
}
