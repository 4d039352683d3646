#include "launch/machine/attempt_folder.hpp"

#include <fcntl.h>

#include "base/file_identity.hpp"

namespace tidelock::launch {

AttemptFolder::Opened::Opened(const AttemptSetup& setup)
    : folder(setup.folder),
      itself(folder.open_descriptor(".", O_PATH)),
      environment(setup.environment()) {
  setup.try_writing();  // so what was opened is this run's
}

AttemptFolder::Opened& AttemptFolder::opened() {
  const std::lock_guard lock(mutex_);
  if (!opened_) opened_.emplace(setup_);
  return *opened_;
}

std::string AttemptFolder::own_path() {
  return formatted("/proc/self/fd/{}", opened().itself.get());
}

void AttemptFolder::sync() {
  setup_.sync_files();
  const Fd at_path = engine::Folder(setup_.folder).open_descriptor(".", O_PATH);
  if (file_identity(at_path.get()) != file_identity(opened().itself.get()))
    throw protocol::disk::FileError(setup_.folder, ESTALE);  // a copy has taken its place
}

}  // namespace tidelock::launch
