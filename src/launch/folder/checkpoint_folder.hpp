// One machine's hold on the folder of `--checkpoint-dir`.
#pragma once

#include "launch/folder/folder_claim.hpp"
#include "protocol/checkpoint/disk.hpp"

namespace tidelock::launch {

// For the first machine, before any save. Gives the number of names, unless the catalog is lost.
std::optional<std::size_t> open_catalog(const Say& say, const KeptSaves& saves,
                                        engine::Folder& folder, std::uint32_t job);
void keep_saves(protocol::checkpoint::Disk& disk, const KeptSaves& saves);
// At the job's end: whether the folder's path leads to one that lacks a save which was written.
bool has_lost_saves(protocol::checkpoint::Disk& disk);

class CheckpointFolder {
 public:
  // As for FolderClaim.
  CheckpointFolder(const Plan& plan, MachineId self, const Say& say);

  // After the roll call. The result lasts as long as the process.
  protocol::checkpoint::Disk& start_disk();
  // For the first live machine of a majority, at each tick.
  void show_life() { *leads_ = true; }
  FolderClaim& claim() { return claim_; }
  void release() { claim_.release(); }

 private:
  const MachineId self_;
  const std::size_t slots_;
  const KeptSaves saves_;
  FolderClaim& claim_;  // lasts as long as the process, since a thread may be stuck in it
  std::shared_ptr<std::atomic<bool>> leads_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace tidelock::launch
