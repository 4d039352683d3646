// How a job gets its checkpoint folder, before any rank starts.
//
// The first machine puts a file there as soon as it is up, so that each other can tell that it sees
// the same folder. Once no earlier job lives, that file is renamed, and gives the job's number.
#pragma once

#include "engine/disk/disk_threads.hpp"
#include "launch/folder/folder_owner.hpp"

namespace tidelock::launch {

// For the first machine's agent. Throws UserError.
void begin_folder_claim(const Plan& plan);
// Undoes that, if the job has a folder and the engine was killed before it had taken it.
void abandon_folder_claim(const Plan& plan);
// For the agent of a host that joins the running job, and is the plan's last. Throws UserError.
void join_folder_claim(const Plan& plan);

class FolderClaim {
 public:
  // Blocks until the job has the folder. Throws std::runtime_error, with a message for the user.
  FolderClaim(const Plan& plan, MachineId self, const Say& say);

  // After the roll call, since until then the file may be that of an earlier run of this command.
  protocol::checkpoint::Disk& start_disk();
  // The job is over, so the next need not ask after it. It waits a second at most.
  void release();

 private:
  void take(const Say& say);
  void open_catalog(std::uint32_t job, const Say& say);
  void await_first_machine();
  // The highest that a file of this job's gives, or 0.
  std::uint32_t find_number();

  const Plan& plan_;
  const MachineId self_;
  const std::string token_;
  engine::Folder* folder_ = nullptr;  // these two last as long as the process
  engine::DiskThreads* disk_ = nullptr;
  Fd held_;
};

}  // namespace tidelock::launch
