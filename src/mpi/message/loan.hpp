// Lets a receiver on the same machine copy a long message straight from its sender's memory.
//
// A sender whose call fails takes its buffer back without asking, so a copy counts only if the
// loan's seal is still in place afterwards.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/ids.hpp"

namespace tidelock::mpi::message {

struct Loan {
  std::uint64_t pid = 0;  // zero if nothing is lent
  std::uint64_t address = 0;
  std::uint64_t seal_address = 0;
  std::uint64_t seal = 0;
};

class Lender {
 public:
  Loan lend(const void* address);
  void take_back() { seal_.store(0); }

 private:
  std::atomic<std::uint64_t> seal_ = 0;
};

// Fills `out` from the start of the loan. False if the loan has ended or the system refuses.
bool copy_loan(Rank lender, const Loan& loan, MutableBytes out);

}  // namespace tidelock::mpi::message
