#include "mpi/checkpoint/checkpoint_call.hpp"

#include <mpi-ext.h>

#include "base/memory_limits.hpp"
#include "mpi/checkpoint/claims.hpp"
#include "mpi/checkpoint/task_names.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/account.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/teams.hpp"
#include "mpi/port/waiting.hpp"

namespace tidelock::mpi::checkpoint {
namespace {

struct Open {
  Name name;
  Task task{};
  std::optional<Time> goes_on_since;  // the program, beside a save
  wire::CheckpointResult result;
};

// Those that have not ended.
auto& calls = *new std::map<ContextId, Open>;

void take_result(const wire::Record& record) {
  const auto result = record.as<wire::CheckpointResult>().value();
  const auto found = calls.find(result.call);
  if (found == calls.end()) return;
  Open& call = found->second;
  call.result = result;
  const bool is_done = result.outcome == Outcome::kDone;
  if (call.task == Task::kSave && is_done)
    port::note_saved(call.name.text(), result.step,
                     call.goes_on_since ? read_clock() - *call.goes_on_since : 0s);
  if ((call.task == Task::kRestore || call.task == Task::kRead) && is_done)
    note_seen(call.name, result.facts.edition);
  if (call.task == Task::kRestore && (is_done || result.outcome == Outcome::kMissing))
    port::note_restored(call.name.text(), is_done ? result.step : -1, Time(result.facts.age_ns));
}

std::optional<Error> obstacle(const Comm* members) {
  if (auto error = message::obstacle(members ? members->context : kNoContext, message::kAnyPeer)) {
    return error;
  }
  if (members != nullptr && !members->failed().empty()) {
    return message::obstacle(members->context, members->failed().front());
  }
  // Any machine may hold a copy or a directory.
  if (!port::lost_majority()) return std::nullopt;
  return Error(MPIX_ERR_UNREACHABLE, "this machine is cut off, and has no majority");
}

}  // namespace

Name checked_name(const char* text) {
  const std::size_t length = text == nullptr ? 0 : strnlen(text, Name::kLongest + 1);
  if (length == 0 || length > Name::kLongest) {
    throw Error(MPI_ERR_ARG, "the name of a checkpoint has 1 to {} bytes", Name::kLongest);
  }
  return Name::of({text, length});
}

void check(Outcome outcome, const Name& name) {
  switch (outcome) {
    case Outcome::kDone:
    case Outcome::kDiscarded:
      return;
    case Outcome::kMissing:
      throw Error(MPIX_ERR_NO_CHECKPOINT, "there is no checkpoint '{}', or it is lost",
                  name.text());
    case Outcome::kWrongSize:
      throw Error(MPI_ERR_SIZE, "checkpoint '{}' has other ranks or sizes than this window",
                  name.text());
    case Outcome::kReported:
      throw Error(MPIX_ERR_LOCK_RECLAIMED, "a segment has an open report, so nothing was saved");
    case Outcome::kNoMemory:
      throw Error(MPI_ERR_NO_MEM, "a machine has too little memory for the copies of '{}'{}",
                  name.text(), memory_limits());
    case Outcome::kFault:
      throw Error(MPI_ERR_OTHER, "the memory of a segment is no longer mapped");
    case Outcome::kDenied:
      throw Error(MPI_ERR_OTHER,
                  "saving arrays in place needs process_vm_readv, which kernel.yama.ptrace_scope, "
                  "a seccomp filter or a set-user-ID program denies the engine");
    case Outcome::kRefused:
      throw Error(MPI_ERR_OTHER, "another rank could not lock its own segment");
    case Outcome::kNoFolder:
      throw Error(MPI_ERR_UNSUPPORTED_OPERATION, "the job was started without --checkpoint-dir");
    case Outcome::kNoSpace:
      throw Error(MPI_ERR_NO_SPACE, "the checkpoint folder has no room for '{}'", name.text());
    case Outcome::kFileError:
      throw Error(MPI_ERR_IO,
                  "the checkpoint folder has failed for '{}'; the job's messages say how",
                  name.text());
    default:
      throw Error(MPIX_ERR_UNREACHABLE, "a rank has given the call up");
  }
}

CheckpointCall::CheckpointCall(const wire::CheckpointCall& call) : id_(call.call) {
  port::listeners.checkpoints = take_result;
  calls[id_] = {call.name, call.task,
                call.in_background != 0 ? read_clock() : std::optional<Time>()};
  const bool is_joint = call.task == Task::kSave || call.task == Task::kRestore;
  port::tell_engine(is_joint ? call : for_known_owner(call));  // or else its ranks have agreed
}

CheckpointCall::~CheckpointCall() { end(); }

void CheckpointCall::end() {
  const auto ended = calls.extract(id_);
  if (!ended || wire::is_question(ended.mapped().task)) return;
  const bool has_window = ended.mapped().result.outcome == Outcome::kNone;
  port::tell_engine(wire::CheckpointEnd{id_, has_window, ended.mapped().task == Task::kReserve});
  if (has_window) port::await_done();
}

// The engine keeps no such call, and needs no word of its end.
void CheckpointCall::pass_on() { calls.erase(id_); }

std::optional<Outcome> CheckpointCall::test(const Comm& members) {
  const Outcome outcome = calls.at(id_).result.outcome;
  if (outcome != Outcome::kCaptured) return outcome;
  auto error = obstacle(&members);
  if (!error) return std::nullopt;
  end();
  throw *std::move(error);
}

wire::CheckpointResult CheckpointCall::await(const Comm* members) {
  const wire::CheckpointResult& result = calls.at(id_).result;
  for (port::Waiting waiting; result.outcome == Outcome::kNone; port::wait()) {
    waiting.note([] { return port::Awaited{port::Activity::kCollective}; });
    if (auto error = obstacle(members)) {
      end();
      throw *std::move(error);
    }
  }
  return result;
}

void await_results_of_saves(const std::optional<Name>& name) {
  const auto is_under_way = [&](const auto& each) {
    return each.second.result.outcome == Outcome::kCaptured &&
           name.value_or(each.second.name) == each.second.name;
  };
  port::wait_until([&] { return std::ranges::none_of(calls, is_under_way); },
                   [] { return port::Awaited{port::Activity::kCollective}; });
}

wire::CheckpointResult run_alone(wire::CheckpointCall call) {
  message::begin_call();
  await_results_of_saves(call.name);
  call.call = fresh_contexts(1);
  return CheckpointCall(call).await(nullptr);
}

}  // namespace tidelock::mpi::checkpoint
