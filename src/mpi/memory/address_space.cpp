#include "mpi/memory/address_space.hpp"

#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string_view>

namespace tidelock::mpi::memory {
namespace {

constexpr std::string_view kFlags = "VmFlags:";

template <class Visit>
bool for_each_line(const char* path, Visit visit) {
  std::FILE* file = std::fopen(path, "re");
  if (file == nullptr) return false;
  char* line = nullptr;
  std::size_t capacity = 0;
  while (getline(&line, &capacity, file) > 0) visit(line);
  const bool whole = std::feof(file) != 0;
  std::free(line);
  std::fclose(file);
  return whole;
}

// The flags are those of malloc's memory. Any other, known today or not, would be lost in a move.
bool are_plain(std::string_view flags) {
  constexpr std::string_view kPlain = " rd wr mr mw me ac sd nr";
  for (; flags.size() >= 3; flags.remove_prefix(3)) {
    if (kPlain.find(flags.substr(0, 3)) == std::string_view::npos) return false;
  }
  return true;
}

bool has_numa_policy(std::uintptr_t address) {
  int policy = MPOL_DEFAULT;
  syscall(SYS_get_mempolicy, &policy, nullptr, 0, address, MPOL_F_ADDR);
  return policy != MPOL_DEFAULT;
}

// A line of smaps that shows something which the pages would lose in a move.
bool is_special(std::string_view line) {
  return line.starts_with(kFlags) ? !are_plain(line.substr(kFlags.size()))
                                  : line.starts_with("ProtectionKey:") && !line.ends_with(" 0\n");
}

void note_mapping(AddressSpace& space, const char* line, const struct stat& arena) {
  Extent extent;
  std::array<char, 5> mode{};
  unsigned major = 0;
  unsigned minor = 0;
  std::uint64_t inode = 0;
  int name_at = 0;
  // NOLINTNEXTLINE(cert-err34-c): the kernel wrote these numbers
  if (std::sscanf(line, "%" SCNxPTR "-%" SCNxPTR " %4s %" SCNx64 " %x:%x %" SCNu64 " %n",
                  &extent.start, &extent.end, mode.data(), &extent.offset, &major, &minor, &inode,
                  &name_at) != 7) {
    return;
  }
  const std::string_view name = line + name_at;
  extent.protection = (mode[0] == 'r' ? PROT_READ : 0) | (mode[1] == 'w' ? PROT_WRITE : 0) |
                      (mode[2] == 'x' ? PROT_EXEC : 0);
  if (inode == arena.st_ino && makedev(major, minor) == arena.st_dev) {
    extent.kind = mode[3] == 's' ? Extent::Kind::kArena : Extent::Kind::kArenaCopy;
  }
  // Asynchronous reads pin their buffers without being counted.
  space.pinned |= name.starts_with("/[aio]") || name.starts_with("anon_inode:[io_uring]");
  if (std::string_view(mode.data()) == "rw-p" && (name.empty() || name == "[heap]\n") &&
      !has_numa_policy(extent.start)) {
    extent.kind = Extent::Kind::kPlain;
  }
  space.extents.push_back(extent);
}

bool has_direct_file() {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/thread-self/fd", error)) {
    const int flags = fcntl(std::stoi(entry.path().filename()), F_GETFL);
    if (flags >= 0 && (flags & O_DIRECT) != 0) return true;
  }
  return static_cast<bool>(error);
}

}  // namespace

std::optional<AddressSpace> AddressSpace::survey(int arena) {
  struct stat file {};
  AddressSpace space;
  const auto read_status = [&](std::string_view line) {
    if (line.starts_with("Threads:")) space.threaded = line != "Threads:\t1\n";
    if (line.starts_with("VmPin:") || line.starts_with("VmLck:")) {
      space.pinned |= !line.ends_with(" 0 kB\n");
    }
  };
  const auto read_mappings = [&](const char* line) {
    if (line[0] < 'A' || line[0] > 'Z') return note_mapping(space, line, file);
    if (space.extents.empty()) return;
    Extent& extent = space.extents.back();
    const std::string_view text = line;
    if (extent.kind == Extent::Kind::kPlain && is_special(text)) extent.kind = Extent::Kind::kOther;
    if (extent.kind == Extent::Kind::kArena && text.starts_with(kFlags)) {
      extent.withheld = text.find(" dc") != text.npos;
    }
  };
  if (fstat(arena, &file) != 0 || !for_each_line("/proc/thread-self/status", read_status) ||
      !for_each_line("/proc/thread-self/smaps", read_mappings)) {
    return std::nullopt;
  }
  // Another thread's read of such a file pins its buffer without being counted.
  space.pinned |= space.threaded && has_direct_file();
  return space;
}

}  // namespace tidelock::mpi::memory
