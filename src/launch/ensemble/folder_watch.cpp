#include "launch/ensemble/folder_watch.hpp"

#include <utility>

namespace tidelock::launch {

bool FolderWatch::hangs_only_here(Time now, bool is_waiting, std::uint64_t syncs,
                                  std::uint32_t done) {
  constexpr Time kTimeToAgree = 2s;  // from an attempt's last sync until it is done
  if (std::exchange(syncs_, syncs) != syncs || !is_waiting) {
    worked_at_ = now;
    worked_elsewhere_at_.reset();
  }
  if (std::exchange(done_, done) != done && !worked_elsewhere_at_ &&
      now - worked_at_ > kTimeToAgree)
    worked_elsewhere_at_ = now;
  return worked_elsewhere_at_ && now - *worked_elsewhere_at_ > patience_;
}

}  // namespace tidelock::launch
