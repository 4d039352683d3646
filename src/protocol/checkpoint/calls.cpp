#include "protocol/checkpoint/calls.hpp"

namespace tidelock::protocol::checkpoint {

bool Calls::begin(Rank rank, const wire::CheckpointCall& call, Window window) {
  const Join note{call.call, call.task, call.member,  call.members, window.size, call.step,
                  {},        rank,      call.excerpt, {},           call.claim};
  const auto [place, added] =
      calls_.try_emplace(call.call, Call{call.name, note, std::move(window.memory)});
  if (!added) return false;
  place->second.is_scattered = window.is_scattered;
  place->second.began = post_.now;
  place->second.is_offered = call.offer.machines != 0;
  place->second.join.claim.is_offer |= place->second.is_offered;
  if (call.task == Task::kRestore) place->second.restoring = post_.host.room().restore(window.size);
  if (call.veto != Outcome::kNone) {
    veto(call.call, call.veto);
  } else if (call.task == Task::kSync && post_.disk == nullptr) {
    veto(call.call, Outcome::kNoFolder);
  } else if (call.task == Task::kSave && call.in_background != 0) {
    return true;
  } else {
    join(place->second);
  }
  return false;
}

void Calls::veto(CallId id, Outcome outcome) {
  const auto found = calls_.find(id);
  if (found == calls_.end()) return;
  receive({{id, found->second.join.step, outcome}});
  join(found->second);
}

void Calls::join(Call& call) {
  call.joined_in = post_.term(call.name);
  post_.send(post_.registrar(call.name), call.name, call.join);
}

void Calls::end(CallId id) {
  const auto ended = calls_.extract(id);
  if (!ended || !ended.mapped().joined_in) return;
  post_.send(post_.registrar(ended.mapped().name), ended.mapped().name, Leave{id});
}

void Calls::end_all() {
  while (!calls_.empty()) end(calls_.begin()->first);
}

void Calls::receive(const Result& note) {
  const auto found = calls_.find(note.result.call);
  if (found == calls_.end() || found->second.join.outcome != Outcome::kNone) return;
  Call& call = found->second;
  if (note.result.outcome == Outcome::kCaptured) {
    if (call.is_offered && call.captured) post_.host.tell(call.join.rank, note.result);
    return;
  }
  wire::CheckpointResult result = note.result;
  // A successor starts the call again, perhaps after a save of another shape. kWrongSize would say
  // that no byte has changed, but the checkpoint that the call was reading is gone.
  if (call.written && result.outcome == Outcome::kWrongSize) result.outcome = Outcome::kMissing;
  call.join.outcome = result.outcome;
  result.has_written = call.written;
  call.join.step = result.step;
  call.join.facts = result.facts;
  call.memory.reset();
  call.captured.reset();
  call.claim.reset();
  call.restoring.reset();
  if (call.join.task == Task::kSave) {
    post_.host.save_ended({call.join.rank, call.name, result, post_.now - call.began,
                           call.join.member == 0, call.is_offered});
  }
  post_.host.tell(call.join.rank, result);
}

// An offer has no request by which the program could order later calls after it. So its rank goes
// on only once the registrar has it in line.
void Calls::note_captured(CallId id, Image copy, std::shared_ptr<Claim> claim) {
  Call& call = calls_.at(id);
  call.memory.reset();
  call.captured = std::move(copy);
  call.claim = std::move(claim);
  call.join.facts.pause_ns = std::max<std::int64_t>((post_.now - call.began).count(), 1);
  if (!call.is_offered) post_.host.tell(call.join.rank, {id, call.join.step, Outcome::kCaptured});
  join(call);
}

void Calls::go_on_uncaptured(CallId id) {
  Call& call = calls_.at(id);
  call.join.facts.pause_ns = Time::max().count();
  join(call);
}

const Image* Calls::captured(CallId id, std::int64_t size) const {
  const auto found = calls_.find(id);
  if (found == calls_.end()) return nullptr;
  const std::optional<Image>& copy = found->second.captured;
  return copy && copy->size == size ? &*copy : nullptr;
}

// A call that has its result joins too, since the registrar may not have told every member.
void Calls::machines_changed() {
  for (auto& [id, call] : calls_) {
    if (call.joined_in && call.joined_in != post_.term(call.name)) join(call);
  }
}

Memory* Calls::memory(CallId id, std::int64_t size) const {
  const auto found = calls_.find(id);
  return found == calls_.end() || found->second.join.size != size ? nullptr
                                                                  : found->second.memory.get();
}

Memory* Calls::memory_for(CallId id, const Stretch& stretch) const {
  const auto found = calls_.find(id);
  if (found == calls_.end() || stretch.begin < 0 || stretch.end < stretch.begin) return nullptr;
  const Call& call = found->second;
  return stretch.end - stretch.begin <= call.join.size ? call.memory.get() : nullptr;
}

}  // namespace tidelock::protocol::checkpoint
