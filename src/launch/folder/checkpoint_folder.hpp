// One machine's hold on the folder of `--checkpoint-dir`.
#pragma once

#include "launch/folder/folder_claim.hpp"
#include "protocol/checkpoint/disk.hpp"

namespace tidelock::launch {

class CheckpointFolder {
 public:
  // As for FolderClaim.
  CheckpointFolder(const Plan& plan, MachineId self, const Say& say);

  // After the roll call. The result lasts as long as the process.
  protocol::checkpoint::Disk& start_disk();
  void release() { claim_.release(); }

 private:
  const MachineId self_;
  const std::size_t slots_;
  FolderClaim claim_;
};

}  // namespace tidelock::launch
