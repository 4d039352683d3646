// Preloaded, it holds up half of all threads at system calls, for up to 40 ms at a time and a fifth
// of their life in all. That shows the orders of events that a busy host gives only rarely.
// $TEST_DELAYS is the seed. It fixes each thread's draws, though not what the threads do meanwhile.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <dlfcn.h>
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kLongestMicroseconds = 40000, kPartOfLife = 5, kCallsForEachDelay = 8 };

static uint64_t process_seed;
static atomic_uint threads;
static atomic_uint forks;

static _Thread_local __attribute__((tls_model("initial-exec"))) struct {
  uint64_t random;
  int64_t free_from;  // when it has made up for its last delay
  int delays;
  enum { kNew, kSpared, kChosen } fate;
} thread;

static uint64_t mix(uint64_t state, uint64_t more) {
  state = (state ^ more) * 0x9e3779b97f4a7c15U + 1;
  return state ^ (state >> 29);
}

static uint64_t mix_text(uint64_t state, const char* text) {
  for (; text != NULL && *text != 0; ++text) state = mix(state, (unsigned char)*text);
  return state;
}

static uint64_t draw(uint64_t choices) {
  thread.random = mix(thread.random, 0);
  return (thread.random >> 24) % choices;
}

static void count_fork(void) { ++forks; }

static void seed_child(void) {
  process_seed = mix(process_seed, forks);
  thread.fate = kNew;
}

__attribute__((constructor)) static void seed_process(void) {
  // NOLINTBEGIN(concurrency-mt-unsafe)
  process_seed = mix_text(mix_text(0, getenv("TEST_DELAYS")), getenv("TIDELOCK_RANK"));
  // NOLINTEND(concurrency-mt-unsafe)
  process_seed = mix_text(process_seed, program_invocation_short_name);
  pthread_atfork(count_fork, NULL, seed_child);
}

static void perhaps_delay(void) {
  if (thread.fate == kNew) {
    thread.random = mix(process_seed, ++threads);
    thread.fate = draw(2) == 0 ? kSpared : kChosen;
  }
  if (thread.fate == kSpared || draw(kCallsForEachDelay) != 0) return;
  const int64_t length = (int64_t)draw(kLongestMicroseconds);
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  const int64_t now = time.tv_sec * 1000000 + time.tv_nsec / 1000;
  if (now < thread.free_from) return;
  thread.free_from = now + length * kPartOfLife;
  ++thread.delays;
  const int error = errno;
  usleep(length);
  errno = error;
}

int delays_of_this_thread(void) { return thread.delays; }

// The pointer is looked up at the first call, since other libraries' constructors may run first.
// NOLINTBEGIN(bugprone-macro-parentheses): `arguments` brings its own
#define WRAP(before, after, type, name, parameters, arguments)           \
  type name parameters {                                                 \
    static __typeof__(name)* _Atomic real;                               \
    if (real == NULL) real = (__typeof__(name)*)dlsym(RTLD_NEXT, #name); \
    if (before) perhaps_delay();                                         \
    const type result = (*real)arguments;                                \
    if (after) perhaps_delay();                                          \
    return result;                                                       \
  }
// NOLINTEND(bugprone-macro-parentheses)
#define BEFORE(...) WRAP(1, 0, __VA_ARGS__)
#define AFTER(...) WRAP(0, 1, __VA_ARGS__)

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved
// clang-format off
BEFORE(ssize_t, write, (int a, const void* b, size_t c), (a, b, c))
BEFORE(ssize_t, writev, (int a, const struct iovec* b, int c), (a, b, c))
BEFORE(ssize_t, pwrite, (int a, const void* b, size_t c, off_t d), (a, b, c, d))
BEFORE(ssize_t, send, (int a, const void* b, size_t c, int d), (a, b, c, d))
BEFORE(ssize_t, sendto, (int a, const void* b, size_t c, int d, __CONST_SOCKADDR_ARG e, socklen_t f),
       (a, b, c, d, e, f))
BEFORE(ssize_t, sendmsg, (int a, const struct msghdr* b, int c), (a, b, c))
BEFORE(int, sendmmsg, (int a, struct mmsghdr* b, unsigned c, int d), (a, b, c, d))
BEFORE(int, fsync, (int a), (a))
BEFORE(int, fdatasync, (int a), (a))
BEFORE(int, rename, (const char* a, const char* b), (a, b))
BEFORE(int, renameat, (int a, const char* b, int c, const char* d), (a, b, c, d))
BEFORE(int, mkdir, (const char* a, mode_t b), (a, b))
BEFORE(int, mkdirat, (int a, const char* b, mode_t c), (a, b, c))
BEFORE(int, kill, (pid_t a, int b), (a, b))
BEFORE(int, execve, (const char* a, char* const* b, char* const* c), (a, b, c))
BEFORE(int, execvp, (const char* a, char* const* b), (a, b))
BEFORE(int, execvpe, (const char* a, char* const* b, char* const* c), (a, b, c))
AFTER(int, poll, (struct pollfd* a, nfds_t b, int c), (a, b, c))
AFTER(int, ppoll, (struct pollfd* a, nfds_t b, const struct timespec* c, const sigset_t* d),
      (a, b, c, d))
AFTER(int, epoll_wait, (int a, struct epoll_event* b, int c, int d), (a, b, c, d))
AFTER(pid_t, waitpid, (pid_t a, int* b, int c), (a, b, c))
AFTER(int, waitid, (idtype_t a, id_t b, siginfo_t* c, int d), (a, b, c, d))
// clang-format on
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
