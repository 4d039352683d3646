#include "protocol/data/kept_results.hpp"

namespace tidelock::protocol::data {

KeptResults::KeptResults(const Context& context, Handlers& handlers, LocalRanks& ranks,
                         Router& router, Outboxes& outboxes)
    : context_(context), ranks_(ranks), router_(router), outboxes_(outboxes) {
  handlers.for_rank.add(wire::Kind::kAskResult, std::bind_front(&KeptResults::ask, this));
  handlers.for_rank.add(wire::Kind::kResultPiece, [this](Turn& turn, const wire::Record& record) {
    std::ranges::copy(record.body, ranks_.deliver(turn, record.header));
  });
}

bool KeptResults::take(Turn& turn, const wire::Record& record) {
  turn.follows_copies = true;  // likewise no reason for the worker to stay awake
  const Rank member = record.header.source;
  ResultKeeper& keeper = ranks_.at(member).results;
  if (record.header.kind == wire::Kind::kNoteSeries) {
    const auto note = record.as<wire::NoteSeries>();
    if (note) keeper.note(*note, sender_for(turn, member));
    return note.has_value();
  }
  Bytes piece = record.body;
  const auto head = wire::take<wire::ResultPiece>(piece);
  if (head) keeper.keep(*head, piece, sender_for(turn, member));
  return head.has_value();
}

void KeptResults::ask(Turn& turn, const wire::Record& record) {
  const auto question = record.as<wire::AskResult>();
  if (!question) return;
  ranks_.leave(turn);
  LocalRank& member = ranks_.at(record.header.destination);
  const std::lock_guard lock(member.outbox_mutex);
  outboxes_.drain_locked(turn, member, Reach::kEverything);
  member.results.ask(record.header.source, *question, sender_for(turn, member.rank));
}

// Pieces for a local asker go straight to its inbox, so that two threads' answers cannot mingle.
ResultKeeper::Send KeptResults::sender_for(Turn& turn, Rank member) {
  return [this, &turn, member](Rank asker, const wire::ResultPiece& head, Bytes piece) {
    const auto header = wire::header_for<wire::ResultPiece>(member, asker, piece.size());
    std::byte* body =
        context_.is_local(asker) ? ranks_.deliver(turn, header) : router_.send(turn, header);
    std::ranges::copy(piece, wire::put(body, head));
    turn.stop_writing();
  };
}

}  // namespace tidelock::protocol::data
