// The receiving half of the message protocol: delivery, accepting offers and returning credit.
#include "mpi/message/receiver.hpp"

#include <mpi-ext.h>

#include <algorithm>

#include "mpi/message/sender.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/latest_contexts.hpp"
#include "mpi/port/reserve.hpp"
#include "mpi/port/withdrawals.hpp"

namespace tidelock::mpi::message {

namespace {

Error abandoned() { return {MPI_ERR_OTHER, "the sender left the message for an error of its own"}; }

// Runs `match`, which tells the sender, unless the send has been cancelled. Returns whether it did.
template <class Match>
bool match_unless_withdrawn(const Notice& notice, Match match) {
  std::optional<port::Matching> matching;
  if (notice.wants_answer) {
    matching.emplace(notice.offer);
    if (port::is_withdrawn(notice.offer)) return false;
  }
  match();
  return true;
}

}  // namespace

template <class Use>
bool Receiver::take_arrival(const Envelope& wanted, Use use) {
  while (Arrival* arrival = matcher_.find_arrival(wanted)) {
    if (match_unless_withdrawn(*arrival, [&] { use(*arrival); })) return true;
    repay(*matcher_.take(*arrival));
  }
  return false;
}

void Receiver::start(Receive& receive) {
  const Route& route = receive.route_;
  // A message that arrived before its sender failed is still delivered.
  const auto receive_it = [&](Arrival& arrival) { deliver(receive, *matcher_.take(arrival)); };
  if (take_arrival(route.envelope, receive_it)) return;
  if (std::optional<Error> error = obstacle(route.envelope.context, route.peer)) {
    receive.fail(std::move(*error));
  } else {
    matcher_.post(receive);
  }
}

Arrival* Receiver::find(const Envelope& wanted) {
  while (Arrival* arrival = matcher_.find_arrival(wanted)) {
    if (!arrival->wants_answer || !port::is_withdrawn(arrival->offer)) return arrival;
    repay(*matcher_.take(*arrival));
  }
  return nullptr;
}

std::unique_ptr<Arrival> Receiver::claim(const Envelope& wanted) {
  std::unique_ptr<Arrival> claimed;
  take_arrival(wanted, [&](Arrival& arrival) {
    if (arrival.wants_answer) {
      claimed_.insert(arrival.offer);
      if (!port::failed(arrival.route.peer))
        send_frame(arrival.route.peer, StreamFrame{FrameKind::kClaimed, arrival.offer});
    }
    claimed = matcher_.take(arrival);
  });
  return claimed;
}

void Receiver::deliver_claimed(Receive& receive, const Arrival& arrival) {
  if (!arrival.wants_answer || claimed_.erase(arrival.offer) > 0) return deliver(receive, arrival);
  repay(arrival);
  receive.fail(abandoned());
}

void Receiver::deliver(Receive& receive, const Notice& notice) {
  receive.route_ = notice.route;
  receive.message_bytes_ = notice.bytes;
  receive.expected_ = std::min(notice.bytes, receive.cursor_.remaining());
  describe(receive.status, notice.route.envelope, receive.expected_);
  const auto take = [&](Bytes bytes) {
    receive.expected_ -= static_cast<std::int64_t>(receive.cursor_.unpack(receive.buffer_, bytes));
  };
  notice.spilled != nullptr ? notice.spilled->read(take) : take(notice.early);
  repay(notice);
  if (notice.wants_answer || notice.coming > 0) {
    accept(receive, notice);
  } else {
    finish(receive);
  }
}

void Receiver::forget(Receive& receive) {
  if (receive.link_.is_linked()) matcher_.unpost(receive);
  if (receive.id_ != 0) streams_.erase(std::exchange(receive.id_, 0));
}

std::vector<Receive*> Receiver::unfinished() {
  std::vector<Receive*> receives = matcher_.all_posted();
  for (const auto& [offer, receive] : streams_) receives.push_back(receive);
  return receives;
}

void Receiver::close_collective_channel(ContextId context, std::uint64_t first_tag) {
  closed_to_collectives_[context] = first_tag;
  drop_arrivals([this](const Arrival& arrival) { return unwanted(arrival.route.envelope); });
}

void Receiver::close(ContextId context, bool stragglers) {
  const bool had_broken = closed_to_collectives_.erase(context) > 0;
  if ((stragglers || had_broken) && !port::revoked(context)) {
    static port::LatestContexts latest;
    closed_.erase(latest.push(context));
    closed_.insert(context);
  }
  drop_arrivals([&](const Arrival& arrival) { return arrival.route.envelope.context == context; });
}

bool Receiver::dispose_of(const Notice& notice) {
  if (Receive* receive = matcher_.find_posted(notice.route.envelope)) {
    const auto receive_it = [&] {
      matcher_.unpost(*receive);
      deliver(*receive, notice);
    };
    if (!match_unless_withdrawn(notice, receive_it)) repay(notice);
    return true;
  }
  if (!unwanted(notice.route.envelope)) return false;
  repay(notice);
  return true;
}

void Receiver::on_notice(const Notice& notice) {
  if (dispose_of(notice)) return;
  try {
    auto arrival = std::make_unique<Arrival>(notice);
    if (notice.coming == 0 && notice.wants_answer) offers_.insert(*arrival);
    if (notice.coming == 0) return matcher_.keep(std::move(arrival));
    incomplete_[notice.route.peer] = std::move(arrival);
  } catch (const std::bad_alloc&) {
    throw port::NoRoom();
  }
}

// The offer keeps its place among the arrivals, and may be matched before all its bytes are here.
void Receiver::on_push(Rank source, const StreamFrame& frame) {
  const auto arrival = offers_.find(frame.id);
  if (arrival == offers_.end())
    return repay(source, FrameKind::kEagerCredit, eager_cost(frame.bytes));
  try {
    arrival->make_room(frame.bytes);
  } catch (const std::bad_alloc&) {
    throw port::NoRoom();
  }
  arrival->coming = frame.bytes;
  arrival->wants_answer = false;
  claimed_.erase(frame.id);
}

void Receiver::on_early(Rank source, const StreamFrame& frame, Bytes payload) {
  if (const auto pushed = offers_.find(frame.id); pushed != offers_.end()) {
    pushed->coming -= frame.bytes;
    return pushed->append(payload);
  }
  const auto found = incomplete_.find(source);
  if (found == incomplete_.end()) return fill(frame.id, payload);
  found->second->append(payload);
  if ((found->second->coming -= frame.bytes) > 0) return;
  std::unique_ptr<Arrival> arrival = std::move(incomplete_.extract(found).mapped());
  if (dispose_of(*arrival)) return;
  if (arrival->wants_answer) offers_.insert(*arrival);
  matcher_.keep(std::move(arrival));
}

void Receiver::drop_offer(std::uint64_t offer) {
  const auto arrival = offers_.find(offer);
  if (arrival != offers_.end() && arrival->is_unmatched()) repay(*matcher_.take(*arrival));
}

void Receiver::on_abandoned(const StreamFrame& frame) {
  drop_offer(frame.id);
  claimed_.erase(frame.id);
  if (const auto stream = streams_.find(frame.id); stream != streams_.end()) {
    stream->second->abort(abandoned());
  }
}

void Receiver::on_data(Rank source, const StreamFrame& frame, Bytes payload) {
  repay(source, FrameKind::kStreamCredit, frame.bytes);
  fill(frame.id, payload);
}

void Receiver::fill(std::uint64_t offer, Bytes payload) {
  const auto stream = streams_.find(offer);
  if (stream == streams_.end()) return;
  Receive& receive = *stream->second;
  receive.expected_ -= static_cast<std::int64_t>(receive.cursor_.unpack(receive.buffer_, payload));
  if (receive.expected_ == 0) {
    forget(receive);
    finish(receive);
  }
}

void Receiver::on_news() {
  std::erase_if(incomplete_, [](const auto& entry) { return port::failed(entry.first); });
  for (Receive* receive : unfinished()) {
    const Route& route = receive->route_;
    if (std::optional<Error> error = obstacle(route.envelope.context, route.peer)) {
      // A local ring can carry all the rest before the engine has brought the sender the news.
      if (receive->id_ != 0 && error->error_class() == MPIX_ERR_REVOKED) {
        send_frame(route.peer, StreamFrame{FrameKind::kStop, receive->id_});
      }
      receive->abort(std::move(*error));
    }
  }
  drop_arrivals([this](const Arrival& arrival) { return unwanted(arrival.route.envelope); });
}

void Receiver::finish(Receive& receive) {
  const std::int64_t bytes = receive.message_bytes_;
  if (status_bytes(receive.status) != bytes) {
    receive.fail(Error(MPI_ERR_TRUNCATE, "a message of {} bytes does not fit a buffer of {}", bytes,
                       status_bytes(receive.status)));
  } else if (!receive.type_->dense && !receive.cursor_.done() &&
             elements_in(*receive.type_, bytes) == MPI_UNDEFINED) {
    receive.fail(Error(MPI_ERR_TYPE, "a message of {} bytes ends inside an element", bytes));
  }
  receive.complete();
}

void Receiver::accept(Receive& receive, const Notice& notice) {
  if (std::optional<Error> error = obstacle(notice.route.envelope.context, notice.route.peer)) {
    return receive.fail(std::move(*error));
  }
  if (receive.type_->dense && !receive.shelter_ &&
      copy_loan(
          notice.route.peer, notice.loan,
          MutableBytes(byte_at(receive.buffer_, receive.type_->true_lb), receive.expected_))) {
    receive.expected_ = 0;
  }
  if (notice.wants_answer) {
    const std::int64_t rest = std::max<std::int64_t>(receive.expected_ - notice.coming, 0);
    const StreamFrame answer{FrameKind::kAccept, notice.offer, rest};
    // Programs expect their own receive to complete their own send without delay.
    if (notice.route.peer == port::my_rank()) {
      sender.on_accept(notice.route.peer, answer);
      port::wake_threads();
    } else {
      send_frame(notice.route.peer, answer);
      if (rest > 0) port::hurry();  // a deputy reads no early copies
    }
  }
  if (receive.expected_ == 0) return finish(receive);
  receive.id_ = notice.offer;
  port::without_fail([&] { streams_.emplace(notice.offer, &receive); });
}

bool Receiver::unwanted(const Envelope& envelope) const {
  return port::expelled() || port::revoked(envelope.context) ||
         closed_.contains(envelope.context) ||
         (envelope.channel == Channel::kCollective &&
          closed_to_collectives_.contains(envelope.context) &&
          envelope.tag >= closed_to_collectives_.at(envelope.context));
}

template <class Predicate>
std::int64_t Receiver::drop_arrivals(Predicate predicate) {
  const auto dropped = matcher_.take_if(predicate);
  for (const auto& arrival : dropped) repay(*arrival);
  return std::ssize(dropped);
}

void Receiver::repay(const Notice& notice) {
  const std::int64_t unasked =
      (notice.spilled != nullptr ? notice.spilled->size() : std::ssize(notice.early)) +
      notice.coming;
  if (notice.wants_answer && unasked == 0) return;
  repay(notice.route.peer, FrameKind::kEagerCredit, eager_cost(unasked));
}

void Receiver::repay(Rank peer, FrameKind kind, std::int64_t bytes) {
  Debt& debt = debts_[peer];
  std::int64_t& owed = kind == FrameKind::kEagerCredit ? debt.eager : debt.stream;
  owed += bytes;
  if (owed < kCreditLump) return;
  send_frame(peer, StreamFrame{kind, 0, std::exchange(owed, 0)});
  if (kind == FrameKind::kStreamCredit) port::hurry();
}

}  // namespace tidelock::mpi::message
