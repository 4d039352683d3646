#include "mpi/file/revoked_close.hpp"

#include "mpi/file/lock_check.hpp"
#include "mpi/rma/creation_hook.hpp"

namespace tidelock::mpi::file {
namespace {

// A rank's byte. One that was never written reads as the first.
enum class Word : std::uint8_t { kHoldsNone, kMayHold, kClosedUnderLock, kHasDeleted };

void leave_word(File& file, Word word) {
  file.shared_pointer.file()->write(file.comm->rank(), std::as_bytes(std::span(&word, 1)));
}

// A failure has been printed, and must not fail the open or the window.
void note_window(MPI_File /*handle*/, File& file) try {
  std::optional<Storage>& words = file.shared_pointer.file();
  if (!words || (file.mode & MPI_MODE_DELETE_ON_CLOSE) == 0) return;
  if (std::exchange(file.has_noted_window, true)) return;
  const int me = file.comm->rank();
  const Guard guard(*words, {me, me + 1}, Guard::Use::kWrite, Guard::Need::kNone);
  leave_word(file, Word::kMayHold);
} catch (const Error&) {
  return;
}

}  // namespace

void note_windows_for(File& file) {
  rma::on_window_created = [] { files.for_each(note_window); };
  if (has_window()) note_window(file.handle, file);
}

void delete_if_unguarded(File& file, const Deletion& deletion) {
  const Comm& comm = *file.comm;
  std::optional<Storage>& storage = file.shared_pointer.file();
  if (comm.size() == 1) deletion.run_alone();
  if (!storage) return;
  const Guard guard(*storage, {0, comm.size()}, Guard::Use::kWrite, Guard::Need::kIfPossible);
  std::vector<Word> words(comm.size());
  storage->read(0, std::as_writable_bytes(std::span(words)));
  for (int rank = 0; rank < comm.size(); ++rank) {
    if (rank == comm.rank() || words[rank] == Word::kHoldsNone) continue;
    if (words[rank] == Word::kMayHold && port::failed(comm.group->job_rank(rank))) continue;
    return leave_word(file,
                      is_confirmed(window_hold()) ? Word::kClosedUnderLock : Word::kHoldsNone);
  }
  deletion.run_alone();
  leave_word(file, Word::kHasDeleted);
}

}  // namespace tidelock::mpi::file
