// While a window lives on a heap array, a child of the fork system call (as _Fork and clone make)
// reads a variable that merely lies beside it. It must find the value. With "mremap" the array's
// mapping must be able to grow after the window is freed. "control" has no window.
#define _GNU_SOURCE
#include <errno.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int c, char** v) {
  int control = 0, grows = 0, ok, status = 0;
  for (int i = 1; i < c; i++) control |= !strcmp(v[i], "control"), grows |= !strcmp(v[i], "mremap");
  MPI_Win win;
  MPI_Init(&c, &v);
  if (grows) {
    size_t n = 16 << 20;
    char* all =
        memset(mmap(0, n, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, n);
    MPI_Win_create(all + n / 4, control ? 0 : n / 2, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
    MPI_Win_free(&win);
    ok = mremap(all, n, 2 * n, MREMAP_MAYMOVE) != MAP_FAILED;
    printf("RESULT name=raw_fork ok=%d mremap=%s\n", ok, ok ? "done" : strerror(errno));
  } else {
    struct {
      char before[100], array[40000];
      volatile int beside;
    }* data = calloc(1, sizeof *data);
    data->beside = 5;
    MPI_Win_create(data->array, control ? 0 : sizeof data->array, 1, MPI_INFO_NULL, MPI_COMM_WORLD,
                   &win);
    pid_t child = syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0);
    if (!child) _exit(data->beside != 5);
    waitpid(child, &status, 0);
    MPI_Win_free(&win);
    printf("RESULT name=raw_fork ok=%d child_signal=%d\n", ok = status == 0,
           WIFSIGNALED(status) ? WTERMSIG(status) : 0);
  }
  MPI_Finalize();
  return !ok;
}
