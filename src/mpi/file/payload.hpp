// A program's buffer, as the stream of bytes that goes to a file or comes from it.
#pragma once

#include "mpi/collective/kept_memory.hpp"
#include "mpi/datatype/cursor.hpp"
#include "mpi/message/shelter.hpp"

namespace tidelock::mpi::file {

enum class Direction : std::uint8_t { kRead, kWrite };

class Payload {
 public:
  // Throws for a bad buffer, or a value that external32 cannot hold. `shelter` may be null.
  Payload(const void* buffer, std::int64_t count, const Datatype& type, Direction direction,
          bool external32, message::ShelteredBuffers* shelter);

  std::int64_t bytes() const { return bytes_; }  // in the file
  // How much to ask for at once, if there is a choice.
  std::int64_t best_batch() const { return cursor_.done() ? bytes_ : kBatch; }

  // The next bytes to write. They last until the next call.
  Bytes take(std::int64_t bytes);
  // Room for the next bytes to read, and then how many of them came.
  MutableBytes room(std::int64_t bytes);
  void fill(std::int64_t bytes);

  // Ends the transfer. Returns how many of the program's bytes it covered.
  std::int64_t finish();

 private:
  static constexpr std::int64_t kBatch = 1 << 20;

  Cursor cursor_for(std::int64_t count) const;

  void* buffer_;
  DatatypePtr type_;
  bool is_packed_;  // `buffer_` is a sheltered copy
  Direction direction_;
  bool external32_;
  std::int64_t bytes_;
  std::int64_t done_ = 0;
  std::byte* whole_ = nullptr;  // the stream, if it lies in one piece; otherwise there is a cursor
  Cursor cursor_;
  MutableBytes batch_;
  collective::KeptMemory scratch_;
};

}  // namespace tidelock::mpi::file
