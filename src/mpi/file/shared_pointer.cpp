#include "mpi/file/shared_pointer.hpp"

#include <fcntl.h>

#include <filesystem>

#include "mpi/file/guard.hpp"

namespace tidelock::mpi::file {
namespace {

// A slot that was never written reads as zero.
MPI_Offset add(Storage& storage, std::int64_t slot, MPI_Offset change) {
  const ByteSpan place{slot * 8, slot * 8 + 8};
  const Guard guard(storage, place, Guard::Use::kWrite, true);
  MPI_Offset before = 0;
  storage.read(place.begin, std::as_writable_bytes(std::span(&before, 1)));
  const MPI_Offset after = before + change;
  if (change != 0) storage.write(place.begin, std::as_bytes(std::span(&after, 1)));
  return before;
}

}  // namespace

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

MPI_Offset SharedPointer::advance(MPI_Offset etypes) {
  if (failure_) throw Error(*failure_);
  return storage_ ? start_ + add(*storage_, slot_, etypes) : std::exchange(start_, start_ + etypes);
}

}  // namespace tidelock::mpi::file
