// One rank's read or write, and doing it without the other ranks.
#pragma once

#include "mpi/file/file.hpp"
#include "mpi/file/payload.hpp"

namespace tidelock::mpi::file {

// The arguments of a call that reads or writes.
struct Operands {
  Direction direction;
  const void* buffer;
  MPI_Count count;
  MPI_Datatype type;
  message::ShelteredBuffers* shelter = nullptr;
};

// Where a walk goes, and what it would cost.
struct Survey {
  static Survey of(Walk walk);
  void add(const Survey& other);

  ByteSpan span{Walk::kBeyond, 0};
  std::int64_t bytes = 0;
  std::int64_t blocks = 0;
  std::int64_t bytes_with_gaps = 0;  // that reading it alone would take, or as good as
  bool ascends = true;               // and no block overlaps another
};

struct Access {
  // Throws for bad arguments, and if the file's mode forbids it.
  Access(File& file, const Operands& operands);

  MPI_Offset etypes() const;
  void place_at(MPI_Offset etypes);
  bool takes_locks() const {
    return use == Guard::Use::kFencedWrite || need != Guard::Need::kNone || storage.needs_locks();
  }
  // Waits for an earlier holder of a window's lock, which may have stopped in its write.
  void await_earlier_holders();
  void run_alone();
  // For a caller that has the Guard.
  void run_unguarded();

  const Direction direction;
  Storage& storage;
  const Guard::Use use;
  const Guard::Need need;
  const std::shared_ptr<const View> view;
  Payload payload;
  Walk walk;
};

}  // namespace tidelock::mpi::file
