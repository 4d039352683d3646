#include "mpi/file/names.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <list>

#include "base/fd.hpp"
#include "mpi/file/assurance.hpp"
#include "mpi/file/guard.hpp"
#include "mpi/file/lock_check.hpp"
#include "mpi/file/view.hpp"

namespace tidelock::mpi::file {
namespace {

namespace fs = std::filesystem;

constexpr ByteSpan kLastByte{Walk::kBeyond - 1, Walk::kBeyond};

// A hidden file stands for the name, whether or not a file has it. A lock on the folder would keep
// to one machine on a network file system, and a rank on its server cannot tell that it is on one.
// The holder deletes the file before letting go.
class HiddenLock {
 public:
  HiddenLock(const std::string& path, Patience patience) : patience_(patience) {
    std::error_code error;
    fs::path real = fs::weakly_canonical(path, error);
    if (error) real = path;
    const auto hash = std::hash<std::string>()(real.filename()) % Walk::kBeyond;
    path_ = real.parent_path() / formatted(".lock-name-{:x}", hash);
    refresh_folder_of(path_);
  }
  ~HiddenLock() {
    if (guard_) unlink(path_.c_str());
  }
  HiddenLock(const HiddenLock&) = delete;
  HiddenLock& operator=(const HiddenLock&) = delete;

  void await() {
    lock(O_RDONLY, Guard::Use::kRead);
    guard_.reset();
    file_.reset();
  }
  // A folder that may not take such a file lets no name change either. One that is only full does,
  // so that error is returned.
  std::optional<Error> take() {
    lock(O_RDWR | O_CREAT, Guard::Use::kWrite);
    return guard_ ? std::nullopt : shortage_;
  }

 private:
  bool open(int flags) try {
    file_.emplace(path_, flags | O_NOFOLLOW | O_NONBLOCK, 0666, patience_);
    return true;
  } catch (const Error& error) {
    if (error.error_class() == MPI_ERR_IO && ((flags & O_CREAT) != 0 || Identity::of(path_))) throw;
    if (error.error_class() == MPI_ERR_NO_SPACE || error.error_class() == MPI_ERR_QUOTA) {
      shortage_ = error;
    }
    return false;
  }

  bool is_current() const { return file_->identity() && file_->has_its_name(); }

  void lock(int flags, Guard::Use use) {
    for (; open(flags); guard_.reset()) {
      try {
        guard_.emplace(*file_, kLastByte, use, Guard::Need::kIfPossible);
        if (is_current()) return;
      } catch (const Error&) {
        if (is_current()) throw;  // NFS refuses a file that another machine has deleted
      }
    }
  }

  std::string path_;
  Patience patience_;
  std::optional<Error> shortage_;
  std::optional<Storage> file_;
  std::optional<Guard> guard_;
};

auto& idle_probes = *new std::list<Storage>;

// A second descriptor, if the file is a regular one that this rank may open so.
class Probe {
 public:
  Probe(const std::string& path, int flags, Patience patience) {
    struct stat file {};
    if (stat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode)) return;
    try {
      storage_.emplace_back(path, flags, 0, patience);
    } catch (const Error&) {
      return;
    }
  }
  ~Probe() {
    idle_probes.splice(idle_probes.end(), storage_);
    close_idle_probes();
  }
  Probe(const Probe&) = delete;
  Probe& operator=(const Probe&) = delete;

  Storage* get() { return storage_.empty() ? nullptr : &storage_.front(); }

 private:
  std::list<Storage> storage_;  // so that the destructor needs no memory
};

void require_name(const std::string& path) {
  struct stat name {};
  if (lstat(path.c_str(), &name) != 0) throw_errno("delete", path);
}

// Locks the name, and the last byte that the file could have, which its other names lead to.
// On a full disk that byte must do, if later holders can open the file to look at it.
class NameLock {
 public:
  NameLock(const std::string& path, Patience patience) : name_(path, patience) {
    name_.await();
    require_name(path);
    // The name may have gone, or gone to a new file, during the wait.
    do {
      guard_.reset();
      if (Storage* file = probe_.emplace(path, O_WRONLY, patience).get()) {
        guard_.emplace(*file, kLastByte, Guard::Use::kFencedWrite, Guard::Need::kIfPossible);
        require_name(path);
      }
    } while (guard_ && !probe_->get()->has_its_name());
    const std::optional<Error> shortage = name_.take();
    if (shortage && !(guard_ && probe_->get()->is_readable())) {
      throw Error(shortage->error_class(), "{} cannot be changed under a window's lock: {}", path,
                  shortage->message());
    }
  }

 private:
  HiddenLock name_;
  std::optional<Probe> probe_;
  std::optional<Guard> guard_;
};

}  // namespace

void refresh_folder_of(const std::string& path) {
  const Fd folder(open(fs::path(path).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

void await_name(const std::string& path, Patience patience) {
  if (!holds_window_lock()) return;
  HiddenLock(path, patience).await();
  Probe probe(path, O_RDONLY, patience);
  if (Storage* file = probe.get()) await_writers(*file, kLastByte);
}

Held lock_for_creation(const std::string& path, Patience patience) {
  const auto lock = std::make_shared<HiddenLock>(path, patience);
  const std::optional<Error> shortage = lock->take();
  if (!shortage) return lock;
  if (!Identity::of(path)) throw Error(*shortage);
  return std::make_shared<NameLock>(path, patience);
}

void Deletion::run_alone() const {
  refuse_if_known_replaced();
  const bool fenced = is_confirmed(window_hold());
  if (!fenced) await_name(path_, patience_);
  const Held held = fenced ? lock() : nullptr;
  refuse_if_replaced();
  remove();
}

void Deletion::run_for(Comm& comm) const {
  change_in_turns(
      comm, comm.rank() == 0, [&] { return lock(); }, [&] { remove(); });
}

Held Deletion::lock() const { return std::make_shared<NameLock>(path_, patience_); }

void Deletion::remove() const {
  await_assurance();
  if (meant_ && Identity::of(path_).value_or(*meant_) != *meant_) return;
  if (unlink(path_.c_str()) != 0) throw_errno("delete", path_);
}

void close_idle_probes(const std::optional<Identity>& closed) {
  idle_probes.remove_if([&](const Storage& probe) {
    return !is_locked(probe) || probe.is_deleted() || (closed && probe.identity() == closed);
  });
}

}  // namespace tidelock::mpi::file
