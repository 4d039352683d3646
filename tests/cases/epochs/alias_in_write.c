// kTarget's engine stands still between its checks of kOrigin's put and the write. kOrigin dies,
// and the kernel frees its flock. The old put must not land on top of the stores that follow.
//   create, attach  Each neighbour makes a window over a word of it, and stores under its lock.
//                   There are two, since the thread that stands still may serve one of them
//   remap           The same, but each has attached a private word before, and maps the file there
//   owner           kTarget stores under the shared lock that it has had all along
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kTarget, kOrigin = 3 };
enum { kLongPut = 128 };  // words, so that held_write.c knows it

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}
static void make_file(const char* name) { fclose(fopen(name, "w")); }

static long* attach_private_word(int index, MPI_Win own) {
  const int both = PROT_READ | PROT_WRITE;
  long* words = mmap(NULL, sizeof(long), both, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  MPI_Win_attach(own, &words[index], 8);
  // Attaching shared memory makes the engine look at all earlier regions too.
  MPI_Win_attach(own, mmap(NULL, 8, both, MAP_SHARED | MAP_ANONYMOUS, -1, 0), 8);
  return words;
}

int main(int argc, char** argv) {
  static const long old[kLongPut] = {111, 111, 111};
  const int attaches = strcmp(argv[1], "attach") == 0, by_owner = strcmp(argv[1], "owner") == 0;
  const int remaps = strcmp(argv[1], "remap") == 0;
  int rank, engine = getppid(), ok = 1;
  MPI_Win win, own;
  const int file = open(argv[2], O_RDWR);
  long* words = mmap(NULL, sizeof old, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int stores = rank < kOrigin && (rank == kTarget) == by_owner;
  if (rank == kOrigin) flock(file, LOCK_EX);
  MPI_Bcast(&engine, 1, MPI_INT, kOrigin, MPI_COMM_WORLD);
  if (stores && (attaches || remaps)) MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_SELF, &own);
  if (stores && remaps) words = attach_private_word(rank, own);
  MPI_Win_create(words, rank == kTarget ? sizeof old : 0, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (stores && by_owner) MPI_Win_lock_all(0, win), MPI_Win_flush(kTarget, win);
  MPI_Barrier(MPI_COMM_WORLD);
  make_file((char[]){(char)('0' + rank), 0});
  if (rank == kOrigin) {
    await_file("0"), await_file("1"), await_file("2");
    MPI_Request request;
    MPI_Win_lock(MPI_LOCK_SHARED, kTarget, 0, win);
    MPI_Rput(old, kLongPut, MPI_LONG, kTarget, 0, kLongPut, MPI_LONG, win, &request);
    await_file("writing");
    kill(engine, SIGSTOP);  // or the other engine would stand still over the news of this death
    raise(SIGKILL);
  } else if (stores) {
    flock(file, LOCK_SH);
    if (by_owner) {
      words[rank] = 222;
      MPI_Win_sync(win);
    } else {
      if (remaps) {
        words = mmap(words, sizeof old, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0);
      } else if (attaches) {
        MPI_Win_attach(own, &words[rank], 8);
      } else {
        MPI_Win_create(&words[rank], 8, 8, MPI_INFO_NULL, MPI_COMM_SELF, &own);
      }
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, own);
      words[rank] = 222;
      MPI_Win_unlock(0, own);
    }
    make_file("stored");
    await_file("written");
    kill(engine, SIGCONT);
    ok = words[rank] == 222;
    printf("RESULT name=alias_in_write ok=%d finally=%ld\n", ok, words[rank]);
    if (by_owner) MPI_Win_unlock_all(win);
  }
  await_file("written");
  MPI_Win_free(&win);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  return !ok;
}
