// What one machine's supervisor needs of an ensemble: its scheduling, and its state folder.
#pragma once

#include <functional>

#include "launch/system/text.hpp"
#include "protocol/attempt.hpp"
#include "protocol/ensemble/holds.hpp"

namespace tidelock::launch {

struct AttemptSetup {
  std::string folder;  // an absolute path
  // Its machines take turns at its output by locking this byte of this file.
  std::string turns_file;
  std::int64_t turns_byte = 0;
  // These are called on threads that may outlast the engine. They may block, and throw FileError.
  std::function<Strings()> environment;  // NAME=VALUE, for the commands and the ranks
  std::function<void()> make_folder;     // this and the next on the attempt's first machine
  std::function<void()> note_prepared;   // before any rank starts
  std::function<void()> try_writing;     // fails if the run has lost its folder, or that is full
  std::function<void(const std::string& folder)> sync_files;
};

class EnsembleShare : public protocol::AttemptScheduler {
 public:
  virtual ~EnsembleShare() = default;

  // Right after started(), on each machine that has ranks of it.
  virtual AttemptSetup setup(protocol::AttemptId id) = 0;
  virtual const protocol::ensemble::Holds& holds() const = 0;
};

}  // namespace tidelock::launch
