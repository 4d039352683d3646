#include "launch/plan/slot_claims.hpp"

#include <fcntl.h>

#include <algorithm>

#include "base/format.hpp"
#include "launch/system/files.hpp"
#include "launch/watch/registry.hpp"

namespace tidelock::launch {
namespace {

constexpr off_t kTurnByte = 0;  // its holder is choosing slots

bool set_lock(const Fd& file, int command, short type, off_t byte) {
  struct flock lock {};
  lock.l_type = type;
  lock.l_start = byte;
  lock.l_len = 1;
  return fcntl(file.get(), command, &lock) == 0;
}

off_t byte_of(const std::string& allocation_id, const std::string& host, Rank slot) {
  const std::uint64_t hash = std::hash<std::string>{}(formatted("{} {}", allocation_id, host));
  return static_cast<off_t>(1 + (hash >> 22) * kMaxRanks + slot);
}

// A job also runs without its private folder, and the launcher then says what is wrong with it.
Fd open_claims() {
  try {
    return Fd(open((private_folder() / "slots").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  } catch (const std::runtime_error&) {
    return {};
  }
}

}  // namespace

std::vector<HostEntry> claim_slots(const std::string& allocation_id,
                                   const std::vector<HostEntry>& allocated, const RankOrder& order,
                                   Rank ranks, bool keeps_rest) {
  static const Fd file = open_claims();
  if (!file || !set_lock(file, F_OFD_SETLKW, F_WRLCK, kTurnByte)) return allocated;
  std::map<std::string, Rank> seen;
  std::map<std::string, std::vector<off_t>> taken;
  std::vector<HostEntry> hosts = allocated;
  for (HostEntry& host : hosts) {
    for (Rank listed = std::exchange(host.slots, 0); listed > 0; --listed) {
      const off_t byte = byte_of(allocation_id, host.name, seen[host.name]++);
      if (!set_lock(file, F_OFD_SETLK, F_WRLCK, byte)) continue;
      taken[host.name].push_back(byte);
      ++host.slots;
    }
  }
  const auto is_shared = [&](const HostEntry& host) {
    return taken[host.name].size() < seen[host.name];
  };
  // With a count for each host, the ranks are meant to have whole hosts.
  const bool whole = order.per_host != 0;
  std::erase_if(hosts,
                [&](const HostEntry& host) { return whole ? is_shared(host) : host.slots == 0; });
  if (count_slots(hosts, order) < ranks && std::ranges::any_of(allocated, is_shared)) {
    write_all(STDERR_FILENO,
              "tidelock: other jobs leave too little of the allocation free, so this one shares "
              "their hosts\n");
    hosts = allocated;
  }

  const DistinctHosts distinct(hosts);
  std::map<std::string, std::size_t> needed;
  for (const MachineId id : place_ranks(hosts, order, ranks)) {
    const std::string& name = distinct.hosts[id].name;
    needed[name] = whole ? seen[name] : needed[name] + 1;
  }
  for (const auto& [name, bytes] : taken) {
    for (std::size_t i = needed[name]; i < bytes.size() && !keeps_rest; ++i) {
      set_lock(file, F_OFD_SETLK, F_UNLCK, bytes[i]);
    }
  }
  set_lock(file, F_OFD_SETLK, F_UNLCK, kTurnByte);
  return hosts;
}

}  // namespace tidelock::launch
