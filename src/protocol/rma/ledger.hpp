// Which bytes of one target each holder has written and not yet saved, and the reports that
// reclaims have left there.
//
// A write costs one append to a log, and most logs are thrown away unread at the next flush or
// unlock. Only after a reclaim, or once it has grown long, is a log folded into exact ranges, and
// then a slice at a time: one put can have millions of blocks, and the engine must stay responsive.
#pragma once

#include <boost/intrusive/list.hpp>
#include <deque>

#include "protocol/observation.hpp"
#include "protocol/rma/range_map.hpp"
#include "wire/rma.hpp"

namespace tidelock::protocol {

struct Mark {
  wire::Ticket position = 0;  // any flush with a later ticket covers the write
  std::uint64_t flags = 0;
  bool operator==(const Mark&) const = default;
};

// One holder's account.
struct Writer : boost::intrusive::list_base_hook<> {
  std::uint64_t serial = 0;
  wire::Ticket position = 0;      // of the last sync
  wire::Ticket acknowledged = 0;  // of the last flush
  wire::Ticket confirmed = 0;     // of the last flush that is known to have returned
  RangeMap<Mark> unsaved;         // the folded part
};

struct Report {
  wire::ReportId id = 0;
  Rank origin = 0;
  Cause cause{};
  RangeMap<Mark> ranges;  // the folded part

  // Which entries of the log are still to join it.
  std::uint64_t writer = 0;
  wire::Ticket confirmed = 0;
  wire::Ticket in_doubt_before = 0;

  Mark mark(wire::Ticket position, std::uint64_t flags = 0) const {
    return {.flags = flags | (position < in_doubt_before ? std::uint64_t{wire::kInDoubt} : 0)};
  }
};

class Ledger {
 public:
  void open(Writer& writer);
  void record(const Writer& writer, const Run& run);
  void confirm(Writer& writer, wire::Ticket ticket);
  void close(Writer& writer);

  // Reports the writer's unsaved bytes. `in_doubt` says that a Confirm may have been lost.
  const Report& file(const Writer& writer, Rank origin, Cause cause, bool in_doubt);
  // Reports all `size` bytes, for a holder that could store directly.
  const Report& file_direct(std::int64_t size, Rank origin, Cause cause);
  void retire(wire::ReportId through);

  // Whether no account and no report is open, so that writes need not be recorded.
  bool idle() const { return writers_.empty() && reports_.empty(); }
  // Zero if no report is open.
  wire::ReportId newest() const { return reports_.empty() ? 0 : reports_.back().id; }
  // Folds a slice of the log. Returns whether reports() are now complete.
  bool settle();
  const std::deque<Report>& reports() const { return reports_; }
  // An upper bound until the ledger has settled.
  ReportSummary summary(const Report& report) const;

 private:
  struct Entry {
    Run run;
    std::uint64_t writer;
    wire::Ticket position;
  };

  void shorten();
  void drop_repeats();
  std::size_t slice(std::size_t most_entries, std::int64_t most_blocks) const;
  void fold(std::size_t count);
  bool has_ranges(std::uint64_t except) const;

  boost::intrusive::list<Writer> writers_;
  std::vector<Entry> log_;
  std::deque<Report> reports_;
  std::uint64_t serials_ = 0;
  wire::ReportId report_ids_ = 0;
};

}  // namespace tidelock::protocol
