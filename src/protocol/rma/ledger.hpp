// Which bytes of one target each holder has written and not yet saved, and the reports that
// reclaims have left there.
//
// A write costs one append to a log, and most logs are thrown away unread at the next flush or
// unlock. Only a reclaim, or a log that has grown long, is folded into exact ranges.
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
  RangeMap<Mark> ranges;

  ReportSummary summary() const;
};

class Ledger {
 public:
  void open(Writer& writer);
  void record(const Writer& writer, const Run& run);
  void confirm(Writer& writer, wire::Ticket ticket);
  void close(Writer& writer);

  // The writer's unsaved bytes, flagged. `in_doubt` says that a Confirm may have been lost.
  RangeMap<Mark> damage(const Writer& writer, bool in_doubt);
  const Report& file(Rank origin, Cause cause, RangeMap<Mark> ranges);
  void retire(wire::ReportId through);

  // Zero if no report is open.
  wire::ReportId newest() const { return reports_.empty() ? 0 : reports_.back().id; }
  const std::deque<Report>& reports();

 private:
  struct Entry {
    Run run;
    std::uint64_t writer;
    wire::Ticket position;
  };

  void shorten();
  void drop_repeats();
  void fold(std::size_t count);
  bool has_ranges() const;

  boost::intrusive::list<Writer> writers_;
  std::vector<Entry> log_;
  std::deque<Report> reports_;
  std::uint64_t serials_ = 0;
  wire::ReportId report_ids_ = 0;
};

}  // namespace tidelock::protocol
