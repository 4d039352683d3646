#include "protocol/mirror/sender.hpp"

#include "protocol/mirror/window_state.hpp"
#include "wire/mirror.hpp"

namespace tidelock::protocol::mirror {
namespace {

using wire::Kind;

// Fewer answers than this may stay with the holders until the next request.
constexpr Position kWorthANote = 4096;

}  // namespace

Rank Sender::target() const { return wire::kFirstMirror + id_; }

void Sender::follow(MachineId windows_host, Reign reign) {
  if (std::exchange(reign_, reign) == reign) return;
  to_ = windows_host;
  sent_ = requests_.begin();
  stamp_ = kLongAgo;
}

// Three machines act on each record, so it is checked here, once.
bool Sender::take(const wire::Record& from_rank) {
  const Rank origin = from_rank.header.source;
  if (!users.contains(origin) || from_rank.body.size() > kLongestBody) return false;
  switch (from_rank.header.kind) {
    case Kind::kLock: {
      const auto lock = from_rank.as<wire::Lock>();
      if (!lock || lock->mode > wire::Mode::kShared) return false;
      say_of(origin, wire::Lock{.epoch = lock->epoch,
                                .window = kContext,
                                .seen = lock->seen,
                                .mode = lock->mode,
                                .far = 1,
                                .waives_question = lock->waives_question});
      return true;
    }
    case Kind::kQuery: {
      auto query = from_rank.as<wire::Query>();
      if (!query || query->topic > wire::Topic::kReports || query->address > wire::kLargestMirror)
        return false;
      query->window = kContext;
      say_of(origin, *query);
      return true;
    }
    case Kind::kMirrorCall: {
      const auto call = from_rank.as<wire::MirrorCall>();
      if (!call || call->task != wire::MirrorTask::kSync) return false;
      if (host_.has_folder()) {
        say_of(origin, *call);
      } else {
        wire::put(host_.deliver(wire::header_for<wire::MirrorResult>(origin, origin)),
                  wire::MirrorResult{call->call, wire::MirrorOutcome::kNoFolder});
      }
      return true;
    }
    case Kind::kOperation:
    case Kind::kSync:
    case Kind::kConfirm:
    case Kind::kRevokeDone:
      std::ranges::copy(from_rank.body, requests_.append(from_rank.header));
      return true;
    default:
      return from_rank.header.kind == Kind::kNudge;
  }
}

void Sender::receive(Bytes body) {
  const auto answers = wire::take<Answers>(body);
  if (!answers) return;
  requests_.drop_before(answers->taken);
  stamp_ = answers->stamp;
  owes_note_ |= answers->wants_echo != 0;
  const Position end = answers->position + body.size();
  if (answers->position > heard_ || end <= heard_) return;
  body = body.last(end - std::exchange(heard_, end));
  while (const wire::Record record = wire::take_record(body)) {
    if (users.contains(record.header.destination))
      std::ranges::copy(record.body, host_.deliver(record.header));
  }
}

void Sender::flush() {
  sent_ = std::max(sent_, requests_.begin());
  while (std::exchange(owes_note_, false) || sent_ < requests_.end()) {
    const Requests note{reign_, sent_, told_heard_ = heard_, stamp_};
    post_.send(to_, id_, note, requests_.take_note(sent_, requests_.end()));
  }
}

bool Sender::tick() { return owes_note_ |= heard_ - told_heard_ >= kWorthANote; }

}  // namespace tidelock::protocol::mirror
