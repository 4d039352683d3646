// Answers, in a local rank's place, a sender that takes back the offer of a message.
#pragma once

#include "protocol/data/outboxes.hpp"

namespace tidelock::protocol::data {

class Withdrawals {
 public:
  Withdrawals(const Context& context, Handlers& handlers, LocalRanks& ranks, Router& router,
              Outboxes& outboxes);

 private:
  void answer(Turn& turn, const wire::Record& request);
  void deliver(Turn& turn, const wire::Record& record);

  const Context& context_;
  LocalRanks& ranks_;
  Router& router_;
  Outboxes& outboxes_;
};

}  // namespace tidelock::protocol::data
