// Runs one collective at one rank: starts the transfers that its routine asks for, and resumes the
// routine when they are done.
#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>

#include "mpi/collective/data.hpp"
#include "mpi/collective/routine.hpp"
#include "mpi/collective/watch.hpp"
#include "mpi/message/transfer.hpp"

namespace tidelock::mpi::collective {

// A peer is a rank of the local group, or remote(rank). Messages between two peers match in the
// order in which each side asks for them.
class Exchange {
 public:
  // Takes the communicator's next place in the order of collectives.
  // Only blocking ones use the shared buffer, since they alone run one at a time and in that order.
  enum class Form : std::uint8_t { kBlocking, kRequest };
  Exchange(Comm& comm, Form form);

  // For whoever drives the collective. It can be run again once it is finished.
  void begin(Routine routine);
  // Goes as far as it can without waiting. Returns whether the collective is finished.
  bool advance() noexcept;
  // Finishes it with an error, and tells the other ranks.
  void give_up(const Error& error);
  void give_up_for_memory(const char* reason);
  const std::optional<Error>& error() const { return error_; }
  port::Awaited awaited() const;
  // What it waits for besides input, if anything.
  port::Condition* condition() const { return awaits_shared_buffer_ ? shared_buffer_ : nullptr; }

  bool needs_program() const { return needs_program_; }

  // For the routine. The first is for one that runs the program's code, or does more than move and
  // combine data. It comes before any wait.
  void keep_to_calls() { needs_program_ = true; }
  const Comm& comm() const { return comm_; }
  std::uint64_t sequence() const { return sequence_; }
  const MachineGroups& machine_groups() const { return comm_.collectives->machine_groups; }
  int rank() const { return machine_groups().my_rank(); }
  SharedBuffer* shared_buffer() const { return shared_buffer_; }  // may be null
  SharedBuffer::Call call() const { return {static_cast<std::uint32_t>(sequence_), parts_}; }
  void set_parts(std::size_t parts) { parts_ = static_cast<std::uint32_t>(parts); }
  bool shares_network_step() const {
    return form_ == Form::kBlocking && comm_.collectives->shares_network_step;
  }
  // The peer that a rank of the remote group is. On an intracommunicator, the rank itself.
  int remote(int rank) const { return comm_.inter() ? comm_.size() + rank : rank; }

  void send(int peer, Bytes bytes);
  void receive(int peer, MutableBytes bytes);
  // These do nothing if there is no data, which both sides know.
  void send_some(int peer, Bytes bytes);
  void receive_some(int peer, MutableBytes bytes);
  void send_some(int peer, const Data& data);
  void receive_some(int peer, const Data& data);
  // A transfer from this rank to itself, done at once.
  void copy(const Data& to, const Data& from);

  // Returns whether an amount of data is as expected. If not, the call will end with an error, but
  // first goes on with empty messages, which pass the error to every rank that depends on this one.
  bool check_size(std::size_t actual, std::size_t expected);

  struct Round {
    bool await_ready() const { return exchange.collect(); }
    void await_suspend(std::coroutine_handle<> routine) const { exchange.resume_at_ = routine; }
    void await_resume() const {}
    Exchange& exchange;
  };
  // `co_await round()` waits for every transfer so far. It never returns if one fails.
  Round round() {
    awaits_sends_ = true;
    return {*this};
  }
  // The same for the receives alone. A round must follow before the sends' buffers end.
  Round receipts() {
    awaits_sends_ = false;
    return {*this};
  }
  // A round that also sees out the wait which has just been begun in the shared buffer.
  Round watch_shared_buffer() {
    awaits_shared_buffer_ = true;
    return round();
  }

 private:
  struct Incoming {
    std::unique_ptr<message::Receive> transfer;
    std::size_t expected = 0;
  };

  Rank job_rank(int peer) const;
  message::Send& next_send();
  message::Receive& next_receive(std::size_t expected);
  bool collect();
  void doom(const Error& error);
  void check_shared_buffer();

  Comm& comm_;
  Form form_;
  std::uint64_t sequence_;
  std::uint64_t runs_ = 0;
  std::uint32_t parts_ = 1;
  Watch watch_;
  SharedBuffer* shared_buffer_ = nullptr;
  bool awaits_shared_buffer_ = false;
  std::optional<Error> error_;
  bool doomed_ = false;  // `error_` is more than a wrong size
  bool awaits_sends_ = true;
  bool needs_program_ = false;
  std::coroutine_handle<> resume_at_;
  Routine routine_;
  // After the routine, so that they end before the buffers that it owns.
  boost::container::small_vector<std::unique_ptr<message::Send>, 16> sends_;
  boost::container::small_vector<Incoming, 16> receives_;
};

}  // namespace tidelock::mpi::collective
