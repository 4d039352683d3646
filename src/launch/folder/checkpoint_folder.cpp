#include "launch/folder/checkpoint_folder.hpp"

#include <thread>

#include "base/format.hpp"
#include "engine/disk/disk_threads.hpp"
#include "launch/link/json.hpp"
#include "launch/system/patience.hpp"
#include "launch/watch/words.hpp"
#include "protocol/disk/catalog_writer.hpp"

namespace tidelock::launch {
namespace {

namespace disk = protocol::disk;
using disk::FileError;

// With FolderClaim::release(), less than an agent gives its engine once the job is over.
constexpr Time kLastLook = 2s;

void tell_of_going_back(const Say& say, const disk::Catalog& catalog, std::uint32_t job,
                        std::int64_t step) {
  Strings lacking;
  for (const auto& [name, saves] : catalog.entries) {
    if (catalog.to_restore(name, job, step) == nullptr) lacking.push_back(to_text(name.text()));
  }
  if (lacking.empty()) return;
  say(formatted("the folder keeps no save of {} below step {}, so there is none to restore",
                list_names(lacking), step));
}

void open_folder(const Say& say, const KeptSaves& saves, engine::Folder& folder,
                 std::uint32_t job) {
  if (open_catalog(say, saves, folder, job) == 0)
    say(folder.path_of("") + " is new or empty, so there is no checkpoint to restore");
}

}  // namespace

std::optional<std::size_t> open_catalog(const Say& say, const KeptSaves& saves,
                                        engine::Folder& folder, std::uint32_t job) {
  disk::CatalogWriter writer(folder, {job, 0});
  try {
    writer.open();
  } catch (const FileError& error) {
    const disk::Contents contents = read_contents(folder);
    if (contents.catalog || contents.is_new()) throw;
    say(formatted(
        "{}{}; no checkpoint can be read from that folder or written to it", error.what(),
        error.code() == FileError::kUnmatched ? "" : ", and the other copy is no better"));
    return std::nullopt;
  }
  if (saves.restore_before >= 0)
    tell_of_going_back(say, *writer.catalog(), job, saves.restore_before);
  const auto& images = writer.catalog()->images;
  const std::size_t names =
      writer.catalog()->entries.size() +
      std::ranges::count_if(images, [](const auto& each) { return !each.second.is_drop(); });
  try {
    if (!images.empty() && !writer.catalog()->lists_images) writer.commit({});
  } catch (const FileError&) {
    // They can still be read, and the next catalog will list them.
  }
  return names;
}

void keep_saves(protocol::checkpoint::Disk& disk, const KeptSaves& saves) {
  disk.keep = saves.keep;
  if (saves.restore_before >= 0) disk.restore_before = saves.restore_before;
}

CheckpointFolder::CheckpointFolder(const Plan& plan, MachineId self, const Say& say)
    : self_(self),
      slots_(plan.hosts[self].planned_slots()),
      saves_(plan.saves),
      claim_(*new FolderClaim(
          plan, self, say, {disk::next_job_number, std::bind_front(open_folder, say, saves_)})) {}

protocol::checkpoint::Disk& CheckpointFolder::start_disk() {
  auto* disk = new engine::DiskThreads(claim_.folder(), claim_.hold(), self_, slots_);
  disk->owner_file = claim_.own_file();
  keep_saves(*disk, saves_);
  // The disk's own threads may all be busy with a restore.
  std::thread([&claim = claim_, leads = leads_] {
    for (;; std::this_thread::sleep_for(kConfirmEvery)) {
      if (leads->exchange(false)) claim.show_life();
    }
  }).detach();
  return *disk;
}

bool has_lost_saves(protocol::checkpoint::Disk& disk) {
  return is_true_within(kLastLook, [&disk] {
    const std::lock_guard lock(disk.catalog_mutex);
    if (disk.catalogued.empty()) return false;
    const auto& own = dynamic_cast<const engine::Folder&>(disk.files);
    engine::Folder found(own.path_of(""));
    // A program may delete its checkpoints when it is done.
    if (found.inode() == own.inode() && read_contents(found).is_new()) return false;
    return disk.catalogued.is_lacking_in(found);
  });
}

}  // namespace tidelock::launch
