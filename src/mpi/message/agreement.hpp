// Agreement among the members of a communicator, which gives every survivor the same result
// whoever fails meanwhile. Without failures it takes one trip up a tree and one down.
#pragma once

#include <cstdint>

#include "mpi/comm/comm.hpp"
#include "mpi/message/request.hpp"
#include "protocol/agreement/ballot.hpp"
#include "wire/kept_result.hpp"

namespace tidelock::mpi {

using protocol::Ballot;
using protocol::Member;

// Collective, and works on a revoked communicator. In the result, `flags` is the AND over the
// survivors (and perhaps some who failed), and `failed` lists, as ranks of `comm.everyone`, at
// least all who failed before they took part. On return port::failed() holds for each of those,
// unless it is in MPI_Finalize or has freed the communicator.
// Throws only if a member is cut off or this rank is expelled.
Ballot agree(Comm& comm, std::uint64_t flags);

// The agreements on a communicator form series, and all members join a series' rounds in one order.
// Revoking the communicator ends every series but the first. The spares use the next three numbers.
inline constexpr std::uint64_t kRecoverySeries = 0;
inline constexpr std::uint64_t kCreationSeries = 1;

// One round, as a request.
class Agreement : public Request {
 public:
  ~Agreement() override;

  // `members` is `on.everyone`, or a part of it that has a series of its own.
  void start(Comm& on, std::uint64_t series, const GroupPtr& members, Ballot ballot);

  port::Awaited awaited() const override;
  void do_without(Rank finalized_peer) override;

  Ballot decision;
  std::uint64_t number = 0;  // of that in its series, from 1

 protected:
  // Uses `decision`, and may fail the request. It must not wait or throw.
  virtual void on_decision() {}

 private:
  friend class Series;
  class Series* series_ = nullptr;  // while it is unfinished
};

namespace agreements {

void on_frame(Rank source, Bytes frame);
void on_kept_result(Rank member, const wire::ResultPiece& head, Bytes whole);
void on_news();
// Forgets a communicator's decisions once every member has ended it and so cannot need them.
void retire(ContextId context);
// The same for one series, whose members all call this. It waits until they have, or cannot.
void conclude(ContextId context, std::uint64_t series);
// The same without waiting.
void close(ContextId context, std::uint64_t series, Agreement& last);

}  // namespace agreements
}  // namespace tidelock::mpi
