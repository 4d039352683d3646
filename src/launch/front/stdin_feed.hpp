// Reads the launcher's standard input for rank 0, one numbered piece each time it is asked.
#pragma once

#include <functional>
#include <string>

#include "engine/poller.hpp"

namespace tidelock::launch {

class StdinFeed {
 public:
  struct Handlers {
    // Gets empty text at the end of the input.
    std::function<void(std::uint64_t piece, const std::string& text)> deliver;
    std::function<void(int error)> failed;
  };

  StdinFeed(engine::Poller& poller, Handlers handlers)
      : poller_(poller), handlers_(std::move(handlers)) {}

  // The next piece, or the latest again.
  void want(std::uint64_t piece);
  void tick();

 private:
  void read_piece();

  engine::Poller& poller_;
  Handlers handlers_;
  std::uint64_t pieces_ = 0;
  std::string latest_;
  bool is_terminal_ = isatty(STDIN_FILENO) != 0;
  bool wanted_ = false;
  bool watching_ = false;
};

}  // namespace tidelock::launch
