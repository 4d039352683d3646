// The one who may replace a folder's catalog, for one tenure. It blocks, so a disk thread runs it.
//
// A catalog is prepared in the tenure's own subfolder, and renamed into place. A later tenure first
// removes that subfolder, and only then reads the catalog. So however long an earlier one sleeps,
// it can replace nothing afterwards, and all that it deletes was in no catalog that others see.
// That needs no clock and no lock.
#pragma once

#include <functional>

#include "protocol/disk/contents.hpp"

namespace tidelock::protocol::disk {

// Going by its name. Zero for a file of any other kind.
std::uint32_t job_that_made(const std::string& file);
// Higher than any in the folder. It is the job's that makes the subfolder of its first term.
std::uint32_t next_job_number(Files& files);

class CatalogWriter {
 public:
  enum class Right : std::uint8_t { kHeld, kPassedOnInJob, kPassedToOtherJob };

  // A save of the name, or none for the drop of all its saves.
  struct Change {
    Name name;
    std::optional<Entry> entry;
  };

  // It keeps the last `keep` saves of each name that it saves.
  CatalogWriter(Files& files, Tenure tenure, std::string owner_file = {}, std::size_t keep = 1)
      : files_(files), tenure_(tenure), owner_file_(std::move(owner_file)), keep_(keep) {}

  // Takes the folder over, unless it has. A new one gets its first catalog. Throws FileError.
  void open();
  // Whether somebody else than a later tenure has removed the subfolder, as far as the folder
  // shows.
  bool lacks_subfolder();
  // A later tenure's may have been removed too. So after remaking it, commit nothing until it is
  // known by other means that there was none.
  void make_subfolder();
  // Once this returns, the catalog with these changes survives a power cut and the loss of any one
  // file. After a FileError the folder has all of them or none, and catalog() has none.
  void commit(const std::vector<Change>& changes);
  // The same, but it makes the changes to `next`. That was catalog() since the last sweep, but for
  // any images that have been added.
  // With `is_forced` it writes even a catalog that is unchanged.
  void commit_to(Catalog next, const std::vector<Change>& changes, bool is_forced = false);
  // Deletes the packs that no catalog lists or will. Of those that this tenure's machines wrote, it
  // deletes only what `is_spent`.
  void sweep(const std::function<bool(const PackId&)>& is_spent);
  // Likewise for images. No other tenure has been offered those in `spent`, which are taken out.
  void sweep_images(std::set<ImageId>& spent);

  // Null unless the folder is open, and was this tenure's at the last look.
  const Catalog* catalog() const {
    return right_ == Right::kHeld && catalog_ ? &*catalog_ : nullptr;
  }
  // What the folder has, for a tenure that has failed to open it, as on a full disk. An earlier one
  // may yet add to that. None if it cannot be known.
  std::optional<Catalog> look_from_outside();
  Right right() const { return right_; }
  // What was wrong with a copy of the catalog that the other has made up for.
  std::vector<std::string> take_warnings() { return std::exchange(warnings_, {}); }

 private:
  std::vector<Tenure> earlier_tenures();
  void remove_subfolder(Tenure tenure);
  bool is_stored() const;
  void replace(Catalog next);

  Files& files_;
  const Tenure tenure_;
  const std::string owner_file_;
  const std::size_t keep_;
  Right right_ = Right::kHeld;
  std::optional<Catalog> catalog_;
  std::vector<std::byte> stored_;       // catalog_, if it has been synced in both copies
  std::set<PackId> listed_;             // by any catalog that a power cut might leave
  bool has_unread_copy_ = false;        // which may be whole, and list other packs
  std::optional<std::string> damaged_;  // a copy that is to be kept aside before it is replaced
  std::vector<std::string> warnings_;
  std::uint32_t repacked_ = 0;
  std::set<PackId> unreadable_;
};

}  // namespace tidelock::protocol::disk
