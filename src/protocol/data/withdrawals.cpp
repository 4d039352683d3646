#include "protocol/data/withdrawals.hpp"

#include "wire/withdrawal.hpp"

namespace tidelock::protocol::data {

Withdrawals::Withdrawals(const Context& context, Handlers& handlers, LocalRanks& ranks,
                         Router& router, Outboxes& outboxes)
    : context_(context), ranks_(ranks), router_(router), outboxes_(outboxes) {
  handlers.for_rank.add(wire::Kind::kWithdrawOffer, std::bind_front(&Withdrawals::answer, this));
  handlers.for_rank.add(wire::Kind::kWithdrawalDone, std::bind_front(&Withdrawals::deliver, this));
}

void Withdrawals::answer(Turn& turn, const wire::Record& request) {
  const auto withdraw = request.as<wire::WithdrawOffer>();
  if (!withdraw) return;
  ranks_.leave(turn);
  LocalRank& receiver = ranks_.at(request.header.destination);
  const std::lock_guard lock(receiver.outbox_mutex);
  turn.start_writing(receiver.inbox_mutex);
  const bool is_barred = context_.host.outbox(receiver.rank).bar_from_matching(withdraw->offer);
  if (is_barred) deliver(turn, request);
  turn.stop_writing();
  outboxes_.drain_locked(turn, receiver, Reach::kEverything);
  const auto done =
      wire::header_for<wire::WithdrawalDone>(request.header.destination, request.header.source);
  wire::put(router_.send(turn, done), wire::WithdrawalDone{withdraw->offer, is_barred ? 0U : 1U});
  turn.stop_writing();
}

void Withdrawals::deliver(Turn& turn, const wire::Record& record) {
  std::ranges::copy(record.body, ranks_.deliver(turn, record.header));
}

}  // namespace tidelock::protocol::data
