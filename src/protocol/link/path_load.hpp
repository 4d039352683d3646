// Whether a machine's own transfers fill its path, so that answers on all its links queue behind
// them or are dropped. Only late links' bytes count, or a busy machine would excuse a sick peer.
//
// Every `now` is running time.
#pragma once

#include "protocol/now.hpp"

namespace tidelock::protocol {

class PathLoad {
 public:
  // `is_backed_up` says that more of the connection's bytes were waiting for the path.
  void carried(std::uint64_t bytes, bool is_backed_up, Time now);
  bool is_full(Time now) const;

 private:
  Time explained_until_ = kLongAgo;
};

}  // namespace tidelock::protocol
