#include "mpi/rma/mirror_call.hpp"

#include <mpi-ext.h>

#include <map>

#include "mpi/port/news.hpp"
#include "mpi/rma/queries.hpp"

namespace tidelock::mpi::rma {
namespace {

using Name = wire::CheckpointName;

auto& open_calls = *new std::map<std::uint64_t, MirrorCall*>;
std::uint64_t calls = 0;

}  // namespace

MirrorCall::MirrorCall(Task task, std::string_view name, wire::MirrorUse use, Rank closed)
    : asked_{.call = ++calls, .use = use, .name = Name::of(name), .closed = closed} {
  if (name.empty() || name.size() > Name::kLongest) {
    throw Error(MPI_ERR_ARG, "the name of a mirrored window has 1 to {} bytes", Name::kLongest);
  }
  listen();
  open_calls[asked_.call] = this;
  ask(task);
}

MirrorCall::~MirrorCall() { open_calls.erase(asked_.call); }

// A sync must first find the window.
void MirrorCall::ask(Task task) {
  task_ = task;
  asked_.task = task == Task::kSync ? Task::kFind : task;
  outcome_.reset();
  port::tell_engine(asked_);
}

void MirrorCall::hear(const wire::MirrorResult& result) {
  const auto found = open_calls.find(result.call);
  if (found == open_calls.end() || found->second->outcome_) return;
  MirrorCall& call = *found->second;
  if (result.outcome == Outcome::kListed) return call.listed_.push_back(result.target);
  if (wire::is_mirror(result.target)) call.target_ = result.target;
  if (call.asked_.task == call.task_ || result.outcome != Outcome::kDone) {
    call.outcome_ = result.outcome;
    return;
  }
  call.asked_.task = call.task_;
  port::post(result.target, call.asked_);
  port::hurry();
}

std::optional<MirrorCall::Outcome> MirrorCall::test() const {
  if (outcome_) return outcome_;
  if (port::expelled() || port::lost_majority()) return Outcome::kCutOff;
  return target_ && port::lost(*target_) ? std::optional(Outcome::kLost) : std::nullopt;
}

MirrorCall::Outcome MirrorCall::await() const {
  port::wait_until([this] { return test().has_value(); }, port::undescribed);
  return *test();
}

void MirrorCall::check() const {
  const std::string_view name = asked_.name.text();
  switch (await()) {
    case Outcome::kDone:
    case Outcome::kListed:
      return;
    case Outcome::kMissing:
      throw Error(MPIX_ERR_NO_CHECKPOINT, "the job has nothing named '{}'", name);
    case Outcome::kLost:
      throw Error(MPIX_ERR_PROC_FAILED, "every copy of '{}' is lost", name);
    case Outcome::kOtherUse:
      throw Error(MPI_ERR_ARG, "'{}' is the name of a {}", name,
                  asked_.use == wire::MirrorUse::kQueue ? "mirrored window" : "queue");
    case Outcome::kNoFolder:
      throw Error(MPI_ERR_UNSUPPORTED_OPERATION, "the job was started without --checkpoint-dir");
    case Outcome::kNoSpace:
      throw Error(MPI_ERR_NO_SPACE, "the checkpoint folder has no room for '{}'", name);
    case Outcome::kFileError:
      throw Error(MPI_ERR_IO,
                  "the checkpoint folder has failed for '{}'; the job's messages say how", name);
    case Outcome::kCutOff:
      throw Error(MPIX_ERR_UNREACHABLE, "this machine is cut off from the job");
  }
}

std::uint64_t last_dropped(std::string_view window) {
  const MirrorCall latest(MirrorCall::Task::kPeek, window);
  const bool is_there = latest.await() == MirrorCall::Outcome::kDone;
  return latest.has_target() ? latest.target() - (is_there ? 1 : 0) : 0;
}

}  // namespace tidelock::mpi::rma
