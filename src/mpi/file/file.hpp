// Open files, and the lookup from their handles.
#pragma once

#include <optional>

#include "mpi/comm/comm.hpp"
#include "mpi/file/guard.hpp"
#include "mpi/file/own_pointer.hpp"
#include "mpi/file/revocation.hpp"
#include "mpi/file/shared_pointer.hpp"
#include "mpi/file/storage.hpp"
#include "mpi/file/view.hpp"
#include "mpi/message/agreement.hpp"

namespace tidelock::mpi::file {

// docs/files.md describes them. A collective call follows those of rank 0.
struct Hints {
  void adopt(const Info& info);

  bool merges = true;
  std::int64_t chunk_bytes = 1 << 20;
  std::int64_t most_mergers = 256;
};

struct File : std::enable_shared_from_this<File> {
  void require_readable() const;
  void require_writable() const;
  void require_seekable() const;
  [[noreturn]] void refuse_for_local_locks(const char* what);
  Guard::Need need_of_locks() const { return atomic ? Guard::Need::kAlways : Guard::Need::kNone; }
  // Under a window's lock, waits for a rank that lost it while it was changing any part of the
  // file.
  void await_earlier_holders();
  std::int64_t size();
  // Without that wait.
  std::int64_t size_now();
  // Finishes the nonblocking collective calls.
  void drain();
  // Promises the other ranks that this one writes none of their bytes again.
  void end_merges();

  MPI_File handle = MPI_FILE_NULL;
  CommPtr comm;
  std::optional<LinkedRevocation> revocation;
  std::string name;  // as the program gave it
  int mode = 0;
  std::optional<Storage> storage;
  bool is_copy = false;  // perhaps not the file that rank 0 has opened, and so only to be read
  // Whether any rank cannot see rank 0's locks on the file, and on that of the shared pointer.
  bool locks_are_local = false;
  bool pointer_locks_are_local = false;
  ErrhandlerSlot errhandler;
  Hints hints;
  std::vector<int> mergers;              // all ranks, in the order in which they are asked to merge
  std::optional<Agreement> merges_over;  // done once every survivor has called end_merges()

  std::shared_ptr<const View> view;
  bool view_refused = false;
  OwnPointer pointer;
  SharedPointer shared_pointer;
  bool has_noted_window = false;  // see revoked_close.hpp
  bool atomic = false;
  std::optional<MPI_Status> split;  // of a split collective call that has not been ended
  std::vector<std::weak_ptr<Request>> pending;
};

// Never destroyed, because ending a communicator sends messages.
inline auto& files = *new HandleTable<MPI_File, File>(MPI_FILE_NULL, MPI_ERR_FILE, "file");

// For a change that begins now: fenced, if this rank has a window's lock to confirm.
Guard::Use use_for_change();

// For a call that reads or changes the file, or its size or shared pointer. A program may guard
// those with a window's lock, so this waits for the grant.
File& begin_call(MPI_File handle);

// The handler of MPI_FILE_NULL, which new files inherit.
ErrhandlerSlot& default_errhandler();

}  // namespace tidelock::mpi::file
