// The engine's hold on its machine's shared memory.
#pragma once

#include <deque>

#include "base/job.hpp"
#include "base/mapping.hpp"
#include "wire/arena.hpp"

namespace tidelock::engine {

class Arena {
 public:
  Arena(const Job& job, MachineId self, Temper temper);

  int fd() const { return file_.get(); }
  wire::MachinePage& page() const { return *page_.as<wire::MachinePage>(); }
  // Throws std::system_error, also if the bytes are not all in ranks' slices.
  Mapping map(std::uint64_t offset, std::uint64_t bytes) const;

  // Frees what an ended rank allocated for itself, a little at each tick().
  void scrap(std::size_t rank_index);
  void tick();

 private:
  Fd file_;
  std::uint64_t bytes_;
  Mapping page_;
  std::deque<std::pair<std::uint64_t, std::uint64_t>> scrap_;  // start and end
};

}  // namespace tidelock::engine
