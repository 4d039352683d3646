#include "mpi/queue/drops.hpp"

#include <map>

#include "mpi/checkpoint/task_names.hpp"
#include "mpi/core/error.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/waiting.hpp"

namespace tidelock::mpi::queue {
namespace {

using checkpoint::CheckpointCall;
using checkpoint::Name;
using checkpoint::Outcome;

wire::CheckpointCall request(checkpoint::Task task, std::string_view name,
                             const wire::CheckpointClaim& claim) {
  return checkpoint::for_task(
      {.call = fresh_contexts(1), .task = task, .name = Name::of(name), .claim = claim});
}

// Whether it has succeeded, once it has ended.
std::optional<bool> test(CheckpointCall& call) try {
  const std::optional<Outcome> outcome = call.test(comm_of(MPI_COMM_SELF));
  if (outcome == Outcome::kNone && !port::lost_majority() && !port::expelled()) return std::nullopt;
  return outcome == Outcome::kDone;
} catch (const Error&) {
  return false;
}

}  // namespace

// Drops that are under way together share a commit of the catalog.
void drop_now(std::string_view queue, const std::set<protocol::queue::Task>& tasks,
              const wire::CheckpointClaim& claim) {
  constexpr std::size_t kMostAtOnce = 256;
  std::map<Name, CheckpointCall> calls;
  const auto await_all = [&] {
    for (auto& [name, call] : calls) checkpoint::check(call.await(nullptr).outcome, name);
    calls.clear();
  };
  for (const protocol::queue::Task task : tasks) {
    const std::string name = checkpoint_name(queue, task);
    if (name.size() > Name::kLongest) continue;
    checkpoint::await_results_of_saves(Name::of(name));
    calls.try_emplace(Name::of(name), request(checkpoint::Task::kDrop, name, claim));
    if (calls.size() == kMostAtOnce) await_all();
  }
  await_all();
}

void Drops::begin(protocol::queue::Task task) {
  const std::string name = checkpoint_name(queue_, task);
  if (name.size() > Name::kLongest) return dropped_.push_back(task);
  checkpoint::await_results_of_saves(Name::of(name));
  forgetting_.emplace_back(task, request(checkpoint::Task::kForget, name, claim_));
  schedule();
  advance();
}

void Drops::advance() {
  forgetting_.remove_if([this](auto& each) {
    const std::optional<bool> is_forgotten = test(each.second);
    const bool has_folder = port::channel.page->folder_job != 0;
    if (has_folder ? is_forgotten.has_value() : is_forgotten == true)
      (has_folder ? unsynced_ : dropped_).push_back(each.first);
    return is_forgotten.has_value();
  });
  if (const std::optional<wire::MirrorOutcome> outcome = sync_ ? sync_->test() : std::nullopt) {
    sync_.reset();
    if (outcome != wire::MirrorOutcome::kDone) syncing_.clear();
    for (const protocol::queue::Task task : std::exchange(syncing_, {}))
      dropping_.emplace_back(
          task, request(checkpoint::Task::kDrop, checkpoint_name(queue_, task), claim_));
  }
  if (!sync_ && !unsynced_.empty()) {
    syncing_.swap(unsynced_);
    sync_.emplace(wire::MirrorTask::kSync, queue_);
  }
  dropping_.remove_if([this](auto& each) {
    const std::optional<bool> is_dropped = test(each.second);
    if (is_dropped == true) dropped_.push_back(each.first);
    return is_dropped.has_value();
  });
  if (is_idle()) unschedule();
}

void Drops::await() const {
  port::wait_until([this] { return is_idle(); },
                   [] { return port::Awaited{port::Activity::kCollective}; });
}

}  // namespace tidelock::mpi::queue
