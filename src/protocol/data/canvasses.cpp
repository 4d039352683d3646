#include "protocol/data/canvasses.hpp"

namespace tidelock::protocol::data {

using Topic = wire::Canvass::Topic;

Canvasses::Canvasses(const Context& context, Handlers& handlers, const EndLog& ends,
                     LocalRanks& ranks, Router& router)
    : context_(context), ends_(ends), ranks_(ranks), router_(router) {
  handlers.for_rank.add(wire::Kind::kCanvass, std::bind_front(&Canvasses::answer, this));
  handlers.for_rank.add(wire::Kind::kCanvassAnswer, std::bind_front(&Canvasses::deliver, this));
}

void Canvasses::answer(Turn& turn, const wire::Record& request) {
  Bytes rest = request.body;
  const auto question = wire::take<wire::Canvass>(rest);
  if (!question) return;
  if (question->topic == Topic::kConfirmLocks) return deliver(turn, request);
  wire::CanvassAnswer answer{question->number};
  std::string text;
  if (question->topic == Topic::kLosers) {
    answer.value = context_.losers;
  } else {
    text = use_marks(*question, request.header.source, rest);
  }
  if (question->topic == Topic::kRemoveMark) return;
  if (sizeof answer + text.size() > wire::kMaxBodyBytes) text.clear(), answer.value = 1;
  const auto header = wire::header_for<wire::CanvassAnswer>(request.header.destination,
                                                            request.header.source, text.size());
  std::ranges::copy(std::as_bytes(std::span(text)), wire::put(router_.send(turn, header), answer));
  turn.stop_writing();
}

// The marks of a lost rank stay, since one that was expelled may wake and finish its write.
std::string Canvasses::use_marks(const wire::Canvass& question, Rank author, Bytes text) {
  const Marks::Mark mark{question.subject, std::string(wire::text_of(text)), author,
                         question.number};
  const std::lock_guard lock(mutex_);
  if (question.topic == Topic::kAddMark) marks_.add(mark);
  if (question.topic == Topic::kRemoveMark) marks_.remove(mark);
  if (question.topic != Topic::kListMarks) return {};
  return marks_.list(question.subject, [&](Rank rank) {
    return !(ends_.is_rank(rank) && ends_.is_fenced(rank)) &&
           !is_final(context_.state(context_.directory.machine_of(rank)));
  });
}

void Canvasses::deliver(Turn& turn, const wire::Record& record) {
  std::ranges::copy(record.body, ranks_.deliver(turn, record.header));
}

}  // namespace tidelock::protocol::data
