// Each language's runtime is called directly. exit() would also run the program's exit handlers and
// destructors, which may delete its restart files or mark the run as finished.
#include "mpi/port/flush.hpp"

#include <dlfcn.h>
#include <pthread.h>
#include <stdio_ext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cwchar>
#include <string>

#include "mpi/port/data_files.hpp"
#include "mpi/port/fortran_units.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/python.hpp"
#include "mpi/port/python_files.hpp"
#include "mpi/port/threads.hpp"

// glibc's list of streams.
// NOLINTBEGIN(readability-identifier-naming,bugprone-reserved-identifier)
extern "C" {
[[gnu::visibility("default")]] void _IO_list_lock();
[[gnu::visibility("default")]] void _IO_list_unlock();
[[gnu::visibility("default")]] std::FILE* _IO_iter_begin();
[[gnu::visibility("default")]] std::FILE* _IO_iter_next(std::FILE* stream);
}
// NOLINTEND(readability-identifier-naming,bugprone-reserved-identifier)

namespace tidelock::mpi::port {
namespace {

using Function = void (*)();

constexpr unsigned kSecondsForEach = 3;

// If a write fails, glibc drops what is left, and the program's own calls would all succeed. So the
// rest is put back, to be written later or to fail in one of those.
void flush_or_keep(std::FILE* stream) {
  const auto pending = static_cast<off_t>(__fpending(stream));
  const char* const end = stream->_IO_write_ptr;
  const bool had_error = std::ferror(stream) != 0;
  const off_t wanted = fileno(stream) >= 0 && std::fwide(stream, 0) <= 0 ? ftello(stream) : -1;
  if (std::fflush(stream) == 0 || wanted < 0) return;
  const off_t left = std::clamp<off_t>(wanted - ftello(stream), 0, pending);
  const std::string rest(end - left, end);
  if (!had_error) std::clearerr(stream);
  std::fwrite(rest.data(), 1, rest.size(), stream);
}

// fflush(nullptr) would wait for any thread that waits for input.
void flush_c() {
  _IO_list_lock();
  for (std::FILE* stream = _IO_iter_begin(); stream != nullptr; stream = _IO_iter_next(stream)) {
    if (__fwriting(stream) == 0 || __fpending(stream) == 0) continue;
    flockfile(stream);
    flush_or_keep(stream);
    funlockfile(stream);
  }
  _IO_list_unlock();
}

void flush_stdout() { std::fflush(stdout); }

// By their symbols, because this library may have a C++ runtime of its own.
void flush_cpp() {
  const auto flush = reinterpret_cast<void* (*)(void*)>(dlsym(RTLD_DEFAULT, "_ZNSo5flushEv"));
  if (flush == nullptr) return;
  for (const char* name : {"_ZSt4cout", "_ZSt4clog"}) {
    void* stream = dlsym(RTLD_DEFAULT, name);
    // It is all zeros in a program that has not constructed it.
    if (stream != nullptr && *static_cast<void**>(stream) != nullptr) flush(stream);
  }
}

void flush_python() {
  if (!python::is_running()) return;
  shut_out_other_threads();
  python::flush_files();
}

// Fortran comes last, since other threads can no longer use its units.
constexpr std::array kSteps{flush_stdout, flush_c,          flush_cpp,
                            flush_python, flush_data_files, close_fortran_units};
std::atomic<std::size_t> next_step = 0;
std::atomic<pthread_t> flusher{};
Function at_end = nullptr;

// Also takes over from a step that has blocked, crashed or failed fatally.
[[noreturn]] void go_on() {
  flusher = pthread_self();
  for (std::size_t step = 0; (step = next_step++) < kSteps.size();) {
    alarm(kSecondsForEach);
    kSteps[step]();
  }
  at_end();
  std::_Exit(EXIT_FAILURE);
}

// Another thread must not end the process first, or the job would take the abort for a death.
[[noreturn]] void on_interruption(int signal) {
  while (signal != SIGALRM && pthread_equal(flusher, pthread_self()) == 0) pause();
  go_on();
}

}  // namespace

void flush_output() {
  const Callout callout;
  flush_data_files();
  if (!Entry::threaded) flush_cpp();  // they have no locks
  flush_c();
  flush_fortran_units();
  if (python::is_running()) python::flush_known_files();
}

void flush_output_and(void (*leave)()) {
  if (pthread_t nobody{}; !flusher.compare_exchange_strong(nobody, pthread_self())) {
    on_interruption(0);
  }
  at_end = leave;
  // A write to a closed pipe, or past the limit on a file's size, must fail and not kill the rank.
  for (const int signal : {SIGPIPE, SIGXFSZ}) std::signal(signal, SIG_IGN);
  struct sigaction action {};
  action.sa_handler = on_interruption;
  action.sa_flags = SA_NODEFER;
  sigset_t caught;
  sigemptyset(&caught);
  for (const int signal : {SIGALRM, SIGABRT, SIGBUS, SIGSEGV}) {
    sigaction(signal, &action, nullptr);
    sigaddset(&caught, signal);
  }
  pthread_sigmask(SIG_UNBLOCK, &caught, nullptr);
  alarm(kSecondsForEach);
  on_exit([](int /*status*/, void* /*unused*/) { on_interruption(0); }, nullptr);
  go_on();
}

}  // namespace tidelock::mpi::port
