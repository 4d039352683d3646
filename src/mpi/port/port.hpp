// A rank's connection to its machine's engine: messages out, messages and news in, and waiting.
// Everything here is called with the library lock held.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::mpi::port {

// Joins the job that the environment describes. Throws std::runtime_error if it cannot.
void attach();
// Says that this rank has finalized, and makes progress until every rank has finalized or failed.
void finalize();
// Says that no rank awaits anything more from this one, so that its end is no news to them.
void note_left();
// Ends the whole job. The launcher prints `reason` and exits with `status`. If this only follows
// another rank's death, the status is that death's.
[[noreturn]] void abort_job(int status, std::string_view reason, bool follows_death);

Rank my_rank();
// Its world has the ranks from world_start() on.
Rank world_start();
Rank world_size();
Rank ranks_so_far();  // of the job, in all worlds
// The ranks with which it could communicate, in order.
void for_each_in_family(const std::function<void(Rank)>& visit);
MachineId machine_of(Rank rank);
std::string machine_name();

// Messages. Those from one rank to another arrive once and in order, whatever happens to the
// network, until either fails. The engine queues without limit, so senders must bound what they
// have outstanding. A rank may send to itself.
inline constexpr std::size_t kMaxMessageBytes = 64 * 1024 + 128;

// A message of up to this size to a rank of the same machine waits in this rank's send pool, if
// there is room, and is then much quicker.
inline constexpr std::size_t kLongestInLocalRing = 16 * 1024 + 128;
bool is_neighbour(Rank rank);
bool send_pool_has_room();  // for a long series of them

// Returns 8-byte aligned space to fill. Never calls the listener, so a listener may send.
MutableBytes begin_message(Rank destination, std::size_t bytes);
void end_message();
// The engine sends them on this rank's core. So a blocking call ends with this, or they might lie
// in the outbox while the program computes.
void see_messages_off();

// What on_message() throws if it cannot keep the message, and has changed nothing. The message
// stays unread. A wait or a polite poll that can then take no input at all throws std::bad_alloc.
// The deputy gets it for any message that it must leave to the program's next call.
struct NoRoom {};

class Listener {
 public:
  // `payload` is 8-byte aligned and valid during the call. No method may wait.
  virtual void on_message(Rank source, Bytes payload) = 0;
  // See withdrawals.hpp. The first follows the offer at its receiver. The second is for its sender,
  // and follows any word of an earlier match.
  virtual void on_withdrawn(std::uint64_t offer) = 0;
  virtual void on_withdrawal_done(std::uint64_t offer, bool is_being_matched) = 0;
  // See kept_results.hpp. `body` is a wire::ResultPiece and its bytes.
  virtual void on_kept_result(Rank member, Bytes body) = 0;
  // failed(), cut_off(), expelled() or revoked() has changed.
  virtual void on_news() = 0;
  // Called after each batch of input, to advance whatever it unblocked.
  virtual void on_batch_end() = 0;
  // Called where the lock may be given up: after await_safe_point(), and after a wait in vain.
  virtual void on_safe_point() = 0;

 protected:
  ~Listener() = default;
};
void set_listener(Listener& listener);
// With threads: asks for on_safe_point(), at this thread's next wait or the end of its call.
void await_safe_point();

// Handles the input that has arrived. Returns whether there was any.
bool poll();
// The same, but only if the engine has sent something. Messages from neighbours may wait.
void poll_engine();
// For test and probe calls: polls, and lets others use the core if there was nothing.
void poll_politely();
// Something in shared memory that a rank may wait for. Neither method has the library lock.
class Condition {
 public:
  virtual bool holds() const = 0;
  // Asks for a message from whoever makes it hold.
  virtual void before_sleep() = 0;
  // Whether a worker that runs its core in rounds need not be woken for it.
  virtual bool can_wait_for_round() const { return false; }

 protected:
  ~Condition() = default;
};
// Handles input, after waiting up to half a second for some, or for `condition`. Other threads may
// enter the library meanwhile.
void wait(Condition* condition = nullptr);
// Makes other threads' wait() return, after this one completed something without input.
void wake_threads();

template <class Done>
void wait_until(Done done) {
  while (!done()) wait();
}

// What this rank has heard so far. Failure is final and never mistaken.
bool failed(Rank rank);
bool any_failed();  // of those with which it could communicate
// The failures in its family are numbered from 1, in the order heard.
std::uint32_t failures();
std::uint32_t failure_number(Rank rank);  // zero unless failed(rank)
Rank failed_rank(std::uint32_t number);
// The rank's machine has been silent for --expel-after, and this side has no majority to expel it.
bool cut_off(Rank rank);
bool lost_majority();  // some machine is cut off, whether or not it has ranks left
// This rank's own machine has been expelled.
bool expelled();

// Revokes a context here at once, and at every rank of the job even if this one then dies.
void revoke(ContextId context);
bool revoked(ContextId context);

// What the job's fate and exit status depend on.
void note_error_handler_set();   // the program chose a handler other than the fatal default
void note_window_handler_set();  // the same for a window, or an MPIX_Win_ call
void note_communication();       // the program is past the point at which handlers are usually set
void note_failure_noticed();     // the program got an MPIX_ error, or made a call for failures
void note_lost_contact();        // a call has failed for a silence, a cut or a pause

// Surrounds a call, and nests. It holds the library lock after enable_threads(). While
// there is work for the deputy, it keeps that out too.
void enable_threads();
class Entry {
 public:
  Entry() : is_nested_(is_inside) {
    is_inside = true;
    // Another thread's MPI_Initialized may have ended the count, after the deputy's last work.
    if (are_counted.load(std::memory_order_acquire)) [[unlikely]] {
      if (!is_nested_) enter();
    }
  }
  ~Entry() {
    if (is_counted) [[unlikely]] {
      if (!is_nested_) leave();
    }
    is_inside = is_nested_;
  }
  Entry(const Entry&) = delete;
  Entry& operator=(const Entry&) = delete;

  // From this thread's present call on.
  static void count_calls();
  // The threads that may have held the lock are not in the child.
  static void note_fork() { are_counted = is_counted = threaded = false; }

  static inline bool threaded = false;

 private:
  friend void enable_threads();
  friend void shut_out_other_threads();
  friend class Absence;
  friend class BetweenCalls;

  static void enter();
  static void leave();

  static inline std::atomic<bool> are_counted = false;
  [[gnu::tls_model("initial-exec")]] static inline thread_local bool is_counted = false;
  [[gnu::tls_model("initial-exec")]] static inline thread_local bool is_inside = false;

  const bool is_nested_;
};

}  // namespace tidelock::mpi::port
