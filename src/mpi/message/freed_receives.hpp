// Lets MPI_Finalize fill the receives whose requests the program has freed.
//
// A rank that has such a receive asks each possible sender whether it has sent all. A rank answers
// once it will start no more sends, and messages keep their order. So a receive that is unmatched
// after the answers never will be. A job without such receives sends nothing.
#pragma once

#include "base/ids.hpp"

namespace tidelock::mpi::message {

// Lasts as long as this rank starts no send: in MPI_Finalize, or while it waits as a spare.
class EndOfSends {
 public:
  EndOfSends();
  ~EndOfSends();
  EndOfSends(const EndOfSends&) = delete;
  EndOfSends& operator=(const EndOfSends&) = delete;
};

namespace freed_receives {

// Returns once each is filled, has failed or can never be matched. Needs an EndOfSends.
void complete();

void on_question(Rank source);
void on_answer(Rank source);

}  // namespace freed_receives
}  // namespace tidelock::mpi::message
