// The memory that this rank has attached to a dynamic window.
#pragma once

#include <set>

#include "mpi/memory/heap.hpp"
#include "protocol/rma/bounds.hpp"
#include "wire/regions.hpp"

namespace tidelock::mpi::rma {

class Regions {
 public:
  // Throws MPI_ERR_NO_MEM.
  explicit Regions(ContextId window);

  std::uint64_t log_offset() const { return offset_; }

  const protocol::Bounds& attached() const { return attached_; }
  // Whether the engine has seen every region, and found none of these addresses in a mapped file.
  bool are_in_memory(const Stretch& addresses) const {
    return log().surveyed == log().written && !addresses.meets({log().disk_begin, log().disk_end});
  }
  void attach(const void* base, std::int64_t size);
  // Once this returns, the engine never touches the memory again.
  void detach(const void* base);

 private:
  wire::RegionLog& log() const { return *reinterpret_cast<wire::RegionLog*>(block_.data()); }
  void await_engine() const;
  void await_room();
  void append(wire::RegionLog::Change change);

  ContextId window_;
  std::uint64_t offset_;
  memory::Block block_;
  protocol::Bounds attached_{0};
  std::set<const void*> shared_;      // perhaps
  std::multiset<const void*> empty_;  // they overlap nothing, and the engine need not know them
};

}  // namespace tidelock::mpi::rma
