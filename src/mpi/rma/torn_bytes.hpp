// Notices when a rank stores, under its lock on its own window, into bytes that an open report
// calls safe to roll back. Which elements it stored cannot be known, so the report is marked as
// spoiled. The check must cost no rank its lock or its life, so it covers only the first
// kMostBytes, and nothing if memory is short.
#pragma once

#include "mpi/rma/access.hpp"

namespace tidelock::mpi::rma {

class TornBytes {
 public:
  // After the grant, and before the unlock.
  void remember(Access& own, const void* base) {
    if (own.gate && own.gate->user().newest_report() != 0) copy(own, base);
  }
  bool remembers() const { return !copies_.empty(); }
  void compare(Access& own, const void* base);

 private:
  static constexpr std::int64_t kMostBytes = 16 << 20;

  struct Range {
    wire::ReportId report;
    std::int64_t offset;
    std::int64_t length;
    std::size_t copy = 0;  // its place in `copies_`
  };

  static std::vector<Range> ask_ranges(Access& own);
  void copy(Access& own, const void* base);

  wire::ReportId newest_ = 0;  // when the ranges were asked for. They can only have shrunk.
  std::vector<Range> ranges_;  // by report and offset
  std::vector<std::byte> copies_;
};

}  // namespace tidelock::mpi::rma
