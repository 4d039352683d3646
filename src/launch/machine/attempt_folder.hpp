// An attempt's folder on one machine. It is opened once, so the attempt stays with it even if
// another run's folder is later given its path.
#pragma once

#include <mutex>
#include <optional>

#include "engine/disk/folder.hpp"
#include "launch/machine/ensemble_share.hpp"

namespace tidelock::launch {

// For any thread, once the folder has been made. Its methods may block, and throw FileError.
class AttemptFolder {
 public:
  explicit AttemptFolder(AttemptSetup setup) : setup_(std::move(setup)) {}

  const AttemptSetup& setup() const { return setup_; }
  // For writing, even if the attempt has write-protected that file of its own.
  Fd open(const std::string& name, int flags);
  // It is opened anew at its next use. No other thread may be using it.
  void close();
  // Removes the name if it is a link to what may be the output of any ensemble's earlier attempt.
  // Returns whether it did.
  bool unlink_from_earlier(const std::string& name);
  // Whether the error is about a file that a link has taken out of the ensemble's folder.
  bool is_elsewhere(const protocol::disk::FileError& error) const;
  // A path that leads there in this process, and in a child until its exec.
  std::string own_path();
  const Strings& environment() { return opened().environment; }
  // Forces all its files to disk, wherever it has been moved. Linux tells of a failure once, so
  // that is final. A check that has passed may have removed or replaced the folder.
  void sync(bool is_checked = false);

 private:
  struct Opened {
    explicit Opened(const AttemptSetup& setup);

    engine::Folder folder;
    std::string member;  // the identity of that one's folder
    Strings environment;
  };

  Opened& opened();

  const AttemptSetup setup_;
  std::mutex mutex_;
  std::optional<Opened> opened_;
};

}  // namespace tidelock::launch
