#include "mpi/file/turns.hpp"

#include "base/clock.hpp"
#include "mpi/collective/forms.hpp"
#include "mpi/file/first_error.hpp"
#include "mpi/file/guard.hpp"
#include "mpi/file/lock_check.hpp"
#include "mpi/file/share.hpp"

namespace tidelock::mpi::file {
namespace {

// News of a pause may outlast it, so ranks that answer within this are not taken for stopped.
constexpr Time kPromptAnswer = 400ms;

struct Meeting {
  void add(const Meeting& lower) {
    first_error.add(lower.first_error);
    turn = std::min(turn, lower.turn);
  }

  FirstError first_error;
  int turn;  // the lowest rank that has yet to make its change, or the communicator's size
};

// Returns whose turn it is.
int meet(Comm& comm, const FirstError& first_error, bool changes, Held& held) {
  Meeting meeting{first_error, changes ? comm.rank() : comm.size()};
  MPI_Request handle = collective::start(
      comm, [&](collective::Exchange& exchange) { return share(exchange, meeting); });
  const RequestPtr request = take_request(handle);
  const Time began = read_clock();
  port::wait_until([&] {
    if (request->check()) return true;
    if (held && must_let_go(*comm.group, began)) held.reset();
    return !held;
  });
  request->wait();
  port::see_messages_off();
  meeting.first_error.throw_if_bad(comm);
  return meeting.turn;
}

}  // namespace

bool must_let_go(const Group& group, Time waits_since) {
  if (read_clock() - waits_since < kPromptAnswer) return false;
  for (int rank = 0; rank < group.size(); ++rank) {
    if (is_stopped(group.job_rank(rank), Patience::kBounded)) return true;
  }
  return false;
}

void change_in_turns(Comm& comm, bool changes, const std::function<Held()>& lock,
                     const std::function<void()>& change) {
  FirstError first_error(comm);
  Held held;
  while (true) {
    const int turn = meet(comm, first_error, changes, held);
    if (turn == comm.size()) return;
    if (turn == comm.rank()) first_error.attempt([&] { held = lock(); });
    meet(comm, first_error, changes, held);
    first_error.attempt(refuse_if_replaced);
    meet(comm, first_error, changes, held);
    if (!held) continue;  // a rank that had to let go has the next turn too
    first_error.attempt(change);
    changes = false;
    held.reset();
  }
}

}  // namespace tidelock::mpi::file
