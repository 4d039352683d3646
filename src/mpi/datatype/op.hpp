// Reduction operators, predefined and user-defined, applied to datatypes.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <memory>

#include "data/join.hpp"
#include "mpi/datatype/datatype.hpp"

namespace tidelock::mpi {

// The operator of an accumulate on `type`. Throws MPI_ERR_OP unless it is predefined and legal for
// the type, and MPI_ERR_TYPE if the type mixes predefined types. MPI_REPLACE and MPI_NO_OP are
// legal for every predefined type.
Operator accumulate_operator(MPI_Op op, const Datatype& type);

struct UserOp;

// An operator bound to a datatype, for a collective. It stays valid after either is freed.
class Reduction {
 public:
  Reduction() = default;
  // Throws MPI_ERR_OP for a bad handle, or an operator that has no meaning for the type.
  Reduction(MPI_Op op, const Datatype& type);

  // Null for a program's own operator.
  Joiner joiner() const { return joiner_; }
  // Whether the bits of a result are the same however the operands are grouped.
  bool is_exact() const { return joiner_ != nullptr && tidelock::is_exact(type_->element); }

  // Computes inout[i] = in[i] OP inout[i] for `count` packed items of the type.
  void apply(std::byte* inout, const std::byte* in, std::int64_t count) const {
    if (reducer_ != nullptr) {
      reducer_(inout, in, static_cast<std::size_t>(count * elements_per_item_));
    } else if (user_) {
      apply_user(inout, in, count);
    }
  }

  // The same for buffers that are laid out as the type says.
  void apply_in_layout(void* inout, const void* in, std::int64_t count) const;

 private:
  void apply_user(std::byte* inout, const std::byte* in, std::int64_t count) const;

  Reducer reducer_ = nullptr;
  std::int64_t elements_per_item_ = 0;
  Joiner joiner_ = nullptr;
  std::shared_ptr<const UserOp> user_;
  DatatypePtr type_;
};

}  // namespace tidelock::mpi
