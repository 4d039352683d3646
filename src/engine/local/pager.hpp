// Brings in pages of a rank's mapped files, on a thread that may wait for a disk as long as it
// takes. It changes no byte, so it does not matter what has become of the operation or the window
// by then.
#pragma once

#include <sys/types.h>

#include <memory>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::engine {

class Pager {
 public:
  struct Errand {
    pid_t thread = 0;
    bool writes = false;
    std::vector<std::pair<std::uint64_t, std::uint64_t>> pages;  // starts and ends

    bool operator==(const Errand&) const = default;
  };

  Pager() = default;
  ~Pager();
  Pager(const Pager&) = delete;
  Pager& operator=(const Pager&) = delete;

  // Whether this has been done, which is said once. If not, it is begun, and the caller asks again
  // later.
  bool has_done(const Errand& errand);

 private:
  struct Desk;
  bool start();

  std::shared_ptr<Desk> desk_;  // once there is a thread
  Time round_began_{};
  Time waited_{};  // in this round
};

}  // namespace tidelock::engine
