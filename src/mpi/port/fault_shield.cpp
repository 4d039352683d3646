#include "mpi/port/fault_shield.hpp"

#include <pthread.h>

#include <atomic>
#include <optional>
#include <utility>

#include "mpi/port/deputy.hpp"

namespace tidelock::mpi::port {
namespace {

[[gnu::tls_model("initial-exec")]] thread_local std::atomic<sigjmp_buf*> landing = nullptr;

std::optional<struct sigaction>& programs_action(int signal) {
  static std::optional<struct sigaction> for_segv;
  static std::optional<struct sigaction> for_bus;
  return signal == SIGSEGV ? for_segv : for_bus;
}

// A handler that the program has set again has had its turn, and has passed the fault on.
struct sigaction next_action(int signal) {
  struct sigaction next = *programs_action(signal);
  struct sigaction first {};
  sigaction(signal, nullptr, &first);
  if (first.sa_handler == next.sa_handler) next.sa_handler = SIG_DFL;
  return next;
}

// Any fault but the library's goes where it would have gone.
void on_fault(int signal, siginfo_t* info, void* context) {
  const bool was_sent = info == nullptr || info->si_code <= 0;
  if (!was_sent && landing != nullptr) siglongjmp(*landing.exchange(nullptr), 1);
  if (!was_sent && signal == SIGSEGV && info->si_code == SEGV_MAPERR && deputy::is_this_thread)
    deputy::halt();
  const struct sigaction action = next_action(signal);
  if (action.sa_handler == SIG_IGN && was_sent) return;
  if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) {
    sigaction(signal, &action, nullptr);
    if (was_sent) std::raise(signal);  // a true fault recurs by itself
  } else if ((action.sa_flags & SA_SIGINFO) != 0) {
    action.sa_sigaction(signal, info, context);
  } else {
    action.sa_handler(signal);
  }
}

bool set_handler(int signal) {
  struct sigaction action = *programs_action(signal);
  action.sa_sigaction = on_fault;
  action.sa_flags |= SA_SIGINFO;
  return sigaction(signal, &action, nullptr) == 0 && sigaction(signal, nullptr, &action) == 0 &&
         action.sa_sigaction == on_fault;
}

// A handler that came after this one may pass faults on to it, so it is never replaced in turn.
// A program that puts this one back by signal() drops its flags.
bool catches(int signal) {
  struct sigaction action {};
  if (sigaction(signal, nullptr, &action) != 0) return false;
  if (action.sa_sigaction == on_fault) {
    return (action.sa_flags & SA_SIGINFO) != 0 || set_handler(signal);
  }
  if (programs_action(signal)) return false;
  programs_action(signal) = action;
  return set_handler(signal);
}

void block_all_but_faults(sigset_t* before) {
  sigset_t blocked;
  sigfillset(&blocked);
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGSYS, SIGTRAP}) sigdelset(&blocked, signal);
  pthread_sigmask(SIG_BLOCK, &blocked, before);
}

}  // namespace

FaultShield::FaultShield() {
  block_all_but_faults(&programs_mask_);
  for (const int signal : {SIGSEGV, SIGBUS}) {
    holds_ = holds_ && sigismember(&programs_mask_, signal) == 0 && catches(signal);
  }
  std::fegetenv(&programs_arithmetic_);
}

void FaultShield::compute_as_engine() {
  if (!std::exchange(is_arithmetic_changed_, true)) std::fesetenv(FE_DFL_ENV);
}

FaultShield::~FaultShield() {
  if (is_arithmetic_changed_) std::fesetenv(&programs_arithmetic_);
  pthread_sigmask(SIG_SETMASK, &programs_mask_, nullptr);
}

void FaultShield::set_landing(sigjmp_buf* place) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  landing.store(place, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// The fault has left its signal blocked, and has used up a handler that was to run only once.
// The kernel has reset the arithmetic for the handler.
void FaultShield::recover() {
  compute_as_engine();
  sigset_t faults;
  sigemptyset(&faults);
  for (const int signal : {SIGSEGV, SIGBUS}) {
    holds_ &= set_handler(signal);
    sigaddset(&faults, signal);
  }
  pthread_sigmask(SIG_UNBLOCK, &faults, nullptr);
}

}  // namespace tidelock::mpi::port
