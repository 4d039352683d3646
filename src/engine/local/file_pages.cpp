#include "engine/local/file_pages.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <climits>
#include <fstream>
#include <sstream>
#include <vector>

#include "base/fd.hpp"
#include "base/mapping_query.hpp"
#include "base/memory_limits.hpp"
#include "base/proc.hpp"

namespace tidelock::engine {
namespace {

// Bits of a page's word in /proc/PID/pagemap.
constexpr std::uint64_t kPresent = std::uint64_t{1} << 63;
constexpr std::uint64_t kOfFile = std::uint64_t{1} << 61;

bool is_system_v(std::string_view path) { return path.starts_with("/SYSV"); }

// A longer name makes the question fail.
bool is_system_v_at(const Fd& maps, std::uint64_t address) {
  std::array<char, sizeof "/SYSV00000000 (deleted)"> name{};
  MappingQuery query{.address = address, .name_bytes = name.size(), .name = name.data()};
  return query.ask(maps) && is_system_v(name.data());
}

ino_t ipc_namespace_in(const std::string& folder) {
  struct stat file {};
  return stat((folder + "/ns/ipc").c_str(), &file) == 0 ? file.st_ino : 0;
}

// By name, since asking a file system that hangs would hang too.
bool is_on_disk(std::string_view path) {
  return path.starts_with('/') && !path.starts_with("/dev/") && !path.starts_with("/memfd:") &&
         !is_system_v(path) && !path.starts_with("/anon_hugepage");
}

// These two take a line of /proc/PID/maps.
std::string mode_in(const std::string& line) { return line.substr(line.find(' ') + 1, 4); }

FilePages::Shared mapping_in(const std::string& line) {
  Stretch addresses;
  FilePlace place;
  unsigned major = 0;
  unsigned minor = 0;
  char mark = 0;
  std::string mode;
  std::istringstream(line) >> std::hex >> addresses.begin >> mark >> addresses.end >> mode >>
      place.offset >> major >> mark >> minor >> std::dec >> place.inode;
  place.device = makedev(major, minor);
  return {addresses, place};
}

FilePages::Shared mapping_in(const MappingQuery& query) {
  return {{static_cast<std::int64_t>(query.begin), static_cast<std::int64_t>(query.end)},
          {makedev(query.device_major, query.device_minor), query.inode,
           static_cast<std::int64_t>(query.offset)}};
}

}  // namespace

bool is_write_protected(pid_t thread, const Stretch& addresses) {
  std::ifstream maps(proc_folder(thread) + "/maps");
  for (std::string line; std::getline(maps, line);) {
    if (mode_in(line)[1] != 'w' && mapping_in(line).addresses.meets(addresses)) return true;
  }
  return false;
}

OpenMappings open_mappings(const std::string& folder) {
  const ino_t ipc_namespace = ipc_namespace_in(folder);  // first, since the thread may end
  Fd maps(open((folder + "/maps").c_str(), O_RDONLY | O_CLOEXEC));
  if (!MappingQuery{.filter = MappingQuery::kOrNext}.ask(maps)) maps.reset();
  return {std::move(maps), ipc_namespace};
}

bool FilePages::survey(const std::string& folder, const Stretch& addresses) {
  const OpenMappings process = open_mappings(folder);
  *this = {};
  if (process.maps && ask_about(process, addresses)) return true;
  *this = {};
  std::ifstream maps(folder + "/maps");
  if (maps.peek() == EOF) return false;
  for (std::string line; std::getline(maps, line);) {
    const auto path = std::string_view(line).substr(std::min(line.find('/'), line.size()));
    const bool is_shared = mode_in(line).ends_with('s');
    if (is_shared || is_on_disk(path)) note(mapping_in(line), is_shared, path, process);
  }
  return !maps.bad();
}

bool FilePages::ask_about(const OpenMappings& process, const Stretch& addresses) {
  std::array<char, PATH_MAX> name;
  for (std::int64_t next = std::max<std::int64_t>(addresses.begin, 0); next < addresses.end;) {
    MappingQuery query{.filter = MappingQuery::kOrNext,
                       .address = static_cast<std::uint64_t>(next),
                       .name_bytes = name.size(),
                       .name = name.data()};
    if (!query.ask(process.maps)) return errno == ENOENT;
    const Shared mapping = mapping_in(query);
    note(mapping, (query.flags & MappingQuery::kShared) != 0,
         query.name_bytes > 0 ? name.data() : "", process);
    next = mapping.addresses.end;
  }
  return true;
}

void FilePages::note(Shared mapping, bool is_shared, std::string_view path,
                     const OpenMappings& process) {
  const auto [begin, end] = mapping.addresses;
  if (is_system_v(path)) mapping.place.ipc_namespace = process.ipc_namespace;
  if (is_on_disk(path)) parts_.emplace(end, Part{static_cast<std::uint64_t>(begin), is_shared});
  if (is_shared) shared_.emplace(end, mapping);
}

std::vector<FilePages::Shared> FilePages::ask_for_shared(
    const OpenMappings& process, const std::function<Stretch(std::int64_t)>& next) {
  std::vector<Shared> found;
  constexpr std::uint64_t kBoth = MappingQuery::kShared | MappingQuery::kWritable;
  MappingQuery query{.filter = MappingQuery::kOrNext};
  for (Stretch mapped{0, 0}, wanted; !(wanted = next(mapped.end)).empty();) {
    query.address = std::max(wanted.begin, mapped.end);
    if (!query.ask(process.maps)) break;
    Shared mapping = mapping_in(query);
    mapped = mapping.addresses;
    if ((query.flags & kBoth) != kBoth || !next(mapped.begin).meets(mapped)) continue;
    if (is_system_v_at(process.maps, query.begin))
      mapping.place.ipc_namespace = process.ipc_namespace;
    found.push_back(mapping);
  }
  return found;
}

std::vector<FilePages::Shared> FilePages::shared_among(const Stretch& addresses) const {
  std::vector<Shared> found;
  for (auto each = shared_.upper_bound(addresses.begin);
       each != shared_.end() && each->second.addresses.meets(addresses); ++each) {
    const auto& [mapped, place] = each->second;
    const Stretch both = mapped.within(addresses);
    found.push_back({both, place + (both.begin - mapped.begin)});
  }
  return found;
}

Stretch FilePages::among(const Stretch& addresses) const {
  Stretch found;
  for (auto each = parts_.upper_bound(addresses.begin); each != parts_.end(); ++each) {
    const Stretch part{static_cast<std::int64_t>(each->second.start),
                       static_cast<std::int64_t>(each->first)};
    if (!part.meets(addresses)) break;
    found.cover(part.within(addresses));
  }
  return found;
}

// A file system may hold up a write to a shared page even if that is in memory.
bool FilePages::are_ready(pid_t thread, std::span<const Span> spans, bool writes) {
  const Fd pagemap(open((proc_folder(thread) + "/pagemap").c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<std::uint64_t> words;
  for (const auto& [start, end] : spans) {
    words.assign((end - start) / page_bytes(), 0);
    const auto place = static_cast<off_t>(start / page_bytes() * sizeof words[0]);
    if (pread(pagemap.get(), words.data(), words.size() * sizeof words[0], place) < 0) return false;
    for (std::size_t i = 0; i < words.size(); ++i) {
      const std::uint64_t page = start + i * page_bytes();
      const auto part = parts_.upper_bound(page);
      if (part == parts_.end() || part->second.start > page) continue;
      if ((words[i] & kPresent) == 0 || (writes && part->second.is_shared)) return false;
      if ((words[i] & kOfFile) == 0 && !part->second.is_shared) forget(part, page);
    }
  }
  return true;
}

void FilePages::forget(Parts::iterator part, std::uint64_t page) {
  if (part->second.start < page) parts_.emplace(page, part->second);
  part->second.start = page + page_bytes();
  if (part->second.start == part->first) parts_.erase(part);
}

}  // namespace tidelock::engine
