#include "mpi/queue/queue.hpp"

#include <boost/scope_exit.hpp>
#include <cstring>

#include "base/point.hpp"
#include "mpi/checkpoint/claims.hpp"
#include "mpi/checkpoint/names.hpp"
#include "mpi/checkpoint/task_names.hpp"
#include "mpi/port/account.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/teams.hpp"
#include "mpi/port/worlds.hpp"
#include "mpi/state/offers.hpp"

namespace tidelock::mpi::queue {
namespace {

auto& queues = *new std::map<std::string, Queue, std::less<>>;

[[maybe_unused]] const bool kIsSet = (checkpoint::right_to_name = Queue::right_to) != nullptr;

// Whether this job has opened a queue of that name. In an ensemble that says nothing about a
// member's own names.
bool is_open_queue(std::string_view name) {
  using rma::MirrorCall;
  const auto finds = [&](MirrorCall::Task task) {
    return MirrorCall(task, name, wire::MirrorUse::kQueue).await() == MirrorCall::Outcome::kDone;
  };
  return !name.empty() && !port::is_in_ensemble() && finds(MirrorCall::Task::kPeek) &&
         finds(MirrorCall::Task::kFind);
}

}  // namespace

Queue::Connection::Connection(const std::string& name, std::optional<std::int64_t> bytes_if_new)
    : host(name, bytes_if_new),
      client(host, {port::my_rank(), protocol::queue::job_word(port::channel.page->folder_job),
                    first_seats(), port::team_count() > 0}) {}

Queue& Queue::named(const char* name) {
  constexpr std::size_t kLongest = wire::CheckpointName::kLongest;
  const std::size_t length = strnlen(name, kLongest + 1);
  if (length == 0 || length > kLongest)
    throw Error(MPI_ERR_ARG, "the name of a queue has 1 to {} bytes", kLongest);
  checkpoint::note_queue(name);
  checkpoint::is_name_of_task = [](std::string_view its) { return owner_of(its) != nullptr; };
  return queues.try_emplace(name, name).first->second;
}

bool Queue::use(std::optional<std::int64_t> bytes_if_new,
                const std::function<void(Client&)>& call) {
  const std::uint64_t turn = turns_begun_++;
  port::wait_until([&] { return turns_ended_ == turn; });
  BOOST_SCOPE_EXIT_ALL(this) {
    ++turns_ended_;
    port::wake_threads();
  };
  try {
    if (!connection_) connection_ = std::make_unique<Connection>(name_, bytes_if_new);
    connection_->host.check_news();
    call(connection_->client);
    return true;
  } catch (const protocol::queue::Refusal& refusal) {
    throw Error(MPI_ERR_ARG, "queue '{}' {}", name_, refusal.what());
  } catch (const Dropped&) {
    connection_->host.await_drops();
    std::exchange(connection_, nullptr)->host.close();
    return false;
  }
}

void Queue::use_existing(const std::function<void(Client&)>& call) {
  while (!use({}, call)) continue;
}

void Queue::settle_saves(const Group& with, bool are_wanted) const {
  if (held >= 0) state::settle_saves(checkpoint_name(name_, *held), with, are_wanted);
}

void Queue::end_task(const Group& with) {
  if (held >= 0) state::end_task(checkpoint_name(name_, *held), with);
  held.reset();
}

bool Queue::is_gone(Rank number) const {
  if (connection_ && this->number() == number) return false;  // or its next use will tell
  return rma::last_dropped(name_) >= number;
}

void Queue::note_taken(const Taken& taken, GroupPtr by) {
  port::note_between_tasks(name_);
  const bool has_ended = taken.task == Client::kNone;
  loop = has_ended ? std::nullopt : std::optional(taken.layout);
  if (has_ended && held == Client::kLast && taken.queue == held_from && port::team_count() > 0)
    return;  // until its team ends
  let_go(std::move(by));
  is_seated = !has_ended;
  if (has_ended) return;
  if (std::exchange(held_from, taken.queue) != taken.queue) given_up_.clear();
  held = taken.task;
  if (held >= 0) checkpoint::note_task(checkpoint_name(name_, *held));
  given_up_.erase(taken.task);
  has_checkpoint = taken.has_taken_over;
}

void Queue::note_missed_take(GroupPtr by) {
  has_missed_take_ = is_seated = true;
  let_go(std::move(by));
}

void Queue::let_go(GroupPtr next_taker) {
  if (held >= 0) given_up_.insert(*held);
  end_task(*next_taker);
  has_checkpoint = false;
  taker = std::move(next_taker);
}

void Queue::note_done(Task task, const Group& by, bool is_unseated) {
  if (held == task) end_task(by), port::note_between_tasks(name_);
  if (is_unseated) is_seated = false;
}

Queue* Queue::owner_of(std::string_view name) {
  const auto owner = protocol::queue::owner_of(name);
  const auto found = owner ? queues.find(owner->queue) : queues.end();
  return found != queues.end() ? &found->second : nullptr;
}

// A task's holder asks nobody, so that its saves never wait for the queue's host. The name's
// registrar knows whether its queue has been dropped. Anybody else's save is announced to the
// queue, even if none of its ranks has made a call on that.
checkpoint::TaskRight Queue::right_to(std::string_view name, bool is_save, bool is_first) {
  const auto owner = protocol::queue::owner_of(name);
  if (!owner || (owner_of(name) == nullptr && !(is_first && is_open_queue(owner->queue))))
    return {};
  Queue& queue = named(std::string(owner->queue).c_str());
  if (queue.held == owner->task) {
    queue.has_checkpoint = true;
    return {.queue = queue.held_from};
  }
  if (!is_save) return {};
  if (queue.has_given_up(owner->task) && rma::last_dropped(queue.name_) < queue.held_from)
    return {.is_stale = true};
  checkpoint::TaskRight right;
  const auto announce = [&](Client& client) {
    right = {.is_stale = !client.announce_save(owner->task), .queue = queue.number()};
  };
  std::optional<Error> no_such_task;
  attempt(no_such_task, [&] { queue.use_existing(announce); });
  return right;
}

// An error here means that this machine is out of the job, which frees the task too.
void Queue::leave_all() {
  for (auto& each : queues) {
    Queue& queue = each.second;
    const bool keeps_last = queue.held == Client::kLast && port::team_count() > 0;
    std::optional<Error> ignored;
    attempt(ignored, [&] {
      if (queue.is_seated && queue.taker && !keeps_last) {
        queue.settle_saves(*queue.taker, true);
        queue.use({}, [](Client& client) { client.release(taker_of({port::my_rank()})); });
      }
      if (!queue.connection_) return;
      queue.connection_->host.await_drops();
      if (queue.use({}, std::mem_fn(&Client::finish))) queue.connection_->host.close();
    });
  }
  point("queues_left");
  if (std::ranges::any_of(queues, [](const auto& each) { return each.second.has_missed_take_; }))
    announce_leaving();
}

}  // namespace tidelock::mpi::queue
