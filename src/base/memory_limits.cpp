#include "base/memory_limits.hpp"

#include <fcntl.h>
#include <sys/resource.h>

#include <array>
#include <cstdlib>

#include "base/fd.hpp"
#include "base/format.hpp"

namespace tidelock {
namespace {

rlim_t limit_on(int resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

// The first number in a file, or a later one. Else 0.
std::uint64_t number_in(const char* path, int skipped = 0) {
  std::array<char, 96> text{};
  const Fd file(open(path, O_RDONLY | O_CLOEXEC));
  if (read(file.get(), text.data(), text.size() - 1) <= 0) return 0;
  char* rest = text.data();
  while (skipped-- > 0) std::strtoull(rest, &rest, 10);
  return std::strtoull(rest, nullptr, 10);
}

bool overcommit_is_strict() {
  static const bool strict = number_in("/proc/sys/vm/overcommit_memory") == 2;
  return strict;
}

}  // namespace

bool has_addresses_to_spare(std::uint64_t bytes) {
  const rlim_t limit = limit_on(RLIMIT_AS);
  return limit == RLIM_INFINITY ||
         number_in("/proc/thread-self/statm") * page_bytes() + bytes <= limit / 2;
}

std::uint64_t private_bytes() {
  const std::uint64_t resident = number_in("/proc/thread-self/statm", 1);
  return (resident - std::min(resident, number_in("/proc/thread-self/statm", 2))) * page_bytes();
}

bool commit(int file, std::uint64_t offset, std::uint64_t bytes) {
  return !overcommit_is_strict() || bytes == 0 ||
         TEMP_FAILURE_RETRY(
             fallocate(file, 0, static_cast<off_t>(offset), static_cast<off_t>(bytes))) == 0;
}

std::string memory_limits() {
  std::string list = overcommit_is_strict() ? ", vm.overcommit_memory=2" : "";
  for (const auto& [resource, option] :
       {std::pair(RLIMIT_AS, 'v'), {RLIMIT_DATA, 'd'}, {RLIMIT_FSIZE, 'f'}}) {
    const rlim_t limit = limit_on(resource);
    if (limit != RLIM_INFINITY) list += formatted(", ulimit -{} {}", option, limit / 1024);
  }
  return list.empty() ? list : formatted(" (under {})", list.substr(2));
}

}  // namespace tidelock
