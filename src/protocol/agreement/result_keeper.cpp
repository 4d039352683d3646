#include "protocol/agreement/result_keeper.hpp"

namespace tidelock::protocol {

using wire::ResultPiece;

void ResultKeeper::note(const wire::NoteSeries& note, const Send& send) {
  if (note.is_open != 0) {
    open_.try_emplace(note.name);
  } else if (const auto ended = open_.extract(note.name)) {
    for (const auto& [asker, round] : ended.mapped().askers) ask(asker, {note.name, round}, send);
  }
}

void ResultKeeper::keep(const ResultPiece& head, Bytes piece, const Send& send) {
  const auto found = open_.find(head.name);
  if (found == open_.end()) return;
  Series& series = found->second;
  if (series.latest.round != head.round) series.pieces.clear();
  series.latest = head;
  series.pieces.emplace_back(piece.begin(), piece.end());
  answer(series, send);
}

void ResultKeeper::ask(Rank asker, const wire::AskResult& question, const Send& send) {
  if (is_silent_) return;
  const auto found = open_.find(question.name);
  if (found == open_.end()) {
    // In the first round, the rank may just be late.
    if (question.round == 0) return;
    return send(asker, {question.name, question.round, ResultPiece::kSeriesForgotten}, {});
  }
  found->second.askers.emplace_back(asker, question.round);
  answer(found->second, send);
}

void ResultKeeper::fall_silent() {
  is_silent_ = true;
  open_.clear();
}

// A later round's result proves that the asker has since got the one that it wanted.
void ResultKeeper::answer(Series& series, const Send& send) {
  ResultPiece head = series.latest;
  if (head.place != ResultPiece::kLast) return;
  for (const auto& [asker, round] : series.askers) {
    if (round != head.round) continue;
    for (const auto& piece : series.pieces) {
      head.place = &piece == &series.pieces.back() ? ResultPiece::kLast : ResultPiece::kMoreFollow;
      send(asker, head, piece);
    }
  }
  std::erase_if(series.askers, [&](const auto& each) { return each.second <= head.round; });
}

}  // namespace tidelock::protocol
