// The limits that a system sets on a process's memory.
#pragma once

#include <unistd.h>

#include <cstdint>
#include <string>

namespace tidelock {

inline std::size_t page_bytes() { return getpagesize(); }
inline std::uint64_t whole_pages(std::uint64_t bytes) {
  return (bytes + page_bytes() - 1) & -page_bytes();
}

// Whether `bytes` more would leave half of what `ulimit -v` allows.
bool has_addresses_to_spare(std::uint64_t bytes);

// Under strict overcommit, shared memory that the system cannot back raises SIGBUS at its first
// touch. So there this takes the pages at once, and returns false if it cannot.
bool commit(int file, std::uint64_t offset, std::uint64_t bytes);

// Names those in force, to end a message: " (under ulimit -v 2000000)". Empty if there are none.
std::string memory_limits();

// Those of this process that it shares with no other, or 0 if /proc does not say.
std::uint64_t private_bytes();

}  // namespace tidelock
