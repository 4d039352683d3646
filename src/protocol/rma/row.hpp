// Short operations of one kind that follow each other in an epoch, applied by one copy. Where the
// engine cannot map a window, each copy is a system call or a trip to the owner's core.
#pragma once

#include <bitset>

#include "protocol/rma/operation.hpp"

namespace tidelock::protocol {

// Large: make one and reuse.
class Row {
 public:
  static Row& scratch();  // one for each thread

  void clear() { all_.header_.runs = 0, all_.bytes_ = 0; }
  std::size_t size() const { return all_.header_.runs; }

  // The operation in a record's body, if it can come next. If two offsets may be the same byte, no
  // two updates are known to be apart.
  const Operation* consider(Bytes body, bool may_have_aliases);
  // Adds the one that was just considered.
  void add();

  // It stops at the first fault.
  Operation::Outcome apply(Memory& memory) { return all_.apply(memory, fetched_.data()); }
  const Operation& whole() const { return all_; }
  // Valid until the next call. It has no operand.
  const Operation& at(std::size_t index);
  const std::byte* fetched() const { return fetched_.data(); }  // packed

 private:
  static constexpr std::size_t kMostBytes = 32 * 1024;
  static constexpr int kMarkBits = 14;

  bool mark_elements();

  Operation all_;  // has one run for each
  Operation one_;
  std::bitset<1 << kMarkBits> marks_;  // by a hash of each updated element's place
  std::array<std::byte, kMostBytes> operands_;
  std::array<std::byte, kMostBytes> fetched_;
};

}  // namespace tidelock::protocol
