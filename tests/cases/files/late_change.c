// mpiexec -n 4 --machines 4 --hold-limit 1. Rank 1 holds a lock on rank 3's window, and changes a
// file, alone or together with rank 0. One of them stops on the way, and the lock passes to rank 2,
// whose own change must stay. In a scene with a second holder, that is rank 0, and it stops too.
// Each argument names a scene.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

enum { kMate, kHolder, kNext, kTarget, kRanks };
enum { kNew = MPI_MODE_CREATE | MPI_MODE_RDWR, kBytes = 64 };

static int rank, pids[kRanks];
static const char* scene;
static volatile int stop_in_change, stop_holder_in_resize, sleeper;
static MPI_Comm pair;
static MPI_Win win;

static int is(const char* name) { return strcmp(scene, name) == 0; }

static int has(const char* part) { return scene && strstr(scene, part); }

static void stop_if_due(void) {
  if (stop_in_change) stop_in_change = 0, raise(SIGSTOP);
}

// These stand in for the C library's, so that a pause falls just before the system call.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  stop_if_due();
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}

int ftruncate(int file, off_t size) {
  stop_if_due();
  return (int)syscall(SYS_ftruncate, file, size);
}

int unlink(const char* path) {
  stop_if_due();
  return unlinkat(AT_FDCWD, path, 0);
}

int open(const char* path, int flags, ...) {
  const int is_hidden = strstr(path, "/.lock-") != NULL;
  if ((flags & O_CREAT) && !is_hidden) stop_if_due();
  if ((flags & O_CREAT) && is_hidden && has("full_") && rank == kHolder) return errno = ENOSPC, -1;
  return openat(AT_FDCWD, path, flags, 0600);
}

int fstatfs(int file, struct statfs* about) {
  const int result = (int)syscall(SYS_fstatfs, file, about);
  if (getenv("MOUNTED_WITH")) about->f_type = 0x0BD00BD0;  // Lustre
  return result;
}

int fcntl(int file, int command, ...) {
  va_list rest;
  va_start(rest, command);
  struct flock* lock = va_arg(rest, struct flock*);
  va_end(rest);
  struct stat about;
  if (has("localflock") && (command == F_OFD_GETLK || command == F_OFD_SETLK)) {
    lock->l_type = F_UNLCK;  // no other machine's lock is ever in the way
    return 0;
  }
  if (command == F_OFD_GETLK && has("far_") && fstat(file, &about) == 0 && S_ISDIR(about.st_mode)) {
    lock->l_type = F_UNLCK;  // as on NFS, a folder's locks keep to one machine
    return 0;
  }
  const int result = (int)syscall(SYS_fcntl, file, command, lock);
  if (stop_holder_in_resize && command == F_OFD_SETLK && lock->l_start == 0 && result == 0) {
    stop_holder_in_resize = 0;
    kill(pids[kHolder], SIGSTOP);
  }
  return result;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

static int is_stopped(int who) {
  char name[32], state = 0;
  snprintf(name, sizeof name, "/proc/%d/stat", pids[who]);
  FILE* file = fopen(name, "r");
  if (fscanf(file, "%*d %*s %c", &state) != 1) state = 0;
  fclose(file);
  return state == 'T';
}

static void wake(int unused) { kill(pids[sleeper], SIGCONT); }

static MPI_File open_on(MPI_Comm comm, int mode) {
  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(comm, scene, mode, MPI_INFO_NULL, &file);
  return file;
}

static int write_record(MPI_File file) {
  char record[kBytes];
  memset(record, '0' + rank, kBytes);
  return MPI_File_write_at(file, 0, record, kBytes, MPI_BYTE, MPI_STATUS_IGNORE);
}

static int locks_all(void) {
  return ((is("lock_all") || is("group_holder_all")) && rank == kHolder) ||
         (is("group_all") && rank != kNext);
}

// Returns once the lock is granted. The first epoch may only tell of a report.
static void lock(int kind) {
  int reports, word;
  if (rank != kHolder && !locks_all()) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win);
    MPIX_Win_reclaim_count(win, kTarget, &reports);
    MPIX_Win_repaired(win, kTarget);
    MPI_Win_unlock(kTarget, win);
  }
  locks_all() ? MPI_Win_lock_all(0, win) : MPI_Win_lock(kind, kTarget, 0, win);
  MPI_Get(&word, 1, MPI_INT, kTarget, 0, 1, MPI_INT, win);
  MPI_Win_flush(kTarget, win);
}

static void unlock(void) { locks_all() ? MPI_Win_unlock_all(win) : MPI_Win_unlock(kTarget, win); }

static int has_second_holder(void) { return is("second_deleter") || is("second_writer"); }
static int is_joint(void) { return strncmp(scene, "group_", 6) == 0 || is("stopped_resize"); }
static int lets_go(void) { return strstr(scene, "let_go") != NULL; }
static int creates(void) { return strstr(scene, "create") != NULL; }

static void change_with_mate(MPI_File* file) {
  const char* half = "--------------------------------";
  MPI_Request request;
  stop_in_change = rank == kMate && !is("group_close") && !is("stopped_resize");
  stop_holder_in_resize = rank == kMate && is("stopped_resize");
  if (is("group_write") || is("group_all") || is("group_holder_all")) {
    if (is("group_holder_all")) stop_if_due();
    MPI_File_write_at_all(*file, 32L * rank, half, 32, MPI_BYTE, MPI_STATUS_IGNORE);
  } else if (is("group_iwrite") || is("group_own_lock_iwrite")) {
    const int locks = rank == kMate && !is("group_iwrite");
    if (locks) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kNext, 0, win), stop_if_due();
    MPI_File_iwrite_at_all(*file, 32L * rank, half, 32, MPI_BYTE, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (locks) MPI_Win_unlock(kNext, win);
    stop_if_due();  // its part was refused
  } else if (is("group_close")) {
    if (rank == kHolder) raise(SIGSTOP);
    MPI_File_close(file);
  } else if (is("group_own_lock") || is("group_own_lock_late")) {
    if (rank == kMate) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kNext, 0, win);
    if (is("group_own_lock")) stop_if_due();
    MPI_File_write_at_all(*file, 32L * rank, half, 32, MPI_BYTE, MPI_STATUS_IGNORE);
    if (rank == kMate) MPI_Win_unlock(kNext, win);
  } else if (strstr(scene, "revoked")) {
    MPIX_Comm_revoke(pair);
    if (is("group_revoked_early")) stop_if_due();
    MPI_File_close(file);
  } else if (creates()) {
    *file = open_on(pair, kNew);
  } else {
    MPI_File_set_size(*file, 1);
  }
}

static void change_alone(MPI_File* file) {
  if (is("lost_create") || is("new_file") || is("lock_all")) {
    raise(SIGSTOP);
  } else {
    stop_in_change = 1;
  }
  if (creates()) {
    *file = open_on(MPI_COMM_SELF, kNew);
  } else if (has("delete")) {
    MPI_File_delete(scene, MPI_INFO_NULL);
  } else if (has("plain_write")) {
    const int own = open(scene, O_WRONLY);
    pwrite(own, "1", 1, 0), close(own);
  } else if (!is("new_file")) {
    write_record(*file);
  }
  if (is("full_create") || is("full_delete_read_only")) stop_if_due();  // it may have been refused
}

// By a second link or after a move, in another folder.
static MPI_File open_elsewhere(void) {
  char path[64];
  MPI_File file = MPI_FILE_NULL;
  snprintf(path, sizeof path, "other/%s", scene);
  mkdir("other", 0700);
  if ((strstr(scene, "moved") ? rename : link)(scene, path) != 0) MPI_Abort(MPI_COMM_WORLD, 2);
  MPI_File_open(MPI_COMM_SELF, path, kNew, MPI_INFO_NULL, &file);
  return file;
}

// The write may be refused, and is then made again with descriptors to spare.
static int write_with_no_descriptor(MPI_File file) {
  struct rlimit usual;
  getrlimit(RLIMIT_NOFILE, &usual);
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){3, usual.rlim_max});
  const int error = write_record(file);
  setrlimit(RLIMIT_NOFILE, &usual);
  return error == MPI_SUCCESS ? error : write_record(file);
}

// Returns whether the file is as it should be, as far as this rank can tell.
static int follow(MPI_File file) {
  const double began = MPI_Wtime();
  int error = MPI_SUCCESS;
  alarm(is("stopped_resize") ? 6 : 1);  // a call that is ordered waits for the sleeper
  if (creates() || is("new_file") || has("full_")) MPI_File_delete(scene, MPI_INFO_NULL);
  if (!creates()) {
    if (strstr(scene, "elsewhere")) file = open_elsewhere();
    if (file == MPI_FILE_NULL) file = open_on(MPI_COMM_SELF, kNew);
    error = strstr(scene, "no_descriptor") ? write_with_no_descriptor(file) : write_record(file);
    MPI_File_close(&file);
  }
  alarm(0);
  return error == MPI_SUCCESS && MPI_Wtime() - began < 5;
}

static int is_next_holders(void) {
  char found[kBytes + 1] = {0}, path[64];
  snprintf(path, sizeof path, "%s%s", strstr(scene, "moved") ? "other/" : "", scene);
  FILE* file = fopen(path, "r");
  if (!file) return creates();
  const size_t got = fread(found, 1, kBytes, file);
  fclose(file);
  return got == kBytes && strspn(found, "2") == kBytes;
}

static int play(void) {
  const int changes = rank == kHolder || (rank == kMate && (is_joint() || has_second_holder()));
  const int deletes = is("group_close") || strstr(scene, "revoked") || is("new_file")
                          ? MPI_MODE_DELETE_ON_CLOSE
                          : 0;
  const int shared = is("second_writer") || is("group_resize");
  int ok = 1, own = -1, done = 0;
  MPI_File file = MPI_FILE_NULL;
  if (changes && !creates()) file = open_on(is_joint() ? pair : MPI_COMM_SELF, kNew | deletes);
  if (changes && is("full_recreate")) close(open(scene, O_RDWR | O_CREAT));
  if (changes && has("read_only")) chmod(scene, 0400);
  if (rank == kNext && strstr(scene, "no_descriptor")) file = open_on(MPI_COMM_SELF, kNew);
  if (rank == kHolder && is("beside_lockf")) {
    own = open(scene, O_RDWR);
    ok = lseek(own, 8, SEEK_SET) == 8 && lockf(own, F_LOCK, 8) == 0;
  }
  if (rank == (lets_go() ? kNext : kHolder) && strstr(scene, "within_")) {
    const struct flock range = {.l_type = F_WRLCK, .l_len = kBytes};
    own = open(scene, O_RDWR | O_CREAT);
    ok = fcntl(own, strstr(scene, "ofd") ? F_OFD_SETLK : F_SETLK, &range) == 0;
  }
  if (rank == kHolder || (changes && locks_all()))
    lock(shared ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE);
  MPI_Barrier(MPI_COMM_WORLD);
  sleeper = is_joint() && !is("group_close") && !is("stopped_resize") ? kMate : kHolder;
  if (changes && rank == kMate && !is_joint()) {
    while (!is_stopped(kHolder)) usleep(1000);
    lock(shared ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE);
    alarm(1);
  }
  if (changes) {
    is_joint() ? change_with_mate(&file) : change_alone(&file);
    stop_in_change = 0;
    if (rank == kHolder || !is_joint() || locks_all()) unlock();
    if (file != MPI_FILE_NULL) MPI_File_close(&file);
    if (rank == kMate && !is_joint()) MPI_Send(0, 0, MPI_INT, kNext, 0, MPI_COMM_WORLD);
  } else if (rank == kNext) {
    if (has_second_holder()) sleeper = kMate;
    // The second holder may find that it has nothing to do.
    while (!is_stopped(sleeper) && !done) {
      MPI_Iprobe(kMate, 0, MPI_COMM_WORLD, &done, MPI_STATUS_IGNORE);
      usleep(1000);
    }
    lock(MPI_LOCK_EXCLUSIVE);
    if (lets_go()) close(own), own = -1;
    ok &= follow(file);
    wake(0);
    unlock();
    if (has_second_holder()) MPI_Recv(0, 0, MPI_INT, kMate, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (own >= 0) close(own);
  if (rank == kNext) ok = ok && is_next_holders();
  if (rank == kNext || !ok) printf("RESULT name=late_change scene=%s ok=%d\n", scene, ok);
  return ok;
}

int main(int argc, char** argv) {
  int pid = getpid(), ok = 1, *base;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allgather(&pid, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &pair);
  signal(SIGALRM, wake);
  for (int i = 1; i < argc; ++i) {
    scene = argv[i];
    MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    ok &= play();
    MPI_Win_free(&win);
  }
  MPI_Finalize();
  return !ok;
}
