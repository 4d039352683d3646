#include "protocol/mirror/sender.hpp"

#include "protocol/mirror/window_state.hpp"
#include "protocol/rma/operation.hpp"
#include "wire/mirror.hpp"

namespace tidelock::protocol::mirror {
namespace {

using wire::Kind;

// Fewer answers than this may stay with the holders until the next request.
constexpr Position kWorthANote = 4096;

std::uint64_t fetched_by(const wire::Record& record) {
  const auto header =
      record.header.kind == Kind::kOperation ? record.as<wire::Operation>() : std::nullopt;
  if (!header || !wire::reads(header->action)) return 0;
  Operation& operation = Operation::scratch();
  return operation.decode(record.body) ? operation.bytes() : 0;
}

}  // namespace

Rank Sender::target() const { return wire::kFirstMirror + id_; }

void Sender::follow(MachineId windows_host, Reign reign) {
  if (std::exchange(reign_, reign) == reign) return;
  to_ = windows_host;
  sent_ = requests_.begin();
  stamp_ = kLongAgo;
  is_busy_ = false;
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
      std::ranges::copy(from_rank.body, append(from_rank.header, fetched_by(from_rank)));
      return true;
    default:
      return from_rank.header.kind == Kind::kNudge;
  }
}

std::byte* Sender::append(const wire::Header& header, std::size_t fetched) {
  if (waiting_.empty() || waiting_.back().load >= kLoadStep) waiting_.emplace_back();
  const std::size_t bytes = wire::record_bytes(header.body_bytes);
  waiting_.back().load += bytes + fetched;
  return wire::start_record(waiting_.back().records.extend(bytes), header);
}

void Sender::receive(Bytes body) {
  const auto answers = wire::take<Answers>(body);
  if (!answers) return;
  requests_.drop_before(answers->taken);
  for (; !under_way_.empty() && under_way_.front().end <= answers->taken; under_way_.pop_front())
    load_ -= under_way_.front().load;
  stamp_ = answers->stamp;
  busy_share_ = answers->share;
  owes_note_ |= answers->wants_echo != 0;
  const Position end = answers->position + body.size();
  if (answers->position > heard_ || end <= heard_) return;
  body = body.last(end - std::exchange(heard_, end));
  while (const wire::Record record = wire::take_record(body)) {
    if (users.contains(record.header.destination))
      std::ranges::copy(record.body, host_.deliver(record.header));
  }
}

void Sender::flush(std::size_t machines) {
  sent_ = std::max(sent_, requests_.begin());
  const std::size_t equal_share = share_among(machines);
  if (!is_busy_) busy_share_ = 0;
  for (; !waiting_.empty() && load_ < std::max(equal_share, busy_share_); waiting_.pop_front()) {
    requests_.append(waiting_.front().records.view());
    under_way_.push_back({requests_.end(), waiting_.front().load});
    load_ += waiting_.front().load;
  }
  if (const bool is_busy = load_ >= equal_share; std::exchange(is_busy_, is_busy) != is_busy)
    post_.send(to_, id_, Demand{reign_, is_busy});
  while (std::exchange(owes_note_, false) || sent_ < requests_.end()) {
    const Requests note{reign_, sent_, told_heard_ = heard_, stamp_};
    post_.send(to_, id_, note, requests_.take_note(sent_, requests_.end()));
  }
}

bool Sender::tick() { return owes_note_ |= heard_ - told_heard_ >= kWorthANote; }

}  // namespace tidelock::protocol::mirror
