// Connects each local rank's ResultKeeper to that rank's records, and to those who ask it.
#pragma once

#include "protocol/data/outboxes.hpp"

namespace tidelock::protocol::data {

class KeptResults {
 public:
  KeptResults(const Context& context, Handlers& handlers, LocalRanks& ranks, Router& router,
              Outboxes& outboxes);

  // A NoteSeries or a ResultPiece from an outbox, which is locked. False if it is malformed.
  bool take(Turn& turn, const wire::Record& record);

 private:
  void ask(Turn& turn, const wire::Record& record);
  ResultKeeper::Send sender_for(Turn& turn, Rank member);

  const Context& context_;
  LocalRanks& ranks_;
  Router& router_;
  Outboxes& outboxes_;
};

}  // namespace tidelock::protocol::data
