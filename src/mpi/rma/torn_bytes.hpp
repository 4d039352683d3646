// Notices when a rank stores, under its lock on its own window, into bytes that an open report
// calls safe to roll back. Which elements it stored cannot be known, so the report is marked as
// spoiled. The check must cost no rank its lock or its life, so it copies few of those bytes, and
// keeps a digest for each piece of the rest.
#pragma once

#include "mpi/rma/access.hpp"
#include "mpi/rma/regions.hpp"

namespace tidelock::mpi::rma {

class TornBytes {
 public:
  // After the grant, and before the unlock. Of a dynamic window, only what is attached is read.
  void remember(Access& own, const void* base, const std::optional<Regions>& regions) {
    remembered_.clear();
    if (own.gate && own.gate->user().newest_report() != 0) take_in(own, base, regions);
  }
  bool remembers() const { return !remembered_.empty(); }
  void compare(Access& own, const void* base);

  // Whether all that it remembers is still attached.
  bool is_within(const Regions& regions) const;

 private:
  // One report's ranges with flags 0. Their bytes, packed, are cut into pieces.
  struct Torn {
    wire::ReportId report = 0;
    std::vector<Run> runs;
    std::vector<std::byte> copy;  // of the first pieces
    std::vector<std::size_t> digests;
  };

  static std::vector<Torn> ask_ranges(Access& own);
  void take_in(Access& own, const void* base, const std::optional<Regions>& regions);
  static bool leave_changes(Torn& torn, const void* base);
  static bool has_change_in(const Torn& changes, std::span<const Run> still_torn);

  wire::ReportId newest_ = 0;  // when the ranges were asked for. They can only have shrunk.
  std::vector<Torn> ranges_;
  std::vector<Torn> remembered_;
};

}  // namespace tidelock::mpi::rma
