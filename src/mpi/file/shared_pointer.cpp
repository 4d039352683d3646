#include "mpi/file/shared_pointer.hpp"

#include <fcntl.h>

#include <filesystem>

#include "mpi/file/guard.hpp"

namespace tidelock::mpi::file {

void SharedPointer::open(const Storage& beside, std::uint64_t token, int flags) {
  try {
    if (!beside.is_regular()) throw Error(MPI_ERR_IO, "{} is not a regular file", beside.path());
    std::error_code unresolved;
    std::filesystem::path path = std::filesystem::canonical(beside.path(), unresolved);
    if (unresolved) throw Error(MPI_ERR_IO, "{}: {}", beside.path(), unresolved.message());
    path.replace_filename(formatted(".pointer-{:x}", token));
    storage_.emplace(path, O_RDWR | flags, 0600, beside.patience());
  } catch (const Error& error) {
    failure_ = Error(error.error_class(), "the file has no shared pointer: {}", error.message());
  }
}

void SharedPointer::remove_name() const {
  if (storage_) unlink(storage_->path().c_str());
}

// Returns where it was. A slot that was never written reads as zero.
template <class Change>
MPI_Offset SharedPointer::update(Change change) {
  if (failure_) throw Error(*failure_);
  if (!storage_) return std::exchange(start_, change(start_));
  const ByteSpan place{slot_ * 8, slot_ * 8 + 8};
  const Guard guard(*storage_, place, Guard::Use::kWrite, true);
  MPI_Offset before = 0;
  storage_->read(place.begin, std::as_writable_bytes(std::span(&before, 1)));
  const MPI_Offset after = change(start_ + before) - start_;
  if (after != before) storage_->write(place.begin, std::as_bytes(std::span(&after, 1)));
  return start_ + before;
}

MPI_Offset SharedPointer::advance(MPI_Offset etypes) {
  return update([&](MPI_Offset now) { return now + etypes; });
}

void SharedPointer::give_back(MPI_Offset from, MPI_Offset etypes) {
  update([&](MPI_Offset now) { return now == from + etypes ? from : now; });
}

}  // namespace tidelock::mpi::file
