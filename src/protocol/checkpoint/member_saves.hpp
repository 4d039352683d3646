// Which checkpoints belong to which member of an ensemble, and which are of no more use. Any thread
// may call it.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "protocol/disk/contents.hpp"

namespace tidelock::protocol::checkpoint {

// False also if the folder cannot be listed.
bool shows_packs(disk::Files& files);

class MemberSaves {
 public:
  // Whether a later run would find the member done. It may block, and throw FileError.
  using IsRecorded = std::function<bool()>;

  // The members' names, in this run's order.
  explicit MemberSaves(std::vector<std::string> members) : members_(std::move(members)) {}

  // Set before any store is made. The folder then needs a cataloguer even if no member saves.
  bool has_earlier_saves = false;

  // What the job and its folder call that member's checkpoint. It is the same in every run, and
  // docs/internals/ensemble-format.md fixes it for every release.
  disk::Name in_job(std::uint32_t member, const disk::Name& own) const;

  // The member is done.
  void retire(std::uint32_t member, IsRecorded is_recorded);
  bool is_retired(const disk::Name& name) const;

  // For the cataloguer's disk thread: the names that it may drop now.
  std::vector<disk::Name> spent_in(const disk::Catalog& catalog) const;
  // What it has left there. Null if it can do no more about that.
  void note_catalog(const disk::Catalog* catalog);
  // Until it has looked, any of the earlier saves may be stale.
  void await_catalog();
  // That has saves of a member that is done.
  bool has_stale() const;

 private:
  const std::vector<std::string> members_;
  mutable std::mutex mutex_;
  std::map<std::string, IsRecorded, std::less<>> retired_;  // by the start of their names
  std::set<std::string> catalogued_;                        // likewise
  bool has_stale_ = false;
};

}  // namespace tidelock::protocol::checkpoint
