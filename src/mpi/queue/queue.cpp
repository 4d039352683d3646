#include "mpi/queue/queue.hpp"

#include <boost/scope_exit.hpp>
#include <cstring>

#include "base/point.hpp"
#include "mpi/checkpoint/claims.hpp"
#include "mpi/checkpoint/task_names.hpp"
#include "mpi/port/account.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/teams.hpp"
#include "mpi/state/offers.hpp"

namespace tidelock::mpi::queue {
namespace {

auto& queues = *new std::map<std::string, Queue, std::less<>>;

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
  checkpoint::right_to_name = right_to;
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
    given_up_.clear();
    return false;
  }
}

void Queue::use_existing(const std::function<void(Client&)>& call) {
  while (!use({}, call)) continue;
}

void Queue::settle_saves(bool are_wanted) const {
  if (held < 0) return;
  const std::string name = checkpoint_name(name_, *held);
  are_wanted ? state::settle_saves(name) : state::abandon_saves(name);
  checkpoint::await_results_of_saves(wire::CheckpointName::of(name));
}

void Queue::note_taken(std::optional<Task> task, GroupPtr by, bool may_have_checkpoint) {
  has_missed_take_ |= !task;
  if (task) port::note_between_tasks(name_);
  has_ended = task == Client::kNone;
  if (has_ended && held == Client::kLast && port::team_count() > 0) return;  // until its team ends
  if (held >= 0) given_up_.insert(*held);
  held = has_ended ? std::nullopt : task;
  if (held) given_up_.erase(*held);
  taker = std::move(by);
  is_seated = !has_ended;
  has_checkpoint = may_have_checkpoint;
}

void Queue::note_done(Task task, bool is_unseated) {
  if (held == task) held.reset(), port::note_between_tasks(name_);
  if (is_unseated) is_seated = false;
}

Queue* Queue::owner_of(std::string_view name) {
  const auto owner = protocol::queue::owner_of(name);
  const auto found = owner ? queues.find(owner->queue) : queues.end();
  return found != queues.end() ? &found->second : nullptr;
}

// A task's holder asks nobody, so that its saves never wait for the queue's host. The name's
// registrar knows whether its queue has been dropped.
checkpoint::TaskRight Queue::right_to(std::string_view name) {
  if (owner_of(name) == nullptr) return {};
  Queue& queue = *owner_of(name);
  const Task task = protocol::queue::owner_of(name)->task;
  if (queue.held == task) {
    queue.has_checkpoint = true;
    return {.queue = queue.held_from};
  }
  bool is_stale = false;
  std::optional<Error> no_such_task;
  attempt(no_such_task,
          [&] { queue.use_existing([&](Client& client) { is_stale = client.is_done(task); }); });
  return {.is_stale = is_stale || queue.given_up_.contains(task)};
}

// An error here means that this machine is out of the job, which frees the task too.
void Queue::leave_all() {
  for (auto& each : queues) {
    Queue& queue = each.second;
    const bool keeps_last = queue.held == Client::kLast && port::team_count() > 0;
    std::optional<Error> ignored;
    attempt(ignored, [&] {
      if (queue.is_seated && queue.taker && !keeps_last) {
        queue.settle_saves(true);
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
