// The two ways in which the engine reaches a window's bytes.
#pragma once

#include <sys/types.h>

#include "base/mapping.hpp"
#include "protocol/rma/memory.hpp"

namespace tidelock::engine {

// Memory from MPI_Win_allocate or MPI_Alloc_mem, which the engine maps too.
class MappedMemory : public protocol::Memory {
 public:
  explicit MappedMemory(Mapping mapping) : Memory(mapping.data()), mapping_(std::move(mapping)) {}

 private:
  Mapping mapping_;
};

// A program's own memory, reached by system calls.
class ProcessMemory : public protocol::Memory {
 public:
  // Throws std::system_error if the first or last of `size` bytes cannot be read.
  ProcessMemory(pid_t pid, std::uint64_t address, std::int64_t size);

  Result read(std::span<const Run> runs, std::byte* packed) override;
  Result write(std::span<const Run> runs, const std::byte* packed) override;

 private:
  template <class Call>
  Result transfer(Call call, std::span<const Run> runs, std::byte* packed) const;

  pid_t pid_;
  std::uint64_t address_;
};

}  // namespace tidelock::engine
