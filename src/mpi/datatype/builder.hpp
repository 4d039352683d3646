// Assembles a derived datatype from placed copies of other types.
#pragma once

#include <memory>
#include <optional>

#include "mpi/datatype/datatype.hpp"

namespace tidelock::mpi {

// These throw MPI_ERR_ARG if the result does not fit in 64 bits.
std::int64_t checked_sum(std::int64_t a, std::int64_t b);
std::int64_t checked_product(std::int64_t a, std::int64_t b);

class TypeBuilder {
 public:
  // Appends `count` copies of `type`, the first at `displacement` and the rest `stride` apart.
  TypeBuilder& add(const Datatype& type, std::int64_t displacement, std::int64_t count,
                   std::int64_t stride);
  TypeBuilder& add(const Datatype& type, std::int64_t displacement = 0, std::int64_t count = 1) {
    return add(type, displacement, count, type.extent);
  }

  // Each of the three ends the builder's use.
  std::shared_ptr<Datatype> finish();
  // With the extent rounded up as a C compiler pads a struct.
  std::shared_ptr<Datatype> finish_padded();
  std::shared_ptr<Datatype> finish_resized(std::int64_t lb, std::int64_t extent);

 private:
  void add_signature(const Datatype& type, std::int64_t count);

  std::shared_ptr<Datatype> type_ = std::make_shared<Datatype>();
  std::optional<ByteSpan> bounds_;
  std::optional<ByteSpan> explicit_bounds_;  // those of resized parts, which override the others
  std::optional<ByteSpan> true_bounds_;
};

}  // namespace tidelock::mpi
