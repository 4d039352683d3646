#include "mpi/checkpoint/checkpoint_call.hpp"

#include <mpi-ext.h>

#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/waiting.hpp"

namespace tidelock::mpi::checkpoint {
namespace {

// By call, of those that have not ended.
auto& results = *new std::map<ContextId, wire::CheckpointResult>;

void take_result(const wire::Record& record) {
  const auto result = record.as<wire::CheckpointResult>().value();
  if (const auto found = results.find(result.call); found != results.end()) found->second = result;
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

CheckpointCall::CheckpointCall(const wire::CheckpointCall& call) : id_(call.call) {
  port::listeners.checkpoints = take_result;
  results[id_] = {};
  port::tell_engine(call);
}

CheckpointCall::~CheckpointCall() { end(); }

void CheckpointCall::end() {
  const auto ended = results.extract(id_);
  if (!ended) return;
  const bool has_window = ended.mapped().outcome == wire::CheckpointOutcome::kNone;
  port::tell_engine(wire::CheckpointEnd{id_, has_window});
  if (has_window) port::await_done();
}

std::optional<wire::CheckpointOutcome> CheckpointCall::test(const Comm& members) {
  const wire::CheckpointOutcome outcome = results.at(id_).outcome;
  if (outcome != wire::CheckpointOutcome::kCaptured) return outcome;
  auto error = obstacle(&members);
  if (!error) return std::nullopt;
  end();
  throw *std::move(error);
}

wire::CheckpointResult CheckpointCall::await(const Comm* members) {
  const wire::CheckpointResult& result = results.at(id_);
  for (port::Waiting waiting; result.outcome == wire::CheckpointOutcome::kNone; port::wait()) {
    waiting.note([] { return port::Awaited{port::Activity::kCollective}; });
    if (auto error = obstacle(members)) {
      end();
      throw *std::move(error);
    }
  }
  return result;
}

}  // namespace tidelock::mpi::checkpoint
