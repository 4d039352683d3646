// The engine's hold on the sockets at which its ranks get early copies. It reads them only when it
// parts from a machine, so that it alone decides what had come by then. For the control thread.
#pragma once

#include <map>

#include "base/fd.hpp"
#include "engine/local/ports.hpp"
#include "protocol/data/data_path.hpp"

namespace tidelock::engine {

class EarlySockets {
 public:
  EarlySockets(wire::EarlyTerms& terms, const Key& session_key, const Ip& bound_ip,
               const Ip& own_ip);

  // Takes the sockets that ranks have opened, and closes those of ranks that have ended.
  void tick(const Ports& ports);
  void part_from(MachineId machine, protocol::DataPath& data);

 private:
  wire::EarlyTerms& terms_;
  std::map<Rank, Fd> sockets_;  // empty where the system refused, so that the rank gets no copies
};

}  // namespace tidelock::engine
