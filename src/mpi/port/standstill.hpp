// Tells a Python thread that waits whether the script's other threads could still end its wait.
//
// Daemons do not count, just as they do not keep the interpreter from ending. Nor do threads that
// are asking the same. The others stand still if each has been blocked on a lock, with no timeout,
// from one look to the next. None of them is then left to wake another.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>

namespace tidelock::mpi::port {

class Standstill {
 public:
  Standstill();
  ~Standstill();
  Standstill(const Standstill&) = delete;
  Standstill& operator=(const Standstill&) = delete;

  // Takes one look. If it gives false, it may have let other threads into the library.
  bool is_reached();

 private:
  pid_t asker_;
  // By their folders in /proc: how often the threads had left their cores, if all were blocked.
  std::optional<std::map<std::string, std::string>> blocked_;
};

}  // namespace tidelock::mpi::port
