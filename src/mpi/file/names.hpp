// Creating and deleting a file, in such a way that the next holder of a window's lock cannot be
// overtaken by it.
#pragma once

#include <optional>

#include "mpi/file/storage.hpp"
#include "mpi/file/turns.hpp"

namespace tidelock::mpi::file {

// NFS remembers that a name was missing, until its folder is opened.
void refresh_folder_of(const std::string& path);

// Comes before an open. Waits for an earlier holder that has begun to create or delete the file.
void await_name(const std::string& path, Patience patience);
// Keeps later holders' await_name() waiting.
Held lock_for_creation(const std::string& path, Patience patience);

class Deletion {
 public:
  // With `meant`, it spares another file that has taken the name.
  Deletion(std::string path, Patience patience, std::optional<Identity> meant = {})
      : path_(std::move(path)), patience_(patience), meant_(meant) {}

  // Each throws if a rank that it is for has been replaced.
  void run_alone() const;
  // Collective. Rank 0 deletes.
  void run_for(Comm& comm) const;
  // Their steps, between which the windows' locks must be confirmed.
  Held lock() const;
  void remove() const;

 private:
  std::string path_;
  Patience patience_;
  std::optional<Identity> meant_;
};

// To close a descriptor drops the program's lockf() locks on its file, so those that the calls
// above have opened stay while it has any lock. This closes the rest, and those of a file that
// has just been closed anyway.
void close_idle_probes(const std::optional<Identity>& closed = {});

}  // namespace tidelock::mpi::file
