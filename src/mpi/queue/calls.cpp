// The MPIX_Queue_ calls. The ranks of a communicator check that they mean the same, its first rank
// acts for all, and the others are told how that went.
#include <mpi-ext.h>

#include "base/point.hpp"
#include "mpi/binding/api.hpp"
#include "mpi/collective/collective.hpp"
#include "mpi/comm/comm.hpp"
#include "mpi/core/error_codes.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/flush.hpp"
#include "mpi/port/teams.hpp"
#include "mpi/port/waiting.hpp"
#include "mpi/queue/queue.hpp"
#include "mpi/state/offers.hpp"
#include "mpi/state/standstill.hpp"
#include "mpi/state/stopping.hpp"
#include "wire/checkpoint.hpp"

namespace tidelock::mpi::queue {
namespace {

using protocol::queue::Layout;
using protocol::queue::Taker;

static_assert(MPIX_TASK_NONE == Client::kNone && MPIX_TASK_LAST == Client::kLast);

// What one rank brings to a call, or all of them.
struct Wish {
  wire::CheckpointName name;
  std::array<std::int64_t, 2> numbers{};  // those of _take, or the task of _done and -1
  int error_class = MPI_SUCCESS;
  bool is_unanimous = true;
  bool any_seated = false;
  bool any_checkpoint = false;
  // These are about the task of _done, or the last one.
  bool any_holds = false;
  bool all_hold = false;
  Rank held_from = 0;
};

Wish combine(const Wish& lower, const Wish& higher) {
  Wish both = lower;
  if (both.error_class == MPI_SUCCESS) both.error_class = higher.error_class;
  both.is_unanimous &=
      higher.is_unanimous && lower.name == higher.name && lower.numbers == higher.numbers;
  both.any_seated |= higher.any_seated;
  both.any_checkpoint |= higher.any_checkpoint;
  both.any_holds |= higher.any_holds;
  both.all_hold &= higher.all_hold && lower.held_from == higher.held_from;
  both.held_from = std::max(lower.held_from, higher.held_from);
  return both;
}

// `prepare` fills in this rank's wish. If it throws anywhere, this does everywhere.
Wish meet(Comm& comm, const std::function<void(Wish&)>& prepare) {
  message::begin_call();
  Wish wish;
  std::optional<Error> error;
  attempt(error, [&] { prepare(wish); });
  if (error) wish.error_class = error->error_class();
  wish = collective::allreduce_value(comm, wish, combine);
  if (error) throw *std::move(error);
  if (wish.error_class != MPI_SUCCESS)
    throw Error(wish.error_class, "the call failed at another rank");
  if (!wish.is_unanimous) throw Error(MPI_ERR_ARG, "the ranks gave different names or numbers");
  return wish;
}

struct Outcome : Taken {
  int error_class = MPI_SUCCESS;
  std::array<char, 240> message{};

  void check() const {
    if (error_class != MPI_SUCCESS) throw Error(error_class, "{}", message.data());
  }
};

Outcome act_for_all(Comm& comm, const std::function<void(Outcome&)>& action) {
  Outcome outcome;
  std::optional<Error> error;
  if (comm.rank() == 0) attempt(error, [&] { action(outcome); });
  if (error) {
    outcome.error_class = error->error_class();
    error->message().copy(outcome.message.data(), outcome.message.size() - 1);
  }
  return collective::bcast_value(comm, outcome, 0);
}

void check_sizes(const Layout& layout) {
  check_count(layout.tasks);
  if (layout.result_bytes < 0)
    throw Error(MPI_ERR_ARG, "result_bytes {} is negative", layout.result_bytes);
  if (!layout.fits(first_seats())) {
    throw Error(MPI_ERR_SIZE, "{} tasks with results of {} bytes do not fit into a queue's {} MiB",
                layout.tasks, layout.result_bytes, Layout::kMostBytes >> 20);
  }
}

// The other ranks of a taker that waits must not be kept from repairing it.
void check_whole(const Comm& comm) {
  const Rank peer = comm.failed().empty() ? message::kAnyPeer : comm.failed().front();
  if (auto error = message::obstacle(comm.context, peer)) throw *std::move(error);
}

// `number` is that of the queue which the take has found.
Client::Past past_of(const Wish& wish, Rank number) {
  // Without teams, a taker that has lost a rank meanwhile may not have done the last task.
  const bool had_last = port::team_count() > 0 ? wish.any_holds : wish.all_hold;
  if (had_last && wish.held_from == number) return Client::Past::kHadLast;
  return wish.any_seated ? Client::Past::kSeated : Client::Past::kUnseated;
}

// A loop over a queue ends when that is dropped, and so does a take that is under way. Any other
// take is meant for whichever queue has the name now.
void take_for(Comm& comm, Queue& queue, const Wish& wish, const Layout& layout, Outcome& outcome) {
  const Taker taker = taker_of(comm.group->members());
  const std::int64_t bytes = layout.seat(first_seats());
  const bool is_in_loop = queue.loop == layout;
  if (is_in_loop && queue.is_gone(queue.held_from)) return;
  std::optional<Task> task;
  bool is_waiting = false;
  const auto look = [&](Client& client) {
    if (is_waiting && !client.has_news()) return;
    outcome.queue = queue.number();
    task = client.take(taker, is_waiting ? Client::Past::kUnseated : past_of(wish, outcome.queue),
                       layout);
    outcome.has_taken_over = client.has_taken_over();
  };
  const bool may_be_outdated = !is_in_loop && queue.is_open();
  if (!queue.use(bytes, look) && !(may_be_outdated && queue.use(bytes, look))) return;
  is_waiting = true;
  port::Waiting waiting;
  for (int round = 0; !task; ++round) {
    point("queue_waits");
    back_off(round, first_seats() / comm.size());
    waiting.note([] { return port::Awaited{port::Activity::kRequest}; });
    check_whole(comm);
    state::stand_still_between_tasks(false);
    if (!queue.use(bytes, look)) return;
  }
  outcome.task = *task;
}

Task take(Comm& comm, const char* name, const Layout& layout) {
  Queue* queue = nullptr;
  try {
    const Wish wish = meet(comm, [&](Wish& own) {
      queue = &Queue::named(name);
      check_sizes(layout);
      queue->settle_saves(*comm.group, true);
      own = {.name = wire::CheckpointName::of(name),
             .numbers = {layout.tasks, layout.result_bytes}};
      own.any_seated = queue->is_seated;
      own.any_holds = queue->held == Client::kLast;
      own.held_from = own.any_holds ? queue->held_from : 0;
      own.all_hold = own.any_holds && queue->taker->compare(*comm.group) != MPI_UNEQUAL;
    });
    Outcome outcome =
        act_for_all(comm, [&](Outcome& own) { take_for(comm, *queue, wish, layout, own); });
    outcome.check();
    outcome.layout = layout;
    queue->note_taken(outcome, comm.group);
    return outcome.task;
  } catch (const Error& error) {
    if (queue != nullptr && is_fault_class(error.error_class()))
      queue->note_missed_take(comm.group);
    throw;
  }
}

void done(Comm& comm, const char* name, Task task, const void* result) {
  const Wish wish = meet(comm, [&](Wish& own) {
    port::flush_output();
    const Queue& queue = Queue::named(name);
    own = {.name = wire::CheckpointName::of(name), .numbers = {task, -1}};
    own.all_hold = queue.held == task;
    own.any_checkpoint = !own.all_hold || queue.has_checkpoint;
    if (own.all_hold || (queue.loop && queue.has_given_up(task))) own.held_from = queue.held_from;
    if (own.all_hold) queue.settle_saves(*comm.group, false);
  });
  if (task == Client::kLast && wish.all_hold) return;
  Queue& queue = Queue::named(name);
  const auto record = [&](Client& client) {
    if (wish.held_from != 0 && wish.held_from != queue.number()) return;  // it was dropped
    const auto bytes = static_cast<std::size_t>(client.header_with(task).result_bytes());
    if (result == nullptr && bytes > 0)
      throw Error(MPI_ERR_ARG, "queue '{}' needs a result of {} bytes", name, bytes);
    const Taker holders = wish.all_hold ? taker_of(comm.group->members()) : Taker{};
    if (client.record(task, {static_cast<const std::byte*>(result), bytes}, holders,
                      wish.any_checkpoint))
      port::note_progress();
  };
  act_for_all(comm, [&](Outcome& /*outcome*/) { queue.use_existing(record); }).check();
  queue.note_done(task, *comm.group, wish.all_hold);
}

}  // namespace
}  // namespace tidelock::mpi::queue

namespace tidelock::api {

using mpi::queue::Client;
using mpi::queue::Queue;

void Queue_take(MPI_Comm comm, const char* name, MPI_Count tasks, int result_bytes,
                MPI_Count* task) {
  *task = MPIX_TASK_NONE;  // so that a loop that ignores errors ends
  mpi::state::await_leave_to_take();
  *task = mpi::queue::take(mpi::intracomm_of(comm), name, {tasks, result_bytes});
}

void Queue_done(MPI_Comm comm, const char* name, MPI_Count task, const void* result) {
  mpi::queue::done(mpi::intracomm_of(comm), name, task, result);
}

void Queue_result(const char* name, MPI_Count task, void* result, int* is_done) {
  mpi::message::begin_call();
  mpi::state::enlist();
  Queue::named(name).use_existing([&](Client& client) {
    const auto bytes = static_cast<std::size_t>(client.header_with(task).result_bytes());
    *is_done =
        client.read_result(task, {static_cast<std::byte*>(result), result != nullptr ? bytes : 0});
  });
}

void Queue_info(const char* name, MPI_Count* tasks, int* result_bytes) {
  mpi::message::begin_call();
  Queue::named(name).use_existing([&](Client& client) {
    const protocol::queue::Header& header = client.header();
    *tasks = header.tasks();
    *result_bytes = static_cast<int>(header.result_bytes());
  });
}

}  // namespace tidelock::api
