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

// Catalog::folder, or none if no copy can be read. A folder that is emptied gets another from the
// next job, which may have the number of a job that still writes there.
using FolderMark = std::optional<std::uint64_t>;
FolderMark read_mark(Files& files);
// It reads little, unless the answer may be yes.
bool has_other_mark(Files& files, FolderMark mark);

// Finds out whether packs are there, at their full length. It looks at each only once.
class PackCheck {
 public:
  explicit PackCheck(Files& files) : files_(files) {}

  // Throws FileError.
  void require(const Entry& entry);

 private:
  Files& files_;
  std::set<PackId> found_;
};

// Reads every byte of the checkpoint, and returns what is wrong with each file that is at fault.
std::vector<std::string> verify(Files& files, const Entry& entry);

}  // namespace tidelock::protocol::disk
