// One machine's hold on the folder of `--checkpoint-dir`.
#pragma once

#include "engine/disk/disk_threads.hpp"
#include "launch/folder/folder_claim.hpp"

namespace tidelock::launch {

class CheckpointFolder {
 public:
  // As for FolderClaim.
  CheckpointFolder(const Plan& plan, MachineId self, const Say& say);

  // After the roll call. The result lasts as long as the process.
  protocol::checkpoint::Disk& start_disk();
  // For the first live machine of a majority, at each tick.
  void show_life(Time now);
  FolderClaim& claim() { return claim_; }
  void release() { claim_.release(); }

 private:
  const MachineId self_;
  const std::size_t slots_;
  FolderClaim& claim_;  // lasts as long as the process, since a disk thread may be stuck in it
  engine::DiskThreads* disk_ = nullptr;
  Time show_life_at_{};
  std::weak_ptr<void> showing_;  // expires once that is done
};

}  // namespace tidelock::launch
