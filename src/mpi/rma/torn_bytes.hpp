// Notices when a rank stores, under its lock on its own window, into bytes that an open report
// calls safe to roll back, be it that window's or that of another over the same bytes. Which
// elements it stored cannot be known, so the report is marked as spoiled. The check must cost no
// rank its lock or its life, so it copies few of those bytes, and keeps a digest for each piece of
// the rest.
#pragma once

#include "mpi/rma/access.hpp"
#include "mpi/rma/regions.hpp"

namespace tidelock::mpi::rma {

struct Window;

class TornBytes {
 public:
  // After the grant, and before the unlock. Of a dynamic window, only what is attached is read.
  void remember(Access& own, const Window& window) {
    remembered_.clear();
    if (own.gate && news_at(own) != News()) take_in(own, window);
  }
  bool remembers() const { return !remembered_.empty(); }
  void compare(Access& own, const Window& window);

  // Whether all that it remembers is still attached.
  bool is_within(const Regions& regions) const;

 private:
  // One report's ranges with flags 0. Their bytes, packed, are cut into pieces.
  struct Torn {
    ContextId window = 0;
    wire::ReportId report = 0;
    std::vector<Run> runs;        // within the window that is locked
    std::vector<std::byte> copy;  // of the first pieces
    std::vector<std::size_t> digests;
  };

  // Changes when reports come, and is zero if none can matter.
  using News = std::pair<wire::ReportId, std::uint64_t>;
  static News news_at(Access& own) {
    const protocol::GateUser& user = own.gate->user();
    return {user.newest_report(), user.is_overlapped() ? user.overlap_news() : 0};
  }

  static std::vector<Torn> ask_ranges(Access& own, const Window& window);
  void take_in(Access& own, const Window& window);
  static bool leave_changes(Torn& torn, const void* base);
  static bool has_change_in(const Torn& changes, std::span<const Run> still_torn);

  News news_;  // when the ranges were asked for. They can only have shrunk.
  std::vector<Torn> ranges_;
  std::vector<Torn> remembered_;
};

}  // namespace tidelock::mpi::rma
