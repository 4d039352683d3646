#include "mpi/port/deputy.hpp"

#include <link.h>
#include <pthread.h>
#include <unistd.h>

#include <cfenv>
#include <thread>

#include "base/point.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/fault_shield.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/local_rings.hpp"
#include "mpi/port/python.hpp"
#include "mpi/port/threads.hpp"

namespace tidelock::mpi::port::deputy {
namespace {

// It looks for itself whether the program has left, so a call that is followed by a wait at once
// pays for no waking.
Time nap() { return channel.page->pacing.crowded ? 10ms : 1ms; }
constexpr int kNapsBeforeEnd = 100;

bool (*has_work)() = nullptr;
bool is_blocked = false;  // by input that is for the program's next call
std::fenv_t programs_arithmetic;
BetweenCalls* present_turn = nullptr;

bool may_work() { return has_work != nullptr && !is_blocked && has_work(); }

// Returns false if there is nothing that it may do.
bool work(BetweenCalls& turn) {
  if (!turn || !may_work()) return false;
  std::fesetenv(&programs_arithmetic);
  present_turn = &turn;
  channel.outbox.publish();  // so that halt() takes back only its own
  is_blocked = !take_transfers();
  if (!may_work()) return true;
  const std::uint64_t read = channel.inbox.position();
  turn.end();
  await_transfers(read);
  return true;
}

void* run(void* /*unused*/) {
  is_this_thread = true;
  pthread_setname_np(pthread_self(), "tidelock-deputy");
  for (int naps = 0;; std::this_thread::sleep_for(nap())) {
    for (bool worked = true; worked; naps = worked ? 0 : naps + 1) {
      BetweenCalls turn;
      worked = work(turn);
      if (worked || naps < kNapsBeforeEnd || !turn.has_lock()) continue;
      has_thread = false;
      return nullptr;
    }
  }
}

// The C library takes a thread's copy of the program's thread-local data out of its stack.
std::size_t thread_local_bytes() {
  std::size_t bytes = 0;
  const auto add = [](dl_phdr_info* module, std::size_t /*size*/, void* sum) {
    for (const auto& segment : std::span(module->dlpi_phdr, module->dlpi_phnum)) {
      if (segment.p_type == PT_TLS)
        *static_cast<std::size_t*>(sum) += segment.p_memsz + segment.p_align;
    }
    return 0;
  };
  dl_iterate_phdr(add, &bytes);
  return bytes;
}

// Without one, transfers go on in the program's calls. Its signals are for the program's threads.
void start_thread() {
  const FaultShield shield;  // whose mask the thread inherits, and whose handlers stay
  pthread_t thread{};
  pthread_attr_t attributes{};
  pthread_attr_init(&attributes);
  static const std::size_t taken = thread_local_bytes();
  std::size_t stack = 0;
  pthread_attr_getstacksize(&attributes, &stack);
  pthread_attr_setstacksize(&attributes, stack + taken);
  has_thread = pthread_create(&thread, &attributes, run, nullptr) == 0;
  pthread_attr_destroy(&attributes);
  has_thread ? void(pthread_detach(thread)) : void(has_work = nullptr);
}

}  // namespace

// An interpreter frees buffers at times of which the library hears only later.
void hire(bool (*is_needed)()) {
  if (is_this_thread || python::is_running()) return;
  Entry::count_calls();
  has_work = is_needed;
  std::fegetenv(&programs_arithmetic);
}

void dismiss() { has_work = nullptr; }

void halt() {
  channel.outbox.take_back_unpublished();
  local_rings::abandon();
  has_halted = true;
  dismiss();
  present_turn->end();
  point("deputy_halted");
  while (true) pause();
}

bool take_over() {
  is_blocked = false;
  if (!may_work()) return false;
  if (!has_thread) start_thread();
  return true;
}

}  // namespace tidelock::mpi::port::deputy
