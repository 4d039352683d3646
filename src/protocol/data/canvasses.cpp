#include "protocol/data/canvasses.hpp"

namespace tidelock::protocol::data {

using Topic = wire::Canvass::Topic;

Canvasses::Canvasses(const Context& context, Handlers& handlers, LocalRanks& ranks, Router& router)
    : context_(context), ranks_(ranks), router_(router) {
  handlers.for_rank.add(wire::Kind::kCanvass, std::bind_front(&Canvasses::answer, this));
  handlers.for_rank.add(wire::Kind::kCanvassAnswer, std::bind_front(&Canvasses::deliver, this));
}

void Canvasses::answer(Turn& turn, const wire::Record& request) {
  const auto question = request.as<wire::Canvass>();
  if (!question) return;
  const Rank rank = request.header.destination;
  const std::optional<std::uint64_t> value = value_for(rank, question->topic);
  if (!value) return deliver(turn, request);
  wire::put(router_.send(turn, wire::header_for<wire::CanvassAnswer>(rank, request.header.source)),
            wire::CanvassAnswer{question->number, *value});
  turn.stop_writing();
}

// None if only the rank can answer.
std::optional<std::uint64_t> Canvasses::value_for(Rank rank, Topic topic) {
  if (topic == Topic::kLosers) return context_.losers;
  const std::lock_guard lock(mutex_);
  if (topic == Topic::kConfirmLocks && !without_locks_.contains(rank)) return std::nullopt;
  if (topic == Topic::kHasNoLock) without_locks_.insert(rank);
  if (topic == Topic::kHasLock) without_locks_.erase(rank);
  if (topic == Topic::kMayLoseElsewhere) context_.losers |= wire::Canvass::bit_of(rank);
  return 0;
}

void Canvasses::deliver(Turn& turn, const wire::Record& record) {
  std::ranges::copy(record.body, ranks_.deliver(turn, record.header));
}

}  // namespace tidelock::protocol::data
