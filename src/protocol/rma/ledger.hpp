// Which bytes of one target each holder has written and not yet saved, and the reports that
// reclaims have left there.
//
// A write costs one append to a log, whatever its shape, and most logs are thrown away unread at
// the next flush or unlock. Only what overflows the log, or what a report's reader needs, is folded
// into tiles. Saving, reclaiming and retiring touch neither: they change what a batch's id stands
// for.
#pragma once

#include <memory>

#include "base/fifo.hpp"
#include "protocol/observation.hpp"
#include "protocol/rma/tiles.hpp"

namespace tidelock::protocol {

// One holder's account.
struct Writer {
  wire::Ticket acknowledged = 0;  // the last flush or unlock
  BatchId first = 0;              // of those that are not known to be saved
  BatchId last = 0;
  bool last_is_open = false;  // it takes the next write
  bool is_spoiled = false;    // it may lack a write

  void acknowledge(wire::Ticket ticket) {
    acknowledged = ticket;
    last_is_open = false;
  }
};

struct Report {
  wire::ReportId id = 0;
  ReportSummary summary;  // its sizes are upper bounds until it has been read
  BatchId first = 0;
  bool is_spoiled = false;  // its flags are untrue
};

class Ledger {
 public:
  // Gives the ranges of one report, a slice at a time. It keeps a report that is retired meanwhile,
  // and takes in no write that came after it was made, so writers cannot hold it up.
  class Reader {
   public:
    Reader(Ledger& ledger, std::shared_ptr<Report> report);

    const Report& report() const { return *report_; }
    // Replaces `ranges` by the next ones, which may be none. Returns whether they are the last.
    bool read(std::vector<wire::Ranges>& ranges, Effort& allowance);

   private:
    Ledger* ledger_;
    std::shared_ptr<Report> report_;
    std::uint64_t horizon_;
    std::int64_t next_tile_ = 0;
    RangePacker packer_;
    std::uint64_t ranges_ = 0;
    std::uint64_t bytes_ = 0;
  };

  Ledger() = default;
  Ledger(const Ledger&) = delete;
  Ledger& operator=(const Ledger&) = delete;

  void open() { ++accounts_; }
  void record(Writer& writer, const Run& run);
  // A write that no report can have, though it may rewrite what one has.
  void record_saved(const Run& run);
  void confirm(Writer& writer, wire::Ticket ticket);
  // Confirms all its writes so far.
  void save(Writer& writer);
  void close(Writer& writer);
  // The writes so far among these offsets will spoil any later report that has them.
  void lose_track(const Stretch& offsets);

  // Reports the writer's unsaved bytes. `in_doubt` says that a Confirm may have been lost.
  const Report& file(Writer& writer, Rank origin, Cause cause, bool in_doubt, Effort& allowance);
  // Reports all `size` bytes, for a holder that could store directly.
  const Report& file_direct(std::int64_t size, Rank origin, Cause cause);
  void retire(wire::ReportId through);

  // Whether a holder or a report has bytes that a write could rewrite.
  bool has_unsaved() const { return !batches_.empty(); }
  // An interval that holds those bytes. It is tight while only reports have any.
  Stretch unsaved() const {
    return batches_.size() == reported_batches_ ? reported_ : Stretch::everything();
  }
  // Zero if no report is open.
  wire::ReportId newest() const { return reports_.empty() ? 0 : reports_.back()->id; }
  const std::vector<std::shared_ptr<Report>>& reports() const { return reports_; }

  // Whether it has tiles that nothing needs any more.
  bool has_litter() const { return folded_batches_ == 0 && !tiles_.empty(); }
  void sweep(Effort& allowance);

  void archive(Archive& io);  // see handover.cpp

 private:
  struct Entry {
    Run run;  // its blocks ascend and do not touch; it has none if a later entry repeats it
    BatchId batch;
  };

  bool idle() const { return accounts_ == 0 && reports_.empty(); }
  void append(const Run& run, BatchId batch);
  void drop_what_the_last_repeats();
  bool fold(std::uint64_t horizon, Effort& allowance);
  BatchId release(BatchId first, wire::Ticket before);
  void trim();
  void drop_oldest();
  Report& keep(const Report& report);
  Report& add_report(Rank origin, Cause cause, BatchId first);
  std::uint64_t logged() const { return removed_ + log_.size(); }

  Batches batches_;
  std::size_t folded_batches_ = 0;
  std::size_t reported_batches_ = 0;
  Stretch reported_;  // by any of them, since there were none
  std::size_t accounts_ = 0;
  Fifo<Entry> log_;
  std::int64_t blocks_ = 0;            // of its entries
  std::uint64_t removed_ = 0;          // entries, from the front of the log
  std::uint64_t horizon_ = 0;          // of the newest reader, which needs every entry before it
  std::vector<std::uint64_t> latest_;  // by the hash of a strided run, where the log last had one
  Tiles tiles_;
  std::vector<std::shared_ptr<Report>> reports_;  // each gives up its batches when it goes
  wire::ReportId report_ids_ = 0;
};

}  // namespace tidelock::protocol
