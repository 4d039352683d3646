#include "protocol/checkpoint/calls.hpp"

namespace tidelock::protocol::checkpoint {

void Calls::begin(Rank rank, const wire::CheckpointCall& call, Window window) {
  const Join note{call.call,   call.task, call.member, call.members,
                  window.size, call.step, {},          rank};
  const auto [place, added] = calls_.try_emplace(
      call.call, Call{call.name, note, std::move(window.memory), call.in_background != 0});
  if (!added) return;
  if (call.veto != Outcome::kNone) receive({{call.call, call.step, call.veto}});
  if (call.task == Task::kSync && post_.disk == nullptr)
    receive({{call.call, 0, Outcome::kNoFolder}});
  join(place->second);
}

void Calls::join(Call& call) {
  call.registrar = post_.registrar(call.name);
  post_.send(call.registrar, call.name, call.join);
}

void Calls::end(CallId id) {
  if (const auto ended = calls_.extract(id)) {
    post_.send(ended.mapped().registrar, ended.mapped().name, Leave{id});
  }
}

void Calls::end_all() {
  while (!calls_.empty()) end(calls_.begin()->first);
}

void Calls::receive(const Result& note) {
  const auto found = calls_.find(note.result.call);
  if (found == calls_.end() || found->second.join.outcome != Outcome::kNone) return;
  Call& call = found->second;
  wire::CheckpointResult result = note.result;
  // A successor starts the call again, perhaps after a save of another shape. kWrongSize would say
  // that no byte has changed, but the checkpoint that the call was reading is gone.
  if (call.written && result.outcome == Outcome::kWrongSize) result.outcome = Outcome::kMissing;
  call.join.outcome = result.outcome;
  call.join.step = result.step;
  call.memory.reset();
  post_.host.tell(call.join.rank, result);
}

void Calls::note_captured(CallId id, std::shared_ptr<Memory> copy) {
  Call& call = calls_.at(id);
  call.memory = std::move(copy);
  post_.host.tell(call.join.rank, {id, call.join.step, Outcome::kCaptured});
}

// A call that has its result joins too, since the registrar may not have told every member.
void Calls::machines_changed() {
  for (auto& [id, call] : calls_) {
    if (post_.failed(call.registrar)) join(call);
  }
}

Memory* Calls::memory(CallId id, std::int64_t size) const {
  const auto found = calls_.find(id);
  return found == calls_.end() || found->second.join.size != size ? nullptr
                                                                  : found->second.memory.get();
}

}  // namespace tidelock::protocol::checkpoint
