// The memory of large frames. It is a file, so that a socket can take its pages without a copy.
#pragma once

#include "base/mapping.hpp"

namespace tidelock::engine {

class ParcelFile {
 public:
  static constexpr std::size_t kMostPieces = 16;

  ParcelFile();

  MutableBytes space() const { return {mapping_.data(), mapping_.size()}; }
  // Like sendmsg, but the socket keeps pieces that lie in space() by reference.
  ssize_t send(const Fd& socket, std::span<const Bytes> pieces) const;

 private:
  bool holds(Bytes piece) const;
  ssize_t send_pages(const Fd& socket, Bytes piece) const;

  Fd file_;
  Mapping mapping_;
};

}  // namespace tidelock::engine
