// Notices when something other than an operation changes the bytes that one report calls safe to
// roll back. That is a plain store, which only its result can show.
//
// The bytes are cut into pieces, and each piece has a sum of its words, each times a weight that
// depends on its place. An operation takes what it rewrites out of the sum, so it costs no more
// than its own bytes, and hides no store beside it.
#pragma once

#include <deque>

#include "protocol/rma/ledger.hpp"
#include "protocol/rma/memory.hpp"

namespace tidelock::protocol {

enum class Progress : std::uint8_t { kDone, kNeedsTime, kNeedsDisk };

class Digest {
 public:
  Digest(Ledger& ledger, const std::shared_ptr<Report>& report);

  wire::ReportId report() const { return report_->id; }
  bool is_taken() const { return !reader_ && untaken_.empty() && !next_; }
  // An interval that holds the bytes which it watches, or may yet watch.
  Stretch watched() const;

  Progress take(Memory& memory, Effort& allowance);
  // Spoils the report if a piece that meets `rest` has changed. It cuts off `rest` what it has
  // done.
  Progress compare(Memory& memory, Stretch& rest, Effort& allowance);
  // Stops watching a run that has been written. `before` has the bytes that were there. If it is
  // null, the rest of a piece that is partly written is taken as it is now.
  void rewritten(Memory& memory, const Run& run, const std::byte* before);
  // Other memory is now at these offsets, and its values may be the same by chance. This spoils the
  // report if it may have bytes to watch there.
  void spoil(const Stretch& offsets);

 private:
  __extension__ using Sum = unsigned __int128;

  // In a dynamic window it lay in one region when it was cut, or between two.
  struct Piece {
    Sum sum = 0;
    Stretch bytes;
    std::vector<Run> runs;  // none once all have been rewritten
    std::int64_t left = 0;  // of their bytes
    // A bit for each of those, by words. It is empty until the first is rewritten.
    std::vector<std::uint8_t> watched;
    bool was_detached = false;  // when it was to be read, so it has no sum

    std::uint8_t& bits_of(std::int64_t word) { return watched[word - bytes.begin / 8]; }
    std::optional<Sum> read(Memory& memory);
    bool may_have_changed(Memory& memory);
    void take_out(const Stretch& block, const std::byte* values);
    void drop();
  };

  std::vector<Run> cut_below(std::int64_t limit);
  std::deque<Piece>::iterator piece_from(std::int64_t offset);
  std::optional<std::vector<std::int64_t>> watched_blocks(const Run& run);
  void block_rewritten(Memory& memory, const Stretch& block, const std::byte* before);

  std::shared_ptr<Report> report_;
  std::optional<Ledger::Reader> reader_;  // until it has given all ranges
  std::deque<Run> untaken_;
  std::optional<Piece> next_;  // it waits for its pages
  std::deque<Piece> pieces_;   // ascending; the first and the last have bytes left
};

}  // namespace tidelock::protocol
