// What the kernel says about this process's memory, as far as moving its pages depends on it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace tidelock::mpi::memory {

// One mapping.
struct Extent {
  enum class Kind : std::uint8_t {
    kPlain,      // private, anonymous and writable, with no lock, advice or other special treatment
    kArena,      // shared with the engine
    kArenaCopy,  // a private mapping of the arena
    kOther,
  };

  std::uintptr_t start = 0;
  std::uintptr_t end = 0;
  std::uint64_t offset = 0;  // in its file
  int protection = 0;
  Kind kind = Kind::kOther;
  bool withheld = false;  // in the arena, and not inherited by children
};

struct AddressSpace {
  // Empty if the kernel does not tell.
  static std::optional<AddressSpace> survey(int arena);

  std::vector<Extent> extents;  // by address
  bool threaded = true;
  bool pinned = false;  // a device or the kernel may hold on to some page, and write it later
};

}  // namespace tidelock::mpi::memory
