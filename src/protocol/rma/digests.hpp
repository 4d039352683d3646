// The digests of one target's open reports, for as long as those have bytes to watch.
#pragma once

#include <list>

#include "protocol/rma/digest.hpp"

namespace tidelock::protocol {

class Digests {
 public:
  // How far a comparison of the bytes `within` has come.
  struct Comparison {
    Stretch within = Stretch::everything();
    wire::ReportId report = 0;
    Stretch rest;  // in that report
  };

  bool empty() const { return all_.empty(); }
  // They are taken in order.
  bool are_taken() const { return all_.empty() || all_.back().is_taken(); }
  Stretch watched() const;

  // For the ledger's newest report.
  void add(Ledger& ledger) { all_.emplace_back(ledger, ledger.reports().back()); }
  void retire(wire::ReportId through);

  Progress take(Memory& memory, Effort& allowance);
  // As in Digest, but `before` is packed.
  void rewritten(Memory& memory, const Run& run, const std::byte* before);
  void spoil(const Stretch& offsets);

  // These need all digests taken.
  Progress compare(Memory& memory, Comparison& comparison, Effort& allowance);
  // Comparisons of everything are numbered, so that all who wait for one can share it.
  std::uint64_t next_comparison() const { return compared_ + (under_way_ ? 2 : 1); }
  Progress compare_through(std::uint64_t number, Memory& memory, Effort& allowance);

 private:
  void drop_finished();

  std::list<Digest> all_;  // the oldest first
  std::uint64_t compared_ = 0;
  std::optional<Comparison> under_way_;
};

}  // namespace tidelock::protocol
