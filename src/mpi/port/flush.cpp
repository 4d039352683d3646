// Only exit() writes out Fortran's units and C++'s streams without waiting for a statement that is
// under way. It also runs the program's exit handlers, which may hang, crash or end the process.
// So a forked copy of the process calls it, and the process itself stays to report its end.
#include "mpi/port/flush.hpp"

#include <pthread.h>
#include <stdio_ext.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <initializer_list>
#include <utility>

#include "mpi/port/python.hpp"

namespace tidelock::mpi::port {
namespace {

constexpr unsigned kFlushSeconds = 3;
constexpr unsigned kExitHandlerSeconds = 2;

constexpr const char* kFlushPythonFiles = R"(
def _tidelock_flush():
    import _io, gc, sys
    files = [each for each in gc.get_objects() if issubclass(type(each), _io._IOBase)]
    for file in [sys.stdout, sys.stderr] + files:
        try:
            if file.writable():
                file.flush()
        except Exception:
            pass
_tidelock_flush()
)";

void (*on_timeout)() = nullptr;
bool is_copy = false;

void catch_signals(std::initializer_list<int> numbers, void (*handler)(int)) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = SA_NODEFER;
  sigset_t caught;
  sigemptyset(&caught);
  for (const int number : numbers) {
    sigaction(number, &action, nullptr);
    sigaddset(&caught, number);
  }
  pthread_sigmask(SIG_UNBLOCK, &caught, nullptr);
}

// Called within an exit handler, glibc's exit() goes on with the next one.
[[noreturn]] void go_on_exiting(int /*signal*/ = 0) { std::exit(EXIT_FAILURE); }

void exit_in_a_copy() {
  const pid_t copy = fork();
  if (copy == 0) {
    is_copy = true;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    catch_signals({SIGALRM, SIGABRT, SIGBUS, SIGSEGV}, go_on_exiting);
    alarm(kExitHandlerSeconds);
    go_on_exiting();
  }
  while (copy > 0 && waitpid(copy, nullptr, 0) < 0 && errno == EINTR) continue;
}

}  // namespace

void flush_all_output(void (*leave)()) {
  if (std::exchange(on_timeout, leave) != nullptr) return;  // a flush has itself failed fatally
  catch_signals({SIGALRM}, [](int) { on_timeout(); });
  alarm(kFlushSeconds);
  __fsetlocking(stdin, FSETLOCKING_BYCALLER);  // a thread that waits for input holds its lock
  std::fflush(stdout);
  std::fflush(nullptr);
  exit_in_a_copy();
  if (!python::is_running()) return;
  alarm(kFlushSeconds);
  python::run(kFlushPythonFiles);
}

void skip_exit_handler_if_flushing() {
  if (is_copy) go_on_exiting();
}

}  // namespace tidelock::mpi::port
