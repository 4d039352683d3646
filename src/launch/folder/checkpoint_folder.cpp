#include "launch/folder/checkpoint_folder.hpp"

#include "base/format.hpp"
#include "engine/disk/disk_threads.hpp"
#include "protocol/disk/catalog_writer.hpp"

namespace tidelock::launch {
namespace {

namespace disk = protocol::disk;
using disk::FileError;

void open_catalog(const Say& say, engine::Folder& folder, std::uint32_t job) {
  disk::CatalogWriter writer(folder, {job, 0});
  try {
    writer.open();
  } catch (const FileError& error) {
    const disk::Contents contents = read_contents(folder);
    if (contents.catalog || contents.is_new()) throw;
    return say(formatted(
        "{}{}; no checkpoint can be read from that folder or written to it", error.what(),
        error.code() == FileError::kUnmatched ? "" : ", and the other copy is no better"));
  }
  if (writer.catalog()->entries.empty()) {
    say(folder.path_of("") + " is new or empty, so there is no checkpoint to restore");
  }
}

}  // namespace

CheckpointFolder::CheckpointFolder(const Plan& plan, MachineId self, const Say& say)
    : self_(self),
      slots_(plan.hosts[self].planned_slots()),
      claim_(*new FolderClaim(plan, self, say,
                              {disk::next_job_number, std::bind_front(open_catalog, say)})) {}

protocol::checkpoint::Disk& CheckpointFolder::start_disk() {
  disk_ = new engine::DiskThreads(claim_.folder(), claim_.hold(), self_, slots_);
  return *disk_;
}

void CheckpointFolder::show_life(Time now) {
  if (now < show_life_at_ || !showing_.expired()) return;
  show_life_at_ = now + kConfirmEvery;
  const auto claim = std::make_shared<const FolderClaim*>(&claim_);
  showing_ = claim;
  disk_->start([claim] { (*claim)->show_life(); }, 0s);
}

}  // namespace tidelock::launch
