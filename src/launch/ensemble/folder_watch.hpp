// Finds out that an ensemble's folder hangs on this host alone. If it hangs everywhere, or nothing
// shows otherwise, the best that a machine can do is to wait.
#pragma once

#include <optional>

#include "base/ids.hpp"

namespace tidelock::launch {

class FolderWatch {
 public:
  explicit FolderWatch(Time patience) : patience_(patience) {}

  // `syncs` counts those that have returned on this host. `done` counts the members that are done,
  // each of which has had its files synced by its own hosts.
  bool hangs_only_here(Time now, bool is_waiting, std::uint64_t syncs, std::uint32_t done);

 private:
  const Time patience_;
  std::uint64_t syncs_ = 0;
  std::uint32_t done_ = 0;
  Time worked_at_{};
  std::optional<Time> worked_elsewhere_at_;  // since then
};

}  // namespace tidelock::launch
