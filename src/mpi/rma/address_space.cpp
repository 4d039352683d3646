#include "mpi/rma/address_space.hpp"

#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <string_view>

namespace tidelock::mpi::rma {
namespace {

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
  if (mode[3] == 's' && inode == arena.st_ino && makedev(major, minor) == arena.st_dev) {
    extent.kind = Extent::Kind::kArena;
  }
  // Asynchronous reads pin their buffers without being counted.
  space.pinned |= name.starts_with("/[aio]") || name.starts_with("anon_inode:[io_uring]");
  if (std::string_view(mode.data()) == "rw-p" && (name.empty() || name == "[heap]\n")) {
    extent.kind = Extent::Kind::kPlain;
  }
  space.extents.push_back(extent);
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
    constexpr std::string_view kFlags = "VmFlags:";
    if (line[0] < 'A' || line[0] > 'Z') return note_mapping(space, line, file);
    if (!std::string_view(line).starts_with(kFlags) || space.extents.empty()) return;
    Extent& extent = space.extents.back();
    const std::string_view flags = line + kFlags.size();
    if (extent.kind == Extent::Kind::kPlain && !are_plain(flags))
      extent.kind = Extent::Kind::kOther;
    extent.withheld = extent.kind == Extent::Kind::kArena && flags.find(" dc") != flags.npos;
  };
  if (fstat(arena, &file) != 0 || !for_each_line("/proc/thread-self/status", read_status) ||
      !for_each_line("/proc/thread-self/smaps", read_mappings)) {
    return std::nullopt;
  }
  return space;
}

}  // namespace tidelock::mpi::rma
