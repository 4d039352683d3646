// The two ways in which the engine reaches a window's bytes.
#pragma once

#include <sys/types.h>

#include "base/mapping.hpp"
#include "engine/local/gatekeeper.hpp"
#include "protocol/rma/memory.hpp"

namespace tidelock::engine {

// Memory that its rank allocated in the arena or moved there, which the engine maps too.
class MappedMemory : public protocol::Memory {
 public:
  MappedMemory(Gatekeeper& gatekeeper, Mapping mapping, std::uint64_t place)
      : Memory(mapping.data()),
        gatekeeper_(gatekeeper),
        place_(place),
        mapping_(std::move(mapping)) {}

  std::unique_ptr<protocol::Gate> make_gate() override { return gatekeeper_.make_gate(place_); }

 private:
  Gatekeeper& gatekeeper_;
  std::uint64_t place_;
  Mapping mapping_;
};

// A program's own memory, reached by system calls.
class ProcessMemory : public protocol::Memory {
 public:
  // Throws std::system_error if the first or last of `size` bytes cannot be read.
  ProcessMemory(Gatekeeper& gatekeeper, pid_t pid, std::uint64_t address, std::int64_t size);

  Result read(std::span<const Run> runs, std::byte* packed) override;
  Result write(std::span<const Run> runs, const std::byte* packed) override;
  std::unique_ptr<protocol::Gate> make_gate() override { return gatekeeper_.make_gate(0); }

 private:
  template <class Call>
  Result transfer(Call call, std::size_t widest_gap, std::span<const Run> runs,
                  std::byte* packed) const;

  Gatekeeper& gatekeeper_;
  pid_t pid_;
  std::uint64_t address_;
};

}  // namespace tidelock::engine
