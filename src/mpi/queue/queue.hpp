// What a rank knows of each queue that it has named. Only a rank that acts for its communicator
// opens the window.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "mpi/checkpoint/joint_call.hpp"
#include "mpi/core/error.hpp"
#include "mpi/core/group.hpp"
#include "mpi/queue/standings.hpp"
#include "mpi/queue/window_host.hpp"
#include "protocol/queue/client.hpp"

namespace tidelock::mpi::queue {

using protocol::queue::Client;
using protocol::queue::Task;

// What a take has given.
struct Taken {
  Task task = Client::kNone;
  bool has_taken_over = false;  // so the task may have a checkpoint
  Rank queue = 0;               // its number
  protocol::queue::Layout layout;
};

class Queue {
 public:
  // Throws MPI_ERR_ARG for a bad name.
  static Queue& named(const char* name);
  // For MPI_Finalize: lets go of undone tasks.
  static void leave_all();

  // See checkpoint::right_to_name.
  static checkpoint::TaskRight right_to(std::string_view name, bool is_save, bool is_first);

  explicit Queue(std::string name) : name_(std::move(name)) {}

  const std::string& name() const { return name_; }

  // Runs `call`, one thread at a time. Returns false if the queue has been dropped, so that the
  // next use finds what has its name by then.
  bool use(std::optional<std::int64_t> bytes_if_new, const std::function<void(Client&)>& call);
  // The same for a call that needs a queue to be there.
  void use_existing(const std::function<void(Client&)>& call);

  // Within such a call: see WindowHost.
  Rank number() const { return connection_->host.number(); }
  bool is_open() const { return connection_ != nullptr; }
  // Whether the queue with that number has been dropped, unless it is the one that is open here.
  bool is_gone(Rank number) const;

  // Waits until no save of this rank's can change the checkpoint of the task that it holds.
  void settle_saves(const Group& with, bool are_wanted) const;
  void note_taken(const Taken& taken, GroupPtr by);
  // It has failed here, and may have succeeded for the other ranks.
  void note_missed_take(GroupPtr by);
  void note_done(Task task, const Group& by, bool is_unseated);
  bool has_given_up(Task task) const { return given_up_.contains(task); }

  std::optional<Task> held;  // may be Client::kLast
  Rank held_from = 0;        // the number() of the queue that last gave it a task
  GroupPtr taker;
  bool is_seated = has_forerunner();  // it may be
  bool has_checkpoint = false;        // the task that it holds may
  // The sizes of that queue, until a take gives Client::kNone.
  std::optional<protocol::queue::Layout> loop;

 private:
  struct Connection {
    Connection(const std::string& name, std::optional<std::int64_t> bytes_if_new);

    WindowHost host;
    Client client;
  };

  static Queue* owner_of(std::string_view name);
  void end_task(const Group& with);
  void let_go(GroupPtr next_taker);

  const std::string name_;
  std::unique_ptr<Connection> connection_;
  std::uint64_t turns_begun_ = 0;  // by threads, which are served in order
  std::uint64_t turns_ended_ = 0;
  std::set<Task> given_up_;       // of the queue `held_from`
  bool has_missed_take_ = false;  // so that take's first rank may still be at work
};

}  // namespace tidelock::mpi::queue
