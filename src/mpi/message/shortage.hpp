// What a blocking call does when other messages, for which there is no memory, hold up its input.
//
// The program may repeat a call that gave MPI_ERR_NO_MEM, so such a call must have had no effect.
// Both finishing a transfer and taking it back need the peer's frames, which lie behind those
// messages. So for the rest of the call, messages are spilled.
#pragma once

#include <new>

#include "mpi/message/request.hpp"
#include "mpi/message/spill.hpp"
#include "mpi/port/reserve.hpp"

namespace tidelock::mpi::message {

// Runs `wait` to its end. If memory runs out, `at_shortage` comes before a second try.
// Spilled messages still need room for their envelopes. Without that it throws ReserveSpent.
template <class Wait, class Action = void (*)()>
void see_through(
    Wait wait, Action at_shortage = [] {}) {
  bool is_over = true;
  port::without_fail(wait, [&] {
    ++Spill::users;
    at_shortage();
    try {
      const port::PartOfReserve for_leaving;
      wait();
    } catch (const std::bad_alloc&) {
      is_over = false;
    }
    --Spill::users;
  });
  if (!is_over) throw port::ReserveSpent();
}

// `wait` waits for `transfer`. Gives MPI_ERR_NO_MEM only if that is sure never to be matched.
template <class Wait>
void complete_or_withdraw(Request& transfer, Wait wait) {
  see_through(wait, [&] { transfer.cancel(); });
  if (status_cancelled(transfer.status)) throw std::bad_alloc();
}

}  // namespace tidelock::mpi::message
