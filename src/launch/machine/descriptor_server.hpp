// Gives the job's descriptors again to a rank whose wrapper has closed them, as tcsh and Python's
// subprocess do.
#pragma once

#include "engine/engine.hpp"

namespace tidelock::launch {

class DescriptorServer {
 public:
  explicit DescriptorServer(engine::Engine& engine);
  DescriptorServer(const DescriptorServer&) = delete;
  DescriptorServer& operator=(const DescriptorServer&) = delete;

  // The variable by which a rank finds it, with its value.
  std::string setting() const;

 private:
  void answer();

  engine::Engine& engine_;
  Fd listener_;
};

}  // namespace tidelock::launch
