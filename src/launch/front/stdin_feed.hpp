// Reads the launcher's standard input for rank 0, one piece each time it is asked.
#pragma once

#include <functional>
#include <string>

#include "engine/poller.hpp"

namespace tidelock::launch {

class StdinFeed {
 public:
  // `deliver` gets empty text at the end of the input.
  StdinFeed(engine::Poller& poller, std::function<void(std::string text)> deliver)
      : poller_(poller), deliver_(std::move(deliver)) {}

  void want() { wanted_ = true; }
  void tick();

 private:
  void read_piece();

  engine::Poller& poller_;
  std::function<void(std::string)> deliver_;
  bool wanted_ = false;
  bool watching_ = false;
};

}  // namespace tidelock::launch
