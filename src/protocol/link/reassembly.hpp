// Cuts a connection's bytes into whole frames, for a transport that carries a stream.
#pragma once

#include "base/buffer.hpp"
#include "protocol/link/frame.hpp"

namespace tidelock::protocol {

class Reassembly {
 public:
  // Where the connection's next bytes go. Earlier frames become invalid.
  MutableBytes space();
  // Returns the frames that these bytes completed, or nothing if they make no sense.
  std::optional<Bytes> filled(std::size_t bytes);
  // Whether the records of a frame have come only in part.
  bool is_within_frame() const { return missing_ > 0; }
  // Gives back the buffer, unless part of a frame is in it.
  void trim();

 private:
  Buffer buffer_;
  std::size_t parsed_ = 0;
  std::size_t filled_ = 0;
  std::size_t missing_ = 0;      // of the partial frame, if its header has come
  std::size_t appetite_ = 4096;  // the least space to offer; grows with the traffic
};

}  // namespace tidelock::protocol
