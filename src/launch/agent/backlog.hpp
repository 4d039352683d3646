// A queue of messages that is kept in an unnamed file, for a launcher that is stopped.
#pragma once

#include <deque>

#include "base/fd.hpp"
#include "launch/link/json.hpp"

namespace tidelock::launch {

class Backlog {
 public:
  bool empty() const { return sizes_.empty() && unfiled_.empty(); }
  // False from a failed write until all has been taken. It still takes more, into memory.
  bool has_room() const { return unfiled_.empty(); }
  void push(Json message);
  Json pop();

 private:
  Fd file_;
  off_t read_to_ = 0;
  std::deque<std::size_t> sizes_;  // of those in the file
  std::deque<Json> unfiled_;
};

}  // namespace tidelock::launch
