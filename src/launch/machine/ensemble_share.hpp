// What one machine's supervisor needs of an ensemble: its scheduling, and its state folder.
#pragma once

#include <functional>

#include "launch/system/text.hpp"
#include "protocol/attempt.hpp"

namespace tidelock::launch {

struct AttemptSetup {
  std::string folder;   // an absolute path
  Strings environment;  // NAME=VALUE, for the commands and the ranks
  // The attempt's first machine calls these on a thread that may outlast the engine. They may
  // block. An exception fails the attempt as its prepare command would.
  std::function<void()> make_folder;
  std::function<void()> note_prepared;  // before any rank starts
};

class EnsembleShare : public protocol::AttemptScheduler {
 public:
  virtual ~EnsembleShare() = default;

  // Right after started(), on each machine that has ranks of it.
  virtual AttemptSetup setup(protocol::AttemptId id) = 0;
};

}  // namespace tidelock::launch
