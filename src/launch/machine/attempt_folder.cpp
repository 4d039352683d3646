#include "launch/machine/attempt_folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/file_identity.hpp"
#include "base/format.hpp"
#include "launch/ensemble/state_folder.hpp"

namespace tidelock::launch {

namespace fs = std::filesystem;
using protocol::disk::FileError;

namespace {

// Of any ensemble, or in a folder that is not for logs alone.
bool is_earlier_output(const fs::path& target) {
  std::error_code error;
  for (const fs::path& file : {target, fs::canonical(target, error)}) {
    if (fs::exists(file.parent_path().parent_path().parent_path() / kRunFiles / "history", error))
      return true;
  }
  if (fs::is_empty(target, error) && !fs::exists(target.parent_path() / "stderr", error))
    return false;
  for (fs::directory_iterator each(target.parent_path(), error), end; each != end;
       each.increment(error)) {
    if (each->path().filename() != "stdout" && each->path().filename() != "stderr") return true;
  }
  return static_cast<bool>(error);
}

std::string identity_of_parent(const fs::path& folder) {
  struct stat about {};
  return stat(folder.parent_path().c_str(), &about) == 0 ? file_identity(about) : "";
}

}  // namespace

AttemptFolder::Opened::Opened(const AttemptSetup& setup)
    : folder(setup.folder),
      member(identity_of_parent(setup.folder)),
      environment(setup.environment()) {
  setup.try_writing();  // so what was opened is this run's
}

AttemptFolder::Opened& AttemptFolder::opened() {
  const std::lock_guard lock(mutex_);
  if (!opened_) opened_.emplace(setup_);
  return *opened_;
}

Fd AttemptFolder::open(const std::string& name, int flags) try {
  return opened().folder.open_descriptor(name, flags);
} catch (const FileError& error) {
  if (error.code() != EACCES) throw;
  const std::string path = own_path() + "/" + name;
  struct stat was {};
  if (lstat(path.c_str(), &was) != 0 || !S_ISREG(was.st_mode) || was.st_nlink != 1 ||
      chmod(path.c_str(), was.st_mode | S_IWUSR) != 0)
    throw;
  Fd file(::open(path.c_str(), (flags & ~O_CREAT) | O_CLOEXEC));
  chmod(path.c_str(), was.st_mode);
  if (!file) throw;
  return file;
}

void AttemptFolder::close() {
  const std::lock_guard lock(mutex_);
  opened_.reset();
}

std::string AttemptFolder::own_path() {
  return formatted("/proc/self/fd/{}", opened().folder.descriptor());
}

bool AttemptFolder::unlink_from_earlier(const std::string& name) {
  const fs::path own = own_path();
  std::error_code error;
  if (!fs::is_regular_file(own / name, error)) return false;
  if (fs::is_symlink(own / name, error)) {
    const fs::path target = own / fs::read_symlink(own / name, error);
    if (target.filename() != name || !is_earlier_output(target)) return false;
  } else if (fs::hard_link_count(own / name, error) == 1) {
    return false;
  }
  opened().folder.remove(name);
  return true;
}

bool AttemptFolder::is_elsewhere(const FileError& error) const {
  std::error_code absent;
  return fs::is_symlink(setup_.folder, absent) ||
         std::ranges::any_of(std::array{"/stdout", "/stderr"}, [&](const char* name) {
           return std::string_view(error.what()).starts_with(setup_.folder + name) &&
                  fs::is_symlink(setup_.folder + name, absent);
         });
}

void AttemptFolder::sync(bool is_checked) {
  std::error_code error;
  const fs::path now = fs::canonical(own_path(), error);
  const std::error_code lost = error;
  if (!lost) setup_.sync_files(now);
  if (is_directory(fs::symlink_status(setup_.folder, error)) &&
      !fs::equivalent(setup_.folder, own_path(), error)) {
    // The attempt may leave a note in its place. A copy would lack its end.
    if (identity_of_parent(setup_.folder) != opened().member ||
        (!is_checked && fs::exists(setup_.folder + "/stdout", error)))
      throw FileError(setup_.folder, ESTALE);
    setup_.sync_files(setup_.folder);
  }
  if (lost && !(is_checked && lost.value() == ENOENT)) throw FileError(setup_.folder, lost.value());
}

}  // namespace tidelock::launch
