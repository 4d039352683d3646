// Each language's runtime is called directly. exit() would also run the program's exit handlers and
// destructors, which may delete its restart files or mark the run as finished.
#include "mpi/port/flush.hpp"

#include <dlfcn.h>
#include <link.h>
#include <pthread.h>
#include <stdio_ext.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <string_view>

#include "mpi/port/python.hpp"
#include "mpi/port/python_files.hpp"
#include "mpi/port/threads.hpp"

// Closes flang's units. Null unless the program holds that runtime.
// NOLINTNEXTLINE(readability-identifier-naming,bugprone-reserved-identifier)
extern "C" [[gnu::weak, gnu::visibility("default")]] void _FortranAProgramEndStatement();

namespace tidelock::mpi::port {
namespace {

using Function = void (*)();

constexpr unsigned kSecondsForEach = 3;

void flush_c() {
  __fsetlocking(stdin, FSETLOCKING_BYCALLER);  // a thread that waits for input holds its lock
  std::fflush(stdout);
  std::fflush(nullptr);
}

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

std::span<const Function> destructors_of(const dl_phdr_info& library) {
  ElfW(Addr) address = 0;
  std::size_t bytes = 0;
  for (const auto& segment : std::span(library.dlpi_phdr, library.dlpi_phnum)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const auto* entry = reinterpret_cast<const ElfW(Dyn)*>(library.dlpi_addr + segment.p_vaddr);
    for (; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == DT_FINI_ARRAY) address = library.dlpi_addr + entry->d_un.d_ptr;
      if (entry->d_tag == DT_FINI_ARRAYSZ) bytes = entry->d_un.d_val;
    }
  }
  return {reinterpret_cast<const Function*>(address), bytes / sizeof(Function)};
}

// libgfortran's own flush of all units skips those from `newunit`, and waits for a statement that
// is under way. Its destructors do neither. Python's packages bring copies under longer names.
void close_fortran_units() {
  const rlimit no_files{};  // a thread that writes on would open its unit anew, and truncate it
  setrlimit(RLIMIT_NOFILE, &no_files);
  if (&_FortranAProgramEndStatement != nullptr) _FortranAProgramEndStatement();
  const auto close_units = [](dl_phdr_info* library, std::size_t /*size*/, void* /*unused*/) {
    if (std::string_view(basename(library->dlpi_name)).starts_with("libgfortran")) {
      const auto destructors = destructors_of(*library);
      for (auto each = destructors.rbegin(); each != destructors.rend(); ++each) (*each)();
    }
    return 0;
  };
  dl_iterate_phdr(close_units, nullptr);
}

// Fortran comes last, since other threads can no longer use its units.
constexpr std::array kSteps{flush_c, flush_cpp, flush_python, close_fortran_units};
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
