// Sends each record on its way: to a local target, to a local rank, to a handler, or onto a link.
#pragma once

#include "protocol/data/handlers.hpp"
#include "protocol/data/links.hpp"
#include "protocol/data/local_ranks.hpp"

namespace tidelock::protocol::data {

class Router {
 public:
  Router(const Context& context, const Handlers& handlers, const EndLog& ends, Links& links,
         LocalRanks& ranks)
      : context_(context), handlers_(handlers), ends_(ends), links_(links), ranks_(ranks) {}

  // Acts on a record for one of this machine's ranks. Returns how many of the `following` records,
  // which came the same way, it has acted on too.
  std::size_t accept(Turn& turn, const wire::Record& record, Server::Arrival arrival,
                     Bytes following = {});
  // Space for a record's body. It is this thread's until it next takes or drops a lock.
  std::byte* send(Turn& turn, const wire::Header& header, Links::Haste haste = {});
  // From the engine to one of its own ranks.
  template <wire::Plain Body>
  void tell(Turn& turn, Rank rank, const Body& body) {
    wire::put(send(turn, wire::header_for<Body>(rank, rank)), body);
    turn.stop_writing();
  }
  // Acts on what the turn has sent to this engine itself.
  void accept_loopback(Turn& turn);

 private:
  const Context& context_;
  const Handlers& handlers_;
  const EndLog& ends_;
  Links& links_;
  LocalRanks& ranks_;
};

}  // namespace tidelock::protocol::data
