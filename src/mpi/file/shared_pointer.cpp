#include "mpi/file/shared_pointer.hpp"

#include <fcntl.h>

#include <filesystem>

#include "mpi/file/storage.hpp"

namespace tidelock::mpi::file {
namespace {

// A slot that was never written reads as zero.
MPI_Offset add(Storage& storage, std::int64_t slot, MPI_Offset change) {
  const ByteSpan place{slot * 8, slot * 8 + 8};
  const Storage::Guard guard(storage, place, Storage::Guard::Use::kWrite, true);
  MPI_Offset before = 0;
  storage.read(place.begin, std::as_writable_bytes(std::span(&before, 1)));
  const MPI_Offset after = before + change;
  if (change != 0) storage.write(place.begin, std::as_bytes(std::span(&after, 1)));
  return before;
}

}  // namespace

SharedPointer::SharedPointer(const std::string& beside, std::uint64_t token, MPI_Offset start)
    : path_(std::filesystem::path(beside).replace_filename(formatted(".pointer-{:x}", token))),
      start_(start) {}

MPI_Offset SharedPointer::advance(MPI_Offset etypes) const {
  Storage storage(path_, O_RDWR | O_CREAT, 0600);
  const MPI_Offset before = start_ + add(storage, slot_, etypes);
  storage.close();
  return before;
}

void SharedPointer::next_view() {
  ++slot_;
  start_ = 0;
}

void SharedPointer::remove() const { unlink(path_.c_str()); }

}  // namespace tidelock::mpi::file
