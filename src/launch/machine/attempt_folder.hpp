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
  Fd open(const std::string& name, int flags) {
    return opened().folder.open_descriptor(name, flags);
  }
  void remove(const std::string& name) { opened().folder.remove(name); }
  // A path that leads there in this process, and in a child until its exec.
  std::string own_path();
  const Strings& environment() { return opened().environment; }
  // Forces all its files to disk. Linux tells of a failure once, so that is final.
  void sync();

 private:
  struct Opened {
    explicit Opened(const AttemptSetup& setup);

    engine::Folder folder;
    Fd itself;
    Strings environment;
  };

  Opened& opened();

  const AttemptSetup setup_;
  std::mutex mutex_;
  std::optional<Opened> opened_;
};

}  // namespace tidelock::launch
