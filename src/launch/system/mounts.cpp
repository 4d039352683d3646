#include "launch/system/mounts.hpp"

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

namespace tidelock::launch {

std::string mount_of(int fd) {
  std::ifstream about("/proc/self/fdinfo/" + std::to_string(fd));
  std::string id;
  for (std::string word; about >> word;) {
    if (word == "mnt_id:") about >> id;
  }
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    if (line.starts_with(id + " ")) return line;
  }
  return "";
}

bool shares_locks(const std::string& mount) {
  const std::size_t dash = mount.find(" - ");
  if (dash == std::string::npos) return false;
  std::string type;
  std::string source;
  std::string options;
  std::istringstream(mount.substr(dash + 3)) >> type >> source >> options;
  const auto has = [&](const std::string& option) {
    return ("," + options + ",").find("," + option + ",") != std::string::npos;
  };
  if (type == "nfs" || type == "nfs4") return has("local_lock=none");
  if (type == "lustre") return has("flock");
  constexpr std::array kLocal{"btrfs", "ext4", "overlay", "tmpfs", "xfs", "zfs"};
  return std::ranges::count(kLocal, type) != 0;
}

}  // namespace tidelock::launch
