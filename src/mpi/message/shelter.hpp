// Python frees the buffer of a request that an exception leaves behind, and does not tell MPI. So
// in a Python process, operations that outlast their call go on in memory of the library's.
#pragma once

#include <memory>
#include <vector>

#include "base/ids.hpp"
#include "mpi/datatype/datatype.hpp"

namespace tidelock::mpi::message {

// For a call that is about to return an error: shelters the unfinished sends and receives.
void shelter_requests();
inline bool any_unsheltered = false;  // a transfer has begun since
// For an interpreter that has ended, and so has freed every buffer. Touches none of them.
void shelter_receives();

// Packed copies of the buffers of one request, which its operation uses in their place.
class ShelteredBuffers {
 public:
  enum class Use : std::uint8_t { kInput, kOutput };

  // Null outside a Python process.
  static std::unique_ptr<ShelteredBuffers> if_needed();

  // Returns the place of the copy.
  std::byte* add(const void* buffer, std::int64_t count, const Datatype& type, Use use);
  // Fills every copy, so that an output keeps the bytes that the operation does not write.
  void load();
  // For the call that completes the request, which shows that the program still has the buffers.
  // Copies the outputs back, once after each load().
  void store();

 private:
  struct Copy {
    void* buffer;
    std::int64_t count;
    DatatypePtr type;
    Use use;
    std::unique_ptr<std::byte[]> bytes;

    MutableBytes packed() const { return MutableBytes(bytes.get(), count * type->size); }
  };

  std::vector<Copy> copies_;
  bool loaded_ = false;
};

}  // namespace tidelock::mpi::message
