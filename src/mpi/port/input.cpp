// Reads the inbox, and waits for it.
#include "base/patience.hpp"
#include "mpi/port/lanes.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/news.hpp"
#include "mpi/port/spare_core.hpp"
#include "mpi/port/threads.hpp"

namespace tidelock::mpi::port {
namespace {

using wire::Kind;
using wire::Mailbox;

constexpr Time kLongestSleep = 500ms;

std::atomic<std::uint64_t> local_completions = 0;
bool handling = false;
bool all_finalized = false;
std::uint64_t dones_awaited = 0;
std::uint64_t dones_received = 0;
std::array<int, 256> done_errors;  // one for each thread that may be waiting

void dispatch(const wire::Record& record) {
  const Kind kind = record.header.kind;
  if (kind == Kind::kMessage) {
    spread_news();
    listeners.messages->on_message(record.header.source, record.body);
    lanes::note_detour(record.header.source);
  } else if (wire::is_reply(kind) || kind == Kind::kRevoked) {
    spread_news();  // no reply may complete an epoch that earlier news has ended
    listeners.windows->on_reply(record);
  } else if (kind == Kind::kDone) {
    done_errors[dones_received++ % done_errors.size()] =
        static_cast<int>(record.as<wire::Done>().value().error);
  } else if (kind == Kind::kAllFinalized) {
    all_finalized = true;
  } else {
    hear(record);
    if (kind == Kind::kMachineChanged) spread_news();  // each change, since one may undo another
  }
}

void end_batch() {
  settle_news();
  spread_news();
  do {
    if (listeners.messages != nullptr) listeners.messages->on_batch_end();
  } while (spread_news());
  handling = false;
}

// Polls, and then sleeps, until `ready` or for kLongestSleep.
template <class Ready>
void rest_until(std::uint32_t reason, Ready ready) {
  Patience patience(channel.page->temper);
  while (!ready()) {
    offer_core();
    if (patience.linger()) continue;
    std::atomic<std::uint32_t>& asleep = channel.mailbox->asleep;
    const std::uint32_t expected = asleep.fetch_or(reason) | reason;
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (!ready()) futex_wait(asleep, expected, kLongestSleep);
    return;
  }
}

}  // namespace

void set_listener(Listener& listener) { listeners.messages = &listener; }
void set_window_listener(WindowListener& listener) { listeners.windows = &listener; }

bool poll() {
  if (handling) return false;
  const bool from_engine = channel.inbox.refresh();
  if (!lanes::refresh() && !from_engine) return false;
  handling = true;
  lanes::deliver(*listeners.messages);
  while (!channel.inbox.empty()) {
    const wire::Record record = channel.inbox.front();
    dispatch(record);
    channel.inbox.pop(record);
    channel.inbox.release();
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (channel.mailbox->backlog.load(std::memory_order_relaxed) != 0) ring();
  end_batch();
  return true;
}

void news_made_here() {
  if (std::exchange(handling, true)) return;
  end_batch();
  wake_threads();
}

void poll_politely() {
  if (poll() || (!channel.page->temper.crowded && !Entry::threaded)) return;
  const Absence absence;
  offer_core();
  sched_yield();
}

void wait() {
  if (poll()) return;
  const std::uint64_t read = channel.inbox.position() + lanes::bytes_read();
  const std::uint64_t completions = local_completions.load(std::memory_order_relaxed);
  {
    const Absence absence;
    rest_until(Mailbox::kForInput, [&] {
      return channel.mailbox->inbox.published.load(std::memory_order_relaxed) +
                     lanes::bytes_published() !=
                 read ||
             local_completions.load(std::memory_order_relaxed) != completions;
    });
  }
  poll();
}

void wake_threads() {
  if (!Entry::threaded) return;
  local_completions.fetch_add(1);
  channel.mailbox->wake(Mailbox::kForInput);
}

void wait_for_space(std::size_t bytes) {
  hurry();
  const auto has_room = [&] { return channel.outbox.has_room(bytes); };
  while (!has_room()) rest_until(Mailbox::kForSpace, has_room);
}

int await_done() {
  const std::uint64_t mine = dones_awaited++;
  wait_until([&] { return dones_received > mine; });
  return done_errors[mine % done_errors.size()];
}

void finalize() {
  tell_engine(wire::Note{wire::Milestone::kFinalized});
  wait_until([] { return all_finalized || expelled(); });
}

}  // namespace tidelock::mpi::port
