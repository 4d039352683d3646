#include "mpi/port/own_end.hpp"

#include <alloca.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>

#include "mpi/port/channel.hpp"
#include "mpi/port/imports.hpp"
#include "mpi/port/srun_task.hpp"

namespace tidelock::mpi::port {
namespace {

pid_t recorded_process = 0;

// A forked child has the mailbox too.
bool is_recorded() { return recorded_process == getpid(); }

void note_exit(int status) {
  if (is_recorded()) channel.mailbox->exit_record.note(W_EXITCODE(status & UINT8_MAX, 0));
}

// All that exit() has left to do is to flush the streams, which is what fcloseall() does.
void flush_and_note_exit(int status, void* /*unused*/) {
  fcloseall();
  note_exit(status);
}

// A handler that is added while the libraries' destructors run comes after them all.
[[gnu::destructor]] void await_end_of_exit() {
  if (is_recorded()) on_exit(flush_and_note_exit, nullptr);
}

template <auto kOriginal>
void exit_by(int status) {
  note_exit(status);
  kOriginal(status);
}

// The signal is blocked until this returns, so a core file shows the fault itself.
void note_fault(int signal) {
  if (is_recorded()) channel.mailbox->exit_record.note(W_EXITCODE(0, signal));
  std::signal(signal, SIG_DFL);
  raise(signal);
}

void catch_fatal_faults() {
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) {
    struct sigaction action {};
    if (sigaction(signal, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) continue;
    action.sa_handler = note_fault;
    action.sa_flags = SA_ONSTACK;
    sigaction(signal, &action, nullptr);
  }
}

using Words = char* const*;

template <auto kOriginal, class... Arguments>
struct Exec {
  static int call(Arguments... arguments) {
    if (is_recorded()) channel.mailbox->exit_record.withdraw();
    const int failure = kOriginal(arguments...);
    if (is_recorded()) channel.mailbox->exit_record.open();
    return failure;
  }
};

// For the forms that list their arguments up to a null. execle has the environment after that.
template <auto kOriginal, bool kHasEnvironment>
int exec_list(const char* file, char* first, ...) {  // NOLINT(cert-dcl50-cpp)
  std::va_list rest;
  std::size_t count = 1;
  va_start(rest, first);
  for (const char* word = first; word != nullptr; word = va_arg(rest, char*)) ++count;
  const Words environment = kHasEnvironment ? va_arg(rest, char**) : environ;
  va_end(rest);
  auto** words = static_cast<char**>(alloca(count * sizeof first));  // it may be a child of vfork
  va_start(rest, first);
  for (std::size_t i = 0; i < count; ++i) words[i] = i == 0 ? first : va_arg(rest, char*);
  va_end(rest);
  return Exec<kOriginal, const char*, Words, Words>::call(file, words, environment);
}

void follow_other_ways_out() {
  const std::array<Redirection, 11> ways{{
      {"_exit", exit_by<_exit>},
      {"_Exit", exit_by<std::_Exit>},
      {"quick_exit", exit_by<std::quick_exit>},
      {"execl", exec_list<execve, false>},
      {"execlp", exec_list<execvpe, false>},
      {"execle", exec_list<execve, true>},
      {"execv", Exec<execv, const char*, Words>::call},
      {"execvp", Exec<execvp, const char*, Words>::call},
      {"execve", Exec<execve, const char*, Words, Words>::call},
      {"execvpe", Exec<execvpe, const char*, Words, Words>::call},
      {"fexecve", Exec<fexecve, int, Words, Words>::call},
  }};
  redirect_imports(ways);
}

}  // namespace

void record_own_end() {
  if (recorded_process == 0) {
    // The kernel gives the engine its own child's status, and a task of srun has a proxy for that.
    const bool is_engines_child = channel.shares_pids && getppid() == channel.page->engine_pid;
    if (!channel.launched || is_engines_child || is_srun_task()) return;
    recorded_process = getpid();
    channel.mailbox->exit_record.open();
    catch_fatal_faults();
  }
  follow_other_ways_out();
}

}  // namespace tidelock::mpi::port
