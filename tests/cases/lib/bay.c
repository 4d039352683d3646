/* A ring of tiles that diffuses a hump. usage: bay files|saves STEPS MICROSECONDS
   files: an ordinary model with restart files. saves: checkpoints and respawns, as in the guide. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
enum { N = 2000, EVERY = 20 };
static double h[N + 2];
static int tile, tiles, steps, nap;
static volatile sig_atomic_t asked;
static void note(int s) { asked = s; }
static void initialize(void) {
  for (int i = 0; i < N + 2; i++) h[i] = 1 + (tile * N + i) % 997 / 997.;
}
static int advance(MPI_Comm c, int step) {
  static double next[N + 2];
  int west = (tile + tiles - 1) % tiles, east = (tile + 1) % tiles, e;
  double mine = 0, top;
  for (int i = 1; i <= N; i++) mine += h[i] * h[i] / N;
  if ((e = MPI_Sendrecv(h + N, 1, MPI_DOUBLE, east, 0, h, 1, MPI_DOUBLE, west, 0, c,
                        MPI_STATUS_IGNORE)) ||
      (e = MPI_Sendrecv(h + 1, 1, MPI_DOUBLE, west, 0, h + N + 1, 1, MPI_DOUBLE, east, 0, c,
                        MPI_STATUS_IGNORE)) ||
      (e = MPI_Allreduce(&mine, &top, 1, MPI_DOUBLE, MPI_MAX, c)))
    return e;
  for (int i = 1; i <= N; i++) next[i] = h[i] + .4 / top * (h[i - 1] - 2 * h[i] + h[i + 1]);
  memcpy(h, next, sizeof h);
  if (nap) usleep(nap);
  if (!tile && step == EVERY + 1) puts("ready");
  if (!tile && step == steps) printf("answer %.17g\n", top);
  fflush(stdout);
  return 0;
}
static int restart_file(int step, const char* mode) {
  char name[64];
  sprintf(name, "restart.%d.%d", step, tile);
  FILE* f = fopen(name, mode);
  int whole = f && (*mode == 'w' ? fwrite(h, sizeof h, 1, f) : fread(h, sizeof h, 1, f));
  if (f) fclose(f);
  return whole;
}
static void with_files(void) {
  MPI_Comm c = MPI_COMM_WORLD;
  MPI_Comm_rank(c, &tile), MPI_Comm_size(c, &tiles);
  int *whole = calloc(steps, sizeof(int)), step = steps - 1;
  for (int s = 1; s < steps; s++) whole[s] = restart_file(s, "r");
  MPI_Allreduce(MPI_IN_PLACE, whole, steps, MPI_INT, MPI_MIN, c);
  while (step && !whole[step]) step--;
  if (step)
    restart_file(step, "r");
  else
    initialize();
  if (!tile) printf("from %d\n", step);
  while (step < steps) {
    advance(c, ++step);
    int mine = asked, any;
    if (mine) asked = 0;
    MPI_Allreduce(&mine, &any, 1, MPI_INT, MPI_MAX, c);
    if (any || step % EVERY == 0) restart_file(step, "w");
    if (any && !tile) printf("signal %d at %d\n", any, step);
    if (any == SIGTERM) return;
  }
}
static void with_saves(void) {
  MPI_Comm c;
  MPIX_Comm_get_respawned(&c);
  if (c == MPI_COMM_NULL) MPI_Comm_set_errhandler(c = MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(c, &tile), MPI_Comm_size(c, &tiles);
  int e;
  for (;;) {
    MPI_Win w;
    if (!(e = MPI_Win_create(h, sizeof h, 8, MPI_INFO_NULL, c, &w))) {
      MPI_Count step;
      MPI_Win_set_errhandler(w, MPI_ERRORS_RETURN);
      if ((e = MPIX_Win_restore(w, "bay", &step)) == MPIX_ERR_NO_CHECKPOINT)
        initialize(), step = e = 0;
      if (!e && !tile) printf("from %d\n", (int)step), fflush(stdout);
      while (!e && step < steps)
        if (!(e = advance(c, ++step)) && step % EVERY == 0 && step < steps)
          e = MPIX_Win_checkpoint(w, "bay", step);
      if (e) MPIX_Win_revoke(w), MPIX_Comm_revoke(c);
      MPI_Win_free(&w);
    }
    if (e && e != MPIX_ERR_PROC_FAILED && e != MPIX_ERR_REVOKED && e != MPIX_ERR_UNREACHABLE) break;
    int done = !e;
    if (!(e = MPIX_Comm_agree(c, &done)) && done) break;
    MPI_Comm old = c;
    for (int i = 0; i < 3 && (e = MPIX_Comm_respawn(old, &c)) == MPI_ERR_SPAWN; i++) {
    }
    if (e) break;
  }
  if (e) MPI_Comm_call_errhandler(MPI_COMM_SELF, e);
}
int main(int argc, char** argv) {
  int files = !strcmp(argv[1], "files");
  steps = atoi(argv[2]), nap = atoi(argv[3]);
  signal(SIGUSR1, note);
  if (files) signal(SIGTERM, note);
  MPI_Init(&argc, &argv);
  if (files)
    with_files();
  else
    with_saves();
  return MPI_Finalize();
}
