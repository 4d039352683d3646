// Child processes of a rank, on each kind of memory that the rank shares with its engine.
#include <spawn.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "create/pages.hpp"

using namespace test;

namespace {

constexpr std::size_t kWords = 4 * kPageWords;

template <class Body>
void on_each_kind(Body body) {
  const auto with = [&](MPI_Win win, Words words) {
    CHECK(is_in_arena(words.data()));
    fill(words, 2);
    body(words);
    CHECK(holds(words, 2));
    exchange(win, words, 5);
    CHECK_MPI(MPI_Win_free(&win));
  };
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

Words allocate() {
  std::uint64_t* base = nullptr;
  CHECK_MPI(MPI_Alloc_mem(kWords * 8, MPI_INFO_NULL, static_cast<void*>(&base)));
  return {base, kWords};
}

// Some stretches of written pages hold whole huge pages, and some do not.
CASE(a_large_copy_has_the_same_pages_and_holes) {
  constexpr std::size_t kPages = 6000;
  const auto is_written = [](std::size_t page) { return page % 2000 >= 700 || page % 400 == 3; };
  std::uint64_t* words = nullptr;
  CHECK_MPI(MPI_Alloc_mem(kPages * kPage, MPI_INFO_NULL, static_cast<void*>(&words)));
  const auto page_at = [&](std::size_t page) {
    return Words(words + page * kPageWords, kPageWords);
  };
  for (std::size_t page = 0; page < kPages; ++page) {
    if (is_written(page)) fill(page_at(page), page + 1);
  }
  const pid_t child = fork();
  if (child == 0) {
    std::vector<unsigned char> is_present(kPages);
    CHECK_EQ(mincore(words, kPages * kPage, is_present.data()), 0);
    for (std::size_t page = 0; page < kPages; ++page) {
      CHECK_EQ(is_present[page] % 2 != 0, is_written(page));
      CHECK(is_written(page) ? holds(page_at(page), page + 1) : page_at(page)[0] == 0);
    }
    _exit(0);
  }
  CHECK_EQ(status_of(child), 0);
}

CASE(a_child_frees_only_its_copy) {
  const Words words = allocate();
  fill(words, 2);
  const pid_t child = fork();
  if (child == 0) _exit(MPI_Free_mem(words.data()));
  CHECK_EQ(status_of(child), 0);
  CHECK(holds(words, 2));
}

CASE(a_child_can_ask_but_not_communicate) {
  const pid_t child = fork();
  if (child == 0) {
    int rank = -1;
    int over = 0;
    CHECK_MPI(MPI_Comm_rank(world, &rank));
    CHECK_MPI(MPI_Finalized(&over));
    CHECK(rank == me && over != 0);
    CHECK_CLASS(MPI_Send(&rank, 1, MPI_INT, 1 - me, 0, world), MPI_ERR_OTHER);
    _exit(MPI_Finalize());
  }
  CHECK_EQ(status_of(child), 0);
  const Words words = map_pages(1);
  live_through(words);
}

CASE(any_child_inherits_the_programs_own_array) {
  std::vector<std::uint64_t> words(kWords);
  MPI_Win win = create(words);
  exchange(win, words, 2);
  fork_and_scribble(words);
  const auto child = static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0));
  if (child == 0) _exit(holds(words, 2) ? 0 : 1);
  CHECK_EQ(status_of(child), 0);
  CHECK(holds(words, 2));
  CHECK_MPI(MPI_Win_free(&win));
}

// The handler is registered before any library is initialized, so it runs first in the child.
Words read_early;
bool was_whole = false;
[[gnu::section(".preinit_array"), gnu::used]] void (*const kRegisterEarly)() = [] {
  pthread_atfork(nullptr, nullptr, [] { was_whole = holds(read_early, 2); });
};

CASE(an_older_fork_handler_finds_the_copy) {
  read_early = allocate();
  fill(read_early, 2);
  struct sigaction action {};
  sigaction(SIGSEGV, nullptr, &action);
  const auto handler = action.sa_handler;
  const auto handler_is_back = [&] {
    return sigaction(SIGSEGV, nullptr, &action) == 0 && action.sa_handler == handler;
  };
  const pid_t child = fork();
  if (child == 0) _exit(was_whole && handler_is_back() ? 0 : 1);
  CHECK_EQ(status_of(child), 0);
  CHECK(handler_is_back());
}

// The engine frees a dead rank's part of the arena. The child then gives the rank's verdict, and
// rank 0 keeps the job alive until it has.
CASE(a_child_outlives_its_rank) {
  const Words words = allocate();
  MPI_Win win = create(words);
  exchange(win, words, 2);
  CHECK(is_in_arena(words.data()));
  sigset_t cue;
  sigemptyset(&cue);
  sigaddset(&cue, SIGUSR1);
  sigprocmask(SIG_BLOCK, &cue, nullptr);
  pid_t survivor = getpid();
  CHECK_MPI(MPI_Bcast(&survivor, 1, MPI_INT, 0, world));
  if (me == 1) {
    const off_t last = arena_offset(&words.back()).value_or(0);
    const auto shared_word = [last, file = arena_file()] {
      std::uint64_t word = 0;
      CHECK_EQ(pread(file, &word, sizeof word, last), sizeof word);
      return word;
    };
    CHECK_EQ(shared_word(), words.back());
    if (fork() != 0) raise(SIGKILL);
    while (shared_word() != 0) sleep_for(0.001);
    dprintf(STDOUT_FILENO, "rank 1 %s\n", holds(words, 2) ? "passed" : "failed");
    _exit(kill(survivor, SIGUSR1));
  }
  CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_BYTE, 1, 0, world, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
  CHECK_EQ(sigwaitinfo(&cue, nullptr), SIGUSR1);
  CHECK_MPI(MPI_Win_free(&win));
  CHECK(holds(words, 2));
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
