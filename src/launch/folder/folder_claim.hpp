// How a job gets its checkpoint folder, or an ensemble its own, before any rank starts.
//
// The first machine puts a file there as soon as it is up, so that each other can tell that it sees
// the same folder. Once no earlier job lives, that file is renamed, and gives the job's number.
#pragma once

#include "launch/folder/folder_owner.hpp"

namespace tidelock::launch {

// These three do nothing in a job without such a folder.
// For the first machine's agent. Throws UserError.
void begin_folder_claim(const Plan& plan);
// Undoes that, if the engine was killed before it had taken it.
void abandon_folder_claim(const Plan& plan);
// For the agent of a host that joins the running job, and is the plan's last. Throws UserError.
void join_folder_claim(const Plan& plan);
// Whether a living job has the folder at `path`, if its lock can tell.
std::optional<bool> is_held(const std::string& path);

class FolderClaim {
 public:
  // What the first machine does with the folder.
  struct Use {
    // Higher than that of any job which has left something there.
    std::function<std::uint32_t(engine::Folder&)> draw_number;
    std::function<void(engine::Folder&, std::uint32_t number)> open;
  };

  // Blocks until the job has the folder. Throws std::runtime_error, with a message for the user.
  FolderClaim(const Plan& plan, MachineId self, const Say& say, const Use& use);

  engine::Folder& folder() const { return *folder_; }
  // Returns the job's number. It comes after the roll call, since until then the file may be that
  // of an earlier run of this command.
  std::uint32_t hold();
  // The job is over, so the next need not ask after it. It waits a second at most.
  void release();

 private:
  void take(const Say& say, const Use& use);
  void await_first_machine();
  // The highest that a file of this job's gives, or 0.
  std::uint32_t find_number();

  const Plan& plan_;
  const std::string token_;
  engine::Folder* folder_ = nullptr;  // lasts as long as the process
  std::uint32_t number_ = 0;
  Fd held_;
};

}  // namespace tidelock::launch
