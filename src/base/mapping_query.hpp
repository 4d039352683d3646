// Asks the kernel about one mapping of a process, which is far quicker than reading them all.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "base/fd.hpp"

namespace tidelock {

// PROCMAP_QUERY and the start of its structure, which older headers lack.
struct MappingQuery {
  static constexpr std::uint64_t kWritable = 2;
  static constexpr std::uint64_t kShared = 8;
  static constexpr std::uint64_t kOrNext = 16;  // a filter: if none is at the address

  // `maps` is that file in /proc. This fails before Linux 6.11.
  bool ask(const Fd& maps) { return syscall(SYS_ioctl, maps.get(), 0xc0686611UL, this) == 0; }

  std::uint64_t size = sizeof(MappingQuery);
  std::uint64_t filter = 0;
  std::uint64_t address = 0;
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  std::uint64_t flags = 0;
  std::uint64_t page_size = 0;
  std::uint64_t offset = 0;
  std::uint64_t inode = 0;
  std::uint32_t device_major = 0;
  std::uint32_t device_minor = 0;
  std::uint32_t name_bytes = 0;
  std::uint32_t build_id_bytes = 0;
  char* name = nullptr;
};

}  // namespace tidelock
