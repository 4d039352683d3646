// The pointer that a file's ranks share. It lives in a hidden file beside the real one, so that it
// outlives any rank. Every rank opens that with the real one, and never needs its name again.
#pragma once

#include <mpi.h>

#include <optional>

#include "mpi/file/storage.hpp"

namespace tidelock::mpi::file {

class SharedPointer {
 public:
  ~SharedPointer();

  // With O_CREAT at the first rank. Most programs never use it, so a failure waits until then.
  // A rank that is alone needs no hidden file, and does not call this.
  // The file begins with a byte for each of the ranks, which revoked_close.hpp uses.
  void open(const Storage& beside, std::uint64_t token, int flags, int ranks);
  // Lets remove_name() find the file although the first rank dies before this one can open it.
  void expect(std::string beside, std::uint64_t token) { expected_ = {std::move(beside), token}; }
  void remove_name() const;
  std::optional<Storage>& file() { return storage_; }
  bool is_missing() const { return failure_ && failure_->error_class() == MPI_ERR_NO_SUCH_FILE; }
  // Whether it is in the folder of the file itself, and not only beside a link.
  bool is_beside(const Storage& file) const;
  bool is_remote() const { return storage_ && !storage_->is_local(); }
  void start_at(MPI_Offset etypes) { start_ = etypes; }

  // Returns where it was. A rank that others have replaced cannot move it.
  MPI_Offset advance(MPI_Offset etypes);
  MPI_Offset get() { return advance(0); }
  // Undoes an advance() that returned `from`, unless the pointer has moved since.
  void give_back(MPI_Offset from, MPI_Offset etypes);

  // Each view has a pointer of its own, so that setting a view needs no communication. Every call
  // takes a slot, as it does at the other ranks, but only one that succeeds moves there.
  std::int64_t next_slot() { return ++slots_; }
  void move_to(std::int64_t slot) { slot_ = slot, start_ = 0; }

 private:
  template <class Change>
  MPI_Offset update(Change change);

  std::optional<Storage> storage_;
  std::optional<std::pair<std::string, std::uint64_t>> expected_;
  std::optional<Error> failure_;
  std::int64_t first_slot_at_ = 0;
  std::int64_t slots_ = 0;
  std::int64_t slot_ = 0;
  MPI_Offset start_ = 0;
};

}  // namespace tidelock::mpi::file
