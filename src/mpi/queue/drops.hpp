// Drops the checkpoints of tasks that are done: from memory at once, and from the checkpoint folder
// once that has their results. No call but MPI_Finalize waits for either.
#pragma once

#include <list>
#include <set>
#include <string>

#include "mpi/checkpoint/checkpoint_call.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/rma/mirror_call.hpp"
#include "protocol/queue/checkpoint_names.hpp"

namespace tidelock::mpi::queue {

using protocol::queue::checkpoint_name;

// Drops these tasks' checkpoints from the memory and the folder, and waits for that. Throws Error.
// The `claim` says which queue of that name is meant: see protocol::checkpoint::Tenure.
void drop_now(std::string_view queue, const std::set<protocol::queue::Task>& tasks,
              const wire::CheckpointClaim& claim);

class Drops final : message::Task {
 public:
  using Tasks = std::vector<protocol::queue::Task>;

  Drops(std::string queue, Rank number) : queue_(std::move(queue)), claim_{.for_queue = number} {}

  void begin(protocol::queue::Task task);
  // Whatever the disk has refused gets one more try.
  void await();
  // Those whose drops have succeeded since the last call.
  Tasks take_dropped() { return std::exchange(dropped_, {}); }

 private:
  using Calls = std::list<std::pair<protocol::queue::Task, checkpoint::CheckpointCall>>;

  void advance() override;
  void start_calls(checkpoint::Task what, Tasks& tasks, Calls& calls) const;
  void try_again_later(protocol::queue::Task task);
  bool is_idle() const { return forgetting_.empty() && !sync_ && dropping_.empty(); }

  const std::string queue_;
  const wire::CheckpointClaim claim_;  // so that a late drop spares what is saved after the queue's
  Tasks to_forget_;
  Calls forgetting_;
  Tasks unsynced_;
  Time sync_again_at_{};  // after the disk has failed
  Tasks syncing_;         // their results were safe before `sync_` began
  std::optional<rma::MirrorCall> sync_;
  Tasks to_drop_;
  Calls dropping_;
  Tasks dropped_;
};

}  // namespace tidelock::mpi::queue
