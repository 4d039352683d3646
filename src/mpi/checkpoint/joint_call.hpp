// A save or restore by the ranks of a communicator, of a window or of protected arrays. The
// checkpoint stores do the work. The ranks only check that they mean the same, and agree on the
// result.
#pragma once

#include "mpi/checkpoint/checkpoint_call.hpp"
#include "mpi/message/agreement.hpp"

namespace tidelock::mpi::checkpoint {

// A rank's right to the checkpoint of a task.
struct TaskRight {
  bool is_stale = false;    // at any rank, so a save succeeds and saves nothing
  std::uint64_t queue = 0;  // of which it is a task: see wire::CheckpointClaim
};

// Set by the queues. Every rank calls it for each save and restore, and one `is_first` among them.
inline TaskRight (*right_to_name)(std::string_view name, bool is_save, bool is_first) = nullptr;

class JointCall {
 public:
  // Returns once every survivor has its result, or has been captured. It throws the same class at
  // all of them, or at none.
  void run(const char* name);

  // What this rank asks for.
  wire::CheckpointCall request;
  // After run(). It is null if the save was discarded, and may end only once every rank has its
  // result.
  std::unique_ptr<CheckpointCall> call;
  wire::CheckpointResult result;

 protected:
  JointCall(Comm& comm, const wire::CheckpointCall& its_request)
      : request(its_request), comm_(comm) {}
  ~JointCall() = default;

  // Before the ranks meet. It may throw, and so may the next.
  virtual void prepare() = 0;
  // Once all have entered the call. It calls join().
  virtual void take_part() = 0;
  // Sets `call` and `result`.
  void join();
  // Throws unless the result is kDone, or is yet to come.
  void check_result() const;

 private:
  Comm& comm_;
};

void start_agreeing(Agreement& agreement, Comm& comm, const std::optional<Error>& error);
// Throws the same class at every survivor, or at none.
void check_agreed(const Agreement& agreement, const Comm& comm, const std::optional<Error>& error);

}  // namespace tidelock::mpi::checkpoint
