// Child processes of a rank, on each kind of memory that the rank shares with its engine.
#include <spawn.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>
#include <thread>

#include "create/pages.hpp"

using namespace test;

namespace {

constexpr std::size_t kWords = 4 * kPageWords;

template <class Body>
void on_each_kind(Body body) {
  const auto with = [&](MPI_Win win, Words words) {
    CHECK(is_adopted(words.data()));
    fill(words, 2);
    body(words);
    CHECK(holds(words, 2));
    exchange(win, words, 5);
    CHECK_MPI(MPI_Win_free(&win));
  };
  std::vector<std::uint64_t> own(kWords);
  with(create(own), own);

  std::uint64_t* base = nullptr;
  MPI_Win win = MPI_WIN_NULL;
  CHECK_MPI(MPI_Win_allocate(kWords * 8, 8, MPI_INFO_NULL, world, static_cast<void*>(&base), &win));
  with(win, {base, kWords});

  CHECK_MPI(MPI_Alloc_mem(kWords * 8, MPI_INFO_NULL, static_cast<void*>(&base)));
  with(create({base, kWords}), {base, kWords});
  CHECK_MPI(MPI_Free_mem(base));
}

int status_of(pid_t child) {
  int status = -1;
  CHECK_EQ(waitpid(child, &status, 0), child);
  return status;
}

void fork_and_scribble(Words words) {
  const pid_t child = fork();
  if (child == 0) {
    const bool whole = holds(words, 2);
    fill(words, 3);
    _exit(whole ? 0 : 1);
  }
  CHECK_EQ(status_of(child), 0);
}

CASE(fork_gives_a_copy) { on_each_kind(fork_and_scribble); }

CASE(a_child_without_fork_handlers_cannot_write) {
  on_each_kind([](Words words) {
    for (const bool raw : {false, true}) {
      const auto child =
          static_cast<pid_t>(raw ? syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0) : _Fork());
      if (child == 0) {
        const rlimit no_core{};
        setrlimit(RLIMIT_CORE, &no_core);
        signal(SIGSEGV, SIG_DFL);
        fill(words, 3);
        _exit(0);
      }
      const int status = status_of(child);
      CHECK(holds(words, 2));
      CHECK(WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV);
    }
  });
}

CASE(commands_still_start) {
  on_each_kind([](Words) {
    CHECK_EQ(system("true"), 0);
    std::FILE* pipe = popen("echo x", "r");
    CHECK_EQ(std::fgetc(pipe), 'x');
    CHECK_EQ(pclose(pipe), 0);
    std::string name = "true";
    char* arguments[] = {name.data(), nullptr};
    pid_t child = 0;
    CHECK_EQ(posix_spawnp(&child, name.c_str(), nullptr, nullptr, arguments, environ), 0);
    CHECK_EQ(status_of(child), 0);
  });
}

CASE(a_child_frees_only_its_copy) {
  std::uint64_t* base = nullptr;
  CHECK_MPI(MPI_Alloc_mem(kWords * 8, MPI_INFO_NULL, static_cast<void*>(&base)));
  fill({base, kWords}, 2);
  const pid_t child = fork();
  if (child == 0) _exit(MPI_Free_mem(base));
  CHECK_EQ(status_of(child), 0);
  CHECK(holds({base, kWords}, 2));
}

// In a threaded process, the C library resets each stream's lock before any fork handler runs.
CASE(a_stream_on_a_windows_page_keeps_its_lock) {
  std::FILE* stream = std::fopen("/dev/null", "w");
  const auto page = reinterpret_cast<std::uintptr_t>(stream) / kPage * kPage;
  const std::vector<char> rest_of_the_heap(4 * kPage);
  MPI_Win win = create({reinterpret_cast<std::uint64_t*>(page), 2 * kPageWords});
  CHECK(is_adopted(stream));
  struct sigaction action {};
  sigaction(SIGSEGV, nullptr, &action);
  const auto handler = action.sa_handler;

  std::atomic<int> step = 0;
  std::thread locker([&] {
    flockfile(stream);
    for (step = 1; step == 1;) std::this_thread::yield();
    funlockfile(stream);
  });
  while (step == 0) std::this_thread::yield();
  const auto handler_is_back = [&] {
    return sigaction(SIGSEGV, nullptr, &action) == 0 && action.sa_handler == handler;
  };
  const pid_t child = fork();
  if (child == 0) _exit(ftrylockfile(stream) == 0 && handler_is_back() ? 0 : 1);
  CHECK_EQ(status_of(child), 0);
  CHECK(ftrylockfile(stream) != 0 && handler_is_back());
  step = 2;
  locker.join();
  CHECK_MPI(MPI_Win_free(&win));
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
