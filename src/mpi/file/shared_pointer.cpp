#include "mpi/file/shared_pointer.hpp"

#include <fcntl.h>
#include <sys/resource.h>

#include <filesystem>
#include <vector>

#include "mpi/file/guard.hpp"
#include "mpi/file/lock_check.hpp"

namespace tidelock::mpi::file {
namespace {

namespace fs = std::filesystem;

std::atomic<int> hidden_files = 0;

// The program has counted only its own files against the soft limit on descriptors.
void make_room_for(int files) {
  static std::mutex mutex;
  static int added = 0;
  const std::lock_guard lock(mutex);
  rlimit limit{};
  if (files <= added || getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = std::min(limit.rlim_cur + (files - added), limit.rlim_max);
  if (setrlimit(RLIMIT_NOFILE, &limit) == 0) added = files;
}

// Ranks that came by different links agree on the first. The second may be the only one writable.
std::vector<fs::path> paths_beside(const fs::path& file, bool is_regular, std::uint64_t token) {
  const std::string name = formatted(".pointer-{:x}", token);
  std::vector<fs::path> paths;
  std::error_code error;
  const fs::path real = fs::canonical(file, error);
  if (is_regular && !error) paths.push_back(real.parent_path() / name);
  const fs::path named = file.parent_path();
  if (fs::is_symlink(file, error) && named != "/dev") paths.push_back(named / name);
  return paths;
}

}  // namespace

SharedPointer::~SharedPointer() {
  if (storage_) --hidden_files;
}

void SharedPointer::open(const Storage& beside, std::uint64_t token, int flags, int ranks) {
  first_slot_at_ = ranks;
  make_room_for(++hidden_files);
  Error cause(MPI_ERR_IO, "{} is not a regular file in a folder", beside.path());
  for (const fs::path& path : paths_beside(beside.path(), beside.is_regular(), token)) {
    try {
      storage_.emplace(path, O_RDWR | flags, 0600, beside.patience());
      return;
    } catch (const Error& error) {
      cause = error;
    }
  }
  --hidden_files;
  failure_ = Error(cause.error_class(), "the file has no shared pointer: {}", cause.message());
}

bool SharedPointer::is_beside(const Storage& file) const {
  std::error_code error;
  return storage_ && fs::path(storage_->path()).parent_path() ==
                         fs::canonical(file.path(), error).parent_path();
}

void SharedPointer::remove_name() const {
  if (storage_) {
    unlink(storage_->path().c_str());
  } else if (expected_) {
    const auto& [beside, token] = *expected_;
    for (const fs::path& path : paths_beside(beside, true, token)) unlink(path.c_str());
  }
}

// Returns where it was. A slot that was never written reads as zero.
template <class Change>
MPI_Offset SharedPointer::update(Change change) {
  if (failure_) throw Error(*failure_);
  if (!storage_) {
    if (change(start_) != start_) refuse_if_replaced();
    return std::exchange(start_, change(start_));
  }
  const ByteSpan place{first_slot_at_ + slot_ * 8, first_slot_at_ + slot_ * 8 + 8};
  const Guard guard(*storage_, place, Guard::Use::kWrite, Guard::Need::kAlways);
  MPI_Offset before = 0;
  storage_->read(place.begin, std::as_writable_bytes(std::span(&before, 1)));
  const MPI_Offset after = change(start_ + before) - start_;
  if (after != before) {
    refuse_if_replaced();
    storage_->write(place.begin, std::as_bytes(std::span(&after, 1)));
  }
  return start_ + before;
}

MPI_Offset SharedPointer::advance(MPI_Offset etypes) {
  return update([&](MPI_Offset now) { return now + etypes; });
}

void SharedPointer::give_back(MPI_Offset from, MPI_Offset etypes) {
  update([&](MPI_Offset now) { return now == from + etypes ? from : now; });
}

}  // namespace tidelock::mpi::file
