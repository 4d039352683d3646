// Reads the inbox, and waits for it.
#include <csignal>
#include <new>

#include "base/point.hpp"
#include "mpi/port/canvass.hpp"
#include "mpi/port/deputy.hpp"
#include "mpi/port/early_copies.hpp"
#include "mpi/port/flush.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/local_rings.hpp"
#include "mpi/port/new_ranks.hpp"
#include "mpi/port/news.hpp"
#include "mpi/port/patience.hpp"
#include "mpi/port/reserve.hpp"
#include "mpi/port/singleton.hpp"
#include "mpi/port/threads.hpp"
#include "mpi/port/unhurried.hpp"
#include "mpi/port/waiting.hpp"
#include "mpi/port/withdrawals.hpp"
#include "wire/mirror.hpp"

namespace tidelock::mpi::port {
namespace {

using wire::Kind;
using wire::Mailbox;

constexpr Time kLongestSleep = 500ms;
constexpr Time kLongestSleepOfDeputy = 20ms;
// A neighbour that did not see this rank announce its sleep has a store on its way, which takes a
// few hundred nanoseconds. One that took longer than this would be noticed only after the sleep.
// Crowded neighbours wait for their stores.
constexpr Time kLongestStore = 10us;
// A neighbour often answers within these, and reading the clock meanwhile would delay the rank.
constexpr int kQuickLooks = 1000;

// Counts batches of input and other completions, so that no thread waits for what another has done.
std::atomic<std::uint64_t> events = 0;
std::atomic<std::uint64_t> woke_worker_at = 0;  // a count of calls
bool handling = false;
bool starved = false;            // the last batch ended at a message for which there was no memory
bool is_batch_end_owed = false;  // to the tasks that the deputy has passed over
bool is_finalizing = false;
bool is_idle_until_input = false;
bool all_finalized = false;
std::uint64_t dones_awaited = 0;
std::uint64_t dones_received = 0;
std::array<int, 256> done_errors;  // one for each thread that may be waiting

// The job's last stage waits for this, in a rank that may be writing what the others have saved.
void note_idle() {
  if (!channel.page->is_sealed && !channel.mailbox->is_awaited) return;
  if (channel.mailbox->is_idle || deputy::is_this_thread) return;
  flush_output();
  if (!listeners.has_unreceived()) channel.mailbox->is_idle = is_idle_until_input = true;
}

void end_idleness() {
  if (is_idle_until_input) channel.mailbox->is_idle = is_idle_until_input = false;
}

// Before an answer that confirms something, which the job's last images might lack.
void stand_still_if_sealed() {
  if (!channel.page->is_sealed || is_finalizing) return;
  is_idle_until_input = false;
  channel.mailbox->is_idle = true;
  for (;;) pause();
}

void dispatch(const wire::Record& record) {
  const Kind kind = record.header.kind;
  if (kind == Kind::kMessage) {
    spread_news();
    listeners.messages->on_message(record.header.source, record.body);
    if (is_neighbour(record.header.source)) local_rings::note_detour(record.header.source);
    if (early_copies::are_possible()) early_copies::end_burst();
  } else if (wire::is_about_early_copies(kind)) {
    early_copies::handle(record);
  } else if (wire::is_reply(kind) || kind == Kind::kRevoked) {
    if (wire::is_mirror(record.header.source) || kind == Kind::kMirrorResult)
      stand_still_if_sealed();
    spread_news();  // no reply may complete an epoch that earlier news has ended
    listeners.windows->on_reply(record);
  } else if (kind == Kind::kWithdrawOffer) {
    const std::uint64_t offer = record.as<wire::WithdrawOffer>().value().offer;
    listeners.messages->on_withdrawn(offer);
    forget_withdrawn(offer);
  } else if (kind == Kind::kWithdrawalDone) {
    spread_news();  // word of a match is dropped once its sender has failed
    const auto done = record.as<wire::WithdrawalDone>().value();
    listeners.messages->on_withdrawal_done(done.offer, done.is_being_matched != 0);
  } else if (kind == Kind::kResultPiece) {
    spread_news();
    listeners.messages->on_kept_result(record.header.source, record.body);
  } else if (kind == Kind::kCanvass) {
    if (listeners.canvasses != nullptr) listeners.canvasses(record);
  } else if (kind == Kind::kCanvassAnswer) {
    Canvass::hear(record);
  } else if (kind == Kind::kDone) {
    done_errors[dones_received++ % done_errors.size()] =
        static_cast<int>(record.as<wire::Done>().value().error);
  } else if (kind == Kind::kCheckpointResult) {
    stand_still_if_sealed();
    listeners.checkpoints(record);
  } else if (kind == Kind::kWorldAnswer) {
    on_world_answer(record.as<wire::WorldAnswer>().value());
  } else if (kind == Kind::kAllFinalized) {
    all_finalized = true;
    if (!channel.launched && record.as<wire::AllFinalized>().value().has_unfinished_queue != 0)
      fail_at_exit("the job left a queue unfinished");
  } else {
    hear(record);
    if (kind == Kind::kMachineChanged) spread_news();  // each change, since one may undo another
  }
}

void end_batch() {
  is_batch_end_owed = deputy::is_this_thread;
  spread_news();
  do {
    if (listeners.messages != nullptr) listeners.messages->on_batch_end();
  } while (spread_news());
  handling = false;
}

// Tells the rank's worker that it may have the core.
struct Waiting {
  explicit Waiting(bool is_for_input) {
    channel.mailbox->waiters.fetch_add(1, std::memory_order_relaxed);
    channel.mailbox->awaits_input.store(is_for_input ? 1 : 0, std::memory_order_relaxed);
  }
  ~Waiting() {
    channel.mailbox->awaits_input.store(0, std::memory_order_relaxed);
    channel.mailbox->waiters.fetch_sub(1, std::memory_order_relaxed);
  }
};

std::uint64_t calls_made() { return channel.mailbox->urgent.load(std::memory_order_relaxed); }

// Whether no other thread has ever waited. One that has may need the core to end this one's wait.
bool waits_alone() {
  static std::atomic<int> threads = 0;
  [[gnu::tls_model("initial-exec")]] static thread_local bool is_counted = false;
  if (!std::exchange(is_counted, true)) ++threads;
  return threads.load(std::memory_order_relaxed) == 1;
}

// A worker that runs rounds takes the rank's calls only at their ends, unless it is woken.
void interrupt_round() {
  if (channel.worker->runs_rounds.load() && woke_worker_at.exchange(calls_made()) != calls_made())
    channel.worker->wake(channel.bell);
}

// Returns whether the core runs in rounds. Polling would then only take it from ranks with work.
bool begin_wait(bool can_wait_for_round) {
  if (!channel.page->pacing.crowded) return false;
  if (!Unhurried::is_this_thread()) {
    channel.mailbox->waits.fetch_add(1, std::memory_order_relaxed);
    if (!can_wait_for_round) interrupt_round();
  }
  return channel.worker->runs_rounds.load();
}

// Polls, and then sleeps, until `ready` or for kLongestSleep. A rank that expects early copies
// says in `least` how long it must poll.
template <class Ready>
void rest_until(std::uint32_t reason, Ready ready, Condition* condition = nullptr,
                Time least = 0s) {
  const Polling polling;
  const Waiting waiting(!channel.page->pacing.crowded && waits_alone() &&
                        reason == Mailbox::kForInput && condition == nullptr && least == 0s);
  const bool in_rounds = begin_wait(condition != nullptr && condition->can_wait_for_round());
  const auto comes_within = [&](Time limit) {
    for (Patience patience(limit); !ready();) {
      if (!patience.linger()) return false;
    }
    return true;
  };
  if (!in_rounds && comes_within(std::max(channel.page->pacing.poll_for, least))) return;
  std::atomic<std::uint32_t>& asleep = channel.mailbox->asleep;
  const std::uint32_t expected = asleep.fetch_or(reason) | reason;
  if (condition != nullptr) condition->before_sleep();
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (in_rounds ? ready() : comes_within(kLongestStore)) return;
  const Resting resting;
  futex_wait(asleep, expected, kLongestSleep);
}

// The deputy never polls, since the program needs the core.
template <class Ready>
void sleep_until(std::uint32_t reason, Ready ready) {
  const std::uint32_t expected = channel.mailbox->asleep.fetch_or(reason) | reason;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  // Only neighbours leave out the fence, and a short sleep bounds what that can cost.
  if (!ready()) futex_wait(channel.mailbox->asleep, expected, kLongestSleepOfDeputy);
}

void ask_for_backlog() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (channel.mailbox->backlog.load(std::memory_order_relaxed) != 0) call_engine();
}

void deliver_all() {
  starved = false;
  try {
    local_rings::deliver(*listeners.messages);
    while (!channel.inbox.empty()) {
      const wire::Record record = channel.inbox.front();
      if (deputy::is_this_thread && !wire::is_message(record.header.kind)) throw NoRoom();
      dispatch(record);
      channel.inbox.pop(record);
      channel.inbox.release();
    }
    if (early_copies::are_possible() && !deputy::is_this_thread) early_copies::deliver();
  } catch (const NoRoom&) {
    starved = true;
  }
}

bool handle_input() try {
  serve_delegations();
  if (handling && deputy::has_halted) {
    (void)std::signal(SIGSEGV, SIG_DFL);
    (void)std::raise(SIGSEGV);
  }
  if (handling) return false;
  const bool has_copy = early_copies::are_possible() && early_copies::any_unread();
  const bool from_engine = channel.inbox.refresh();
  if (!local_rings::any_unread() && !from_engine && !has_copy && !is_batch_end_owed) return false;
  end_idleness();
  handling = true;
  if (Entry::threaded) events.fetch_add(1);
  deliver_all();
  if (from_engine) ask_for_backlog();
  end_batch();
  return true;
} catch (const std::exception& cause) {
  die_of(cause);
}

// The same, for a caller that cannot go on without input.
bool demand_input() {
  if (!starved || handling) return handle_input();
  const auto progress = [] { return std::pair(channel.inbox.position(), local_rings::taken()); };
  const auto before = progress();
  const bool any = handle_input();
  if (starved && progress() == before) throw std::bad_alloc();
  return any;
}

// With threads, that is left to the end of the call, since it may give up the library's lock.
bool pass_safe_point() {
  if (!awaits_safe_point || Entry::threaded || handling) return false;
  awaits_safe_point = false;
  listeners.messages->on_safe_point();
  return true;
}

void rest(Condition* condition) {
  const std::uint64_t read = channel.inbox.position();
  const std::uint64_t seen = events.load(std::memory_order_relaxed);
  const auto ready = [&] {
    return (condition != nullptr && condition->holds()) || local_rings::any_unread() ||
           channel.mailbox->inbox.published.load(std::memory_order_relaxed) != read ||
           events.load(std::memory_order_relaxed) != seen ||
           channel.mailbox->delegations.need_owner();
  };
  const Time copies_until = early_copies::are_possible() ? early_copies::expected_until() : 0s;
  if (early_copies::are_possible()) early_copies::end_burst();
  const Absence absence;
  const BetweenSteps between_steps;
  // A condition is the neighbours' doing, for which the worker is not needed.
  const bool must_yield = condition != nullptr ? channel.page->pacing.crowded : shares_core();
  int looks = must_yield || (copies_until != Time{} && condition == nullptr) ? 0 : kQuickLooks;
  while (looks > 0 && !ready()) --looks;
  if (looks > 0) return;
  if (copies_until == Time{}) return rest_until(Mailbox::kForInput, ready, condition);
  rest_until(
      Mailbox::kForInput, [&] { return ready() || early_copies::may_have_unread(); }, condition,
      std::max<Time>(copies_until - read_clock(), 1us));
}

}  // namespace

void set_listener(Listener& listener) { listeners.messages = &listener; }
void set_window_listener(WindowListener& listener) { listeners.windows = &listener; }

bool poll() {
  const bool found_input = handle_input();
  return pass_safe_point() || found_input;
}

bool take_transfers() try {
  if (!channel.inbox.refresh() && !local_rings::any_unread()) return true;
  point("deputy_takes_input");
  handling = true;
  deliver_all();
  ask_for_backlog();
  end_batch();
  return !std::exchange(starved, false);
} catch (const std::exception& cause) {
  die_of(cause);
}

void await_transfers(std::uint64_t read) {
  sleep_until(Mailbox::kForInput, [&] {
    return channel.mailbox->inbox.published.load() != read || local_rings::any_unread();
  });
}

bool is_handling_input() { return handling; }

void poll_engine() {
  if (!handling && (channel.inbox.refresh() || is_batch_end_owed)) poll();
}

void news_made_here() {
  if (std::exchange(handling, true)) return;
  end_batch();
  wake_threads();
}

void poll_politely() {
  const bool found_input = demand_input();
  pass_safe_point();
  note_poll(found_input);
  if (!found_input) note_idle();
  if (found_input || (!shares_core() && !Entry::threaded)) return;
  const Absence absence;
  interrupt_round();
  channel.page->pacing.crowded ? yield_in_vain() : void(sched_yield());
}

void see_messages_off() {
  if (early_copies::are_possible()) early_copies::end_burst();
  if (channel.page->pacing.crowded || channel.outbox.is_read_up_to(channel.last_message_end))
    return;
  if (channel.worker->is_awake()) sched_yield();
}

void wait(Condition* condition) {
  bool in_vain = false;
  if (!demand_input() && !awaits_safe_point) {
    note_idle();
    rest(condition);
    if (is_idle_until_input && condition != nullptr && condition->holds()) end_idleness();
    in_vain = !handle_input();
  }
  // Time alone can end a nonblocking collective, whichever request the caller is looking at.
  if (std::exchange(awaits_safe_point, false) || in_vain) listeners.messages->on_safe_point();
}

void wake_threads() {
  if (!Entry::threaded) return;
  events.fetch_add(1);
  channel.mailbox->wake(Mailbox::kForInput);
}

void wait_for_engine(const std::function<bool()>& is_done) {
  while (deputy::is_this_thread && !is_done()) sleep_until(Mailbox::kForSpace, std::cref(is_done));
  for (; !is_done(); serve_delegations()) {
    rest_until(Mailbox::kForSpace,
               [&] { return is_done() || channel.mailbox->delegations.need_owner(); });
  }
}

void wait_for_space(std::size_t bytes) {
  hurry();
  wait_for_engine([&] { return channel.outbox.has_room(bytes); });
}

void wait_until_read() { wait_for_space(wire::Queue::kBytes); }

int await_done() {
  const std::uint64_t mine = dones_awaited++;
  wait_until([&] { return dones_received > mine; });
  return done_errors[mine % done_errors.size()];
}

void finalize() {
  is_finalizing = true;
  channel.mailbox->life_sign.withdraw();
  tell_engine(wire::Note{wire::Milestone::kFinalized});
  wait_until([] { return all_finalized || expelled(); }, undescribed);
}

void note_left() { tell_engine(wire::Note{wire::Milestone::kLeft}); }

}  // namespace tidelock::mpi::port
