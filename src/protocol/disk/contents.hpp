// What a checkpoint folder holds, going by the two copies of its catalog. Reading changes nothing.
#pragma once

#include "protocol/disk/catalog.hpp"

namespace tidelock::protocol::disk {

struct Contents {
  // The later of the copies that are whole. None if the folder is new, or if it cannot be known.
  std::optional<Catalog> catalog;
  bool in_both = false;    // the copies are the same
  std::set<PackId> packs;  // that either lists
  // Of each copy that should be whole and is not, by its name.
  std::map<std::string, FileError> errors;

  bool is_new() const { return !catalog && errors.empty(); }
};

// Throws FileError if the folder cannot be listed, or is from a later release.
Contents read_contents(Files& files);
// Also throws if there is none to go by.
Catalog read_catalog(Files& files);

// Throws FileError if the job's own file is gone, or another folder has its path. A folder
// that was emptied or put back from a backup may then have another job with the same number. An
// empty name asks for nothing.
void require_owner(Files& files, const std::string& owner_file);

// Finds out whether files are there, at their full length. It looks at each pack only once.
class PackCheck {
 public:
  explicit PackCheck(Files& files) : files_(files) {}

  // These throw FileError.
  void require(const Entry& entry);
  void require(const ListedImage& image);

 private:
  void require(const std::string& file, std::uint64_t bytes);

  Files& files_;
  std::set<PackId> found_;
};

// The saves and images that one job has in a folder's catalog.
struct JobsSaves {
  JobsSaves() = default;
  JobsSaves(const Catalog& catalog, std::uint32_t its_job);

  bool empty() const { return by_name.empty() && images.empty(); }

  // Whether `files` is known to lack one of them, or a file of one. A later job may have dropped or
  // replaced any. Throws FileError.
  bool is_lacking_in(Files& files) const;

  std::uint64_t folder = 0;  // as in Catalog
  std::uint32_t job = 0;
  std::map<Name, SaveId> by_name;
  std::vector<ImageId> images;
};

// Reads every byte of the checkpoint, and returns what is wrong with each file that is at fault.
std::vector<std::string> verify(Files& files, const Entry& entry);

}  // namespace tidelock::protocol::disk
