#include "mpi/rma/fault_shield.hpp"

#include <pthread.h>

#include <atomic>
#include <optional>

namespace tidelock::mpi::rma {
namespace {

[[gnu::tls_model("initial-exec")]] thread_local std::atomic<sigjmp_buf*> landing = nullptr;

std::optional<struct sigaction>& programs_action(int signal) {
  static std::optional<struct sigaction> for_segv;
  static std::optional<struct sigaction> for_bus;
  return signal == SIGSEGV ? for_segv : for_bus;
}

// Any fault but the library's goes where it would have gone.
void on_fault(int signal, siginfo_t* info, void* context) {
  const bool was_sent = info == nullptr || info->si_code <= 0;
  if (!was_sent && landing != nullptr) siglongjmp(*landing.exchange(nullptr), 1);
  const struct sigaction& action = *programs_action(signal);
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

// A handler that came after this one may pass faults on to it, so it is never replaced in turn.
bool catches(int signal) {
  struct sigaction action {};
  if (sigaction(signal, nullptr, &action) != 0) return false;
  if (action.sa_sigaction == on_fault) return true;
  std::optional<struct sigaction>& programs = programs_action(signal);
  if (programs && programs->sa_handler != action.sa_handler) return false;
  programs = action;
  action.sa_sigaction = on_fault;
  action.sa_flags |= SA_SIGINFO;
  return sigaction(signal, &action, nullptr) == 0 && sigaction(signal, nullptr, &action) == 0 &&
         action.sa_sigaction == on_fault;
}

void block_all_but_faults(sigset_t* before) {
  sigset_t blocked;
  sigfillset(&blocked);
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGSYS, SIGTRAP}) sigdelset(&blocked, signal);
  pthread_sigmask(SIG_SETMASK, &blocked, before);
}

}  // namespace

FaultShield::FaultShield() {
  block_all_but_faults(&programs_mask_);
  holds_ = catches(SIGSEGV) && catches(SIGBUS);
}

FaultShield::~FaultShield() { pthread_sigmask(SIG_SETMASK, &programs_mask_, nullptr); }

void FaultShield::set_landing(sigjmp_buf* place) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  landing.store(place, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// The fault has left its signal blocked, and has used up a handler that was to run only once.
void FaultShield::recover() {
  block_all_but_faults(nullptr);
  for (const int signal : {SIGSEGV, SIGBUS}) {
    sigaction(signal, &*programs_action(signal), nullptr);
    holds_ &= catches(signal);
  }
}

}  // namespace tidelock::mpi::rma
