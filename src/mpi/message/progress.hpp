// Connects messages, agreements and background work to the port's input.
#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <cstdint>
#include <optional>

#include "mpi/core/group.hpp"
#include "mpi/port/grants.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi::message {

// For MPI_Init, after port::attach(): creates MPI_COMM_WORLD and MPI_COMM_SELF, and listens.
void start();
// For MPI_Finalize, before port::finalize() and while MPI calls still work: runs the delete
// callbacks of the attributes of MPI_COMM_SELF, and then of MPI_COMM_WORLD.
void finish();

// Counts the port's news, so that a wait on many requests can tell when to look at them all again.
inline std::uint64_t news_count = 0;

inline void (*on_context_end)(ContextId context) = nullptr;  // for the spares
inline void (*on_spares_frame)(Rank source, Bytes frame) = nullptr;
inline void (*on_new_ranks_frame)(Rank source, Bytes frame) = nullptr;
inline void (*on_offers_frame)(Rank source, Bytes frame) = nullptr;

namespace detail {
inline bool has_communicated = false;
}  // namespace detail

// Begins every call that communicates, other than on a window. One that is over at once must
// hear of failures and revocations too.
inline void begin_call() {
  if (!detail::has_communicated) [[unlikely]] {
    detail::has_communicated = true;
    port::note_communication();
  }
  port::await_grants();
  port::poll_engine();
}

// How long a collective waits for live members after another has failed, perhaps with its part
// done. Looks are at most half a second apart, so the wait ends within about two seconds.
inline constexpr Time kPatienceAfterFailure = 1600ms;

// The job rank of a member that is cut off and has not failed. Takes no time if nobody is.
std::optional<Rank> first_cut_off(const Group& group);

// Work that goes on while the program is in any MPI call, such as a nonblocking collective.
class Task : public boost::intrusive::list_base_hook<
                 boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // Called after each batch of input or news, between schedule() and unschedule() or destruction.
  // It may send and receive, and end any task, but must not wait or throw.
  virtual void advance() = 0;
  // Whether it only moves and combines data, and may do so between the program's calls.
  virtual bool suits_deputy() const { return false; }

  void schedule();
  // For one that may use a port::Callout. It is also advanced twice a second while a call waits.
  void schedule_with_callouts();
  void unschedule() { unlink(); }

 protected:
  ~Task() = default;
};

}  // namespace tidelock::mpi::message
