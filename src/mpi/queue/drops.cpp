#include "mpi/queue/drops.hpp"

#include <map>

#include "base/clock.hpp"
#include "mpi/checkpoint/task_names.hpp"
#include "mpi/core/error.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/waiting.hpp"
#include "protocol/timing.hpp"

namespace tidelock::mpi::queue {
namespace {

using checkpoint::CheckpointCall;
using checkpoint::Name;
using checkpoint::Outcome;

// Drops that are under way together share a commit of the catalog.
constexpr std::size_t kMostAtOnce = 256;

wire::CheckpointCall request(checkpoint::Task task, std::string_view name,
                             const wire::CheckpointClaim& claim) {
  return checkpoint::for_task(
      {.call = fresh_contexts(1), .task = task, .name = Name::of(name), .claim = claim});
}

// None until it has ended.
std::optional<Outcome> test(CheckpointCall& call) try {
  const std::optional<Outcome> outcome = call.test(comm_of(MPI_COMM_SELF));
  if (outcome == Outcome::kNone && !port::lost_majority() && !port::expelled()) return std::nullopt;
  return outcome.value_or(Outcome::kAbandoned);
} catch (const Error&) {
  return Outcome::kAbandoned;
}

template <class Result>
bool is_fault_of_disk(Result outcome) {
  return outcome == Result::kNoSpace || outcome == Result::kFileError;
}

}  // namespace

void drop_now(std::string_view queue, const std::set<protocol::queue::Task>& tasks,
              const wire::CheckpointClaim& claim) {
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
  to_forget_.push_back(task);
  sync_again_at_ = {};
  schedule();
  advance();
}

void Drops::advance() {
  forgetting_.remove_if([this](auto& each) {
    const std::optional<Outcome> outcome = test(each.second);
    const bool has_folder = port::channel.page->folder_job != 0;
    if (has_folder ? outcome.has_value() : outcome == Outcome::kDone)
      (has_folder ? unsynced_ : dropped_).push_back(each.first);
    return outcome.has_value();
  });
  if (const std::optional<wire::MirrorOutcome> outcome = sync_ ? sync_->test() : std::nullopt) {
    sync_.reset();
    for (const protocol::queue::Task task : std::exchange(syncing_, {})) {
      if (outcome == wire::MirrorOutcome::kDone) to_drop_.push_back(task);
      if (is_fault_of_disk(*outcome)) try_again_later(task);
    }
  }
  dropping_.remove_if([this](auto& each) {
    const std::optional<Outcome> outcome = test(each.second);
    if (outcome == Outcome::kDone) dropped_.push_back(each.first);
    if (outcome && is_fault_of_disk(*outcome)) try_again_later(each.first);
    return outcome.has_value();
  });
  start_calls(checkpoint::Task::kForget, to_forget_, forgetting_);
  start_calls(checkpoint::Task::kDrop, to_drop_, dropping_);
  if (!sync_ && !unsynced_.empty() && read_clock() >= sync_again_at_) {
    syncing_.swap(unsynced_);
    sync_.emplace(wire::MirrorTask::kSync, queue_);
  }
  if (is_idle() && unsynced_.empty()) unschedule();
}

void Drops::start_calls(checkpoint::Task what, Tasks& tasks, Calls& calls) const {
  for (; !tasks.empty() && calls.size() < kMostAtOnce; tasks.pop_back())
    calls.emplace_back(tasks.back(), request(what, checkpoint_name(queue_, tasks.back()), claim_));
}

void Drops::try_again_later(protocol::queue::Task task) {
  unsynced_.push_back(task);
  sync_again_at_ = read_clock() + timing::kWriteAgainAfter;
}

void Drops::await() {
  sync_again_at_ = {};
  advance();
  port::wait_until([this] { return is_idle(); },
                   [] { return port::Awaited{port::Activity::kCollective}; });
  unschedule();
}

}  // namespace tidelock::mpi::queue
