#include "engine/net/job_digest.hpp"

#include <algorithm>
#include <cstring>

#include "base/format.hpp"

namespace tidelock::engine {
namespace {

// A digest has a part for each of these, so that a refusal can say which differs.
constexpr std::array kAspects{"hosts or ranks", "time limits",
                              "working directories, programs, arguments or variables",
                              "scheduler's job ids"};
constexpr std::size_t kAspectBytes = sizeof(Key) / kAspects.size();

}  // namespace

Key digest_of(const Job& job, const Launch& launch) {
  // Addresses are left out, because a host's name may resolve differently on the host itself.
  std::string hosts = formatted("{}", fmt::join(job.machine_of, ","));
  for (const MachineEntry& machine : job.machines) {
    hosts += formatted("\n{} {}", machine.name, machine.address.port);
  }
  const std::string limits = formatted("{} {}", job.expel_after.count(), job.hold_limit.count());
  Key digest{};
  auto* part = digest.data();
  for (const std::string& text : {hosts, limits, launch.programs, launch.scheduler_job}) {
    const Key hash = text.empty() ? Key{} : keyed_hash({}, std::as_bytes(std::span(text)));
    part = std::copy_n(hash.data(), kAspectBytes, part);
  }
  return digest;
}

// A host that a batch script reached by ssh knows no scheduler's id, and the part for that is zero.
const char* differing_aspect(const Key& one, const Key& other) {
  const Key unknown{};
  for (std::size_t aspect = 0; aspect < kAspects.size(); ++aspect) {
    const auto same = [aspect](const Key& a, const Key& b) {
      return std::memcmp(&a[aspect * kAspectBytes], &b[aspect * kAspectBytes], kAspectBytes) == 0;
    };
    if (!same(one, other) && !same(one, unknown) && !same(other, unknown)) return kAspects[aspect];
  }
  return nullptr;
}

// So that two ids cannot meet by way of a host that has none.
void fill_unknown_aspects(Key& own, const Key& other) {
  for (std::size_t at = 0; at < own.size(); at += kAspectBytes) {
    const auto part = std::span(own).subspan(at, kAspectBytes);
    if (std::ranges::count(part, 0) == kAspectBytes)
      std::copy_n(&other[at], kAspectBytes, &own[at]);
  }
}

}  // namespace tidelock::engine
