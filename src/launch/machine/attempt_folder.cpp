#include "launch/machine/attempt_folder.hpp"

#include <filesystem>

#include "base/format.hpp"

namespace tidelock::launch {

namespace fs = std::filesystem;
using protocol::disk::FileError;

AttemptFolder::Opened::Opened(const AttemptSetup& setup)
    : folder(setup.folder), environment(setup.environment()) {
  setup.try_writing();  // so what was opened is this run's
}

AttemptFolder::Opened& AttemptFolder::opened() {
  const std::lock_guard lock(mutex_);
  if (!opened_) opened_.emplace(setup_);
  return *opened_;
}

void AttemptFolder::close() {
  const std::lock_guard lock(mutex_);
  opened_.reset();
}

std::string AttemptFolder::own_path() {
  return formatted("/proc/self/fd/{}", opened().folder.descriptor());
}

void AttemptFolder::unlink_from_earlier(const std::string& name) {
  const fs::path own = own_path();
  std::error_code error;
  if (!fs::is_regular_file(own / name, error)) return;
  if (fs::is_symlink(own / name, error)) {
    // Linking in an attempt's files keeps their names, and every attempt has a stderr.
    const fs::path target = own / fs::read_symlink(own / name, error);
    if (target.filename() != name) return;
    if (fs::is_empty(target, error) && !fs::exists(target.parent_path() / "stderr", error)) return;
  } else if (fs::hard_link_count(own / name, error) == 1) {
    return;
  }
  opened().folder.remove(name);
}

void AttemptFolder::sync(bool may_be_gone) {
  std::error_code error;
  const fs::path now = fs::canonical(own_path(), error);
  const std::error_code lost = error;
  if (!lost) setup_.sync_files(now);
  if (is_directory(fs::symlink_status(setup_.folder, error)) &&
      !fs::equivalent(setup_.folder, own_path(), error))
    throw FileError(setup_.folder, ESTALE);  // a copy has taken its place
  if (lost && !(may_be_gone && lost.value() == ENOENT))
    throw FileError(setup_.folder, lost.value());
}

}  // namespace tidelock::launch
