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
  // block. After a FileError the attempt is stopped, and the machine takes no more.
  std::function<void()> make_folder;
  std::function<void()> note_prepared;  // before any rank starts
  std::function<void()> sync_files;     // this one on each machine, after its ranks
};

class EnsembleShare : public protocol::AttemptScheduler {
 public:
  virtual ~EnsembleShare() = default;

  // Right after started(), on each machine that has ranks of it.
  virtual AttemptSetup setup(protocol::AttemptId id) = 0;
};

}  // namespace tidelock::launch
