// Has a rank of this machine, which may be this one, copy to or from its own memory.
#pragma once

#include "mpi/rma/guard.hpp"
#include "wire/arena.hpp"

namespace tidelock::mpi::rma {

class Delegator {
 public:
  // Throws std::system_error.
  Delegator(const wire::Gate& gate, ContextId window, Rank owner);

  // Whether the owner has been inside MPI since it last kept somebody waiting in vain.
  bool is_worth_asking() const {
    return !asked_.has(wire::Delegation::kIgnored | wire::Delegation::kDeclined);
  }

  // Whether short copies in a row have cost what a trip to the engine does, which joins such
  // copies.
  bool is_in_long_row() const { return short_copies_ >= kLongRow; }
  void end_row() { short_copies_ = 0; }

  // Both are called inside the gate, whose word is `permit`, and return whether all was copied. A
  // write leaves its count in this rank's Stage.
  bool read(std::uint64_t permit, std::span<const Run> runs, std::byte* packed);
  bool write(std::uint64_t permit, std::span<const Run> runs, Source source,
             const wire::Delegation::Write& how, std::byte* fetched = nullptr);

 private:
  static constexpr int kLongRow = 12;

  bool claim(std::span<const Run> runs, bool writes);
  std::int64_t ask(std::uint64_t permit, std::span<const Run> runs);

  const wire::Gate& gate_;
  const ContextId window_;
  const Rank owner_;
  wire::Mailbox& mailbox_;  // the owner's
  wire::Delegation& asked_ = mailbox_.delegations.of_ranks;
  int short_copies_ = 0;
};

}  // namespace tidelock::mpi::rma
