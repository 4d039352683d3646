// The standard's rules for a derived type's size, bounds and signature.
#include "mpi/datatype/builder.hpp"

namespace tidelock::mpi {
namespace {

[[noreturn]] void throw_too_large() {
  throw Error(MPI_ERR_ARG, "the datatype's size or bounds do not fit in 64 bits");
}

std::int64_t width(ByteSpan span) {
  std::int64_t result = 0;
  if (__builtin_sub_overflow(span.end, span.begin, &result)) throw_too_large();
  return result;
}

// Widens `bounds` to hold [lb, lb + extent) at each of the displacements that `places` spans.
void include(std::optional<ByteSpan>& bounds, ByteSpan places, std::int64_t lb,
             std::int64_t extent) {
  const ByteSpan added{checked_sum(places.begin, lb),
                       checked_sum(places.end, checked_sum(lb, extent))};
  const ByteSpan old = bounds.value_or(added);
  bounds = ByteSpan{std::min(old.begin, added.begin), std::max(old.end, added.end)};
  width(*bounds);
}

}  // namespace

std::int64_t checked_sum(std::int64_t a, std::int64_t b) {
  if (__builtin_add_overflow(a, b, &a)) throw_too_large();
  return a;
}

std::int64_t checked_product(std::int64_t a, std::int64_t b) {
  if (__builtin_mul_overflow(a, b, &a)) throw_too_large();
  return a;
}

TypeBuilder& TypeBuilder::add(const Datatype& type, std::int64_t displacement, std::int64_t count,
                              std::int64_t stride) {
  check_count(count);
  if (count == 0) return *this;
  const std::int64_t last = checked_sum(displacement, checked_product(count - 1, stride));
  const ByteSpan places{std::min(displacement, last), std::max(displacement, last)};
  if (type.resized) include(explicit_bounds_, places, type.lb, type.extent);
  if (type.size == 0) return *this;

  include(bounds_, places, type.lb, type.extent);
  include(true_bounds_, places, type.true_lb, type.true_extent);
  type_->basic = type_->size == 0 || type_->basic == type.basic ? type.basic : nullptr;
  type_->size = checked_sum(type_->size, checked_product(count, type.size));
  type_->alignment = std::max(type_->alignment, type.alignment);
  const std::int64_t largest = type.largest_aligned;
  const bool stays_aligned = largest != 0 && type_->largest_aligned != 0 &&
                             displacement % largest == 0 && (count == 1 || stride % largest == 0);
  type_->largest_aligned = stays_aligned ? std::max(type_->largest_aligned, largest) : 0;
  type_->layout.append(type.layout.repeated(count, stride), displacement);
  add_signature(type, count);
  return *this;
}

void TypeBuilder::add_signature(const Datatype& type, std::int64_t count) {
  // A pair such as MPI_2INT stays one part, so that no fragment ends within it.
  if (type.parts.size() == 1 && !type.predefined) {
    return add_signature(*type.parts[0].type, count * type.parts[0].count);
  }
  type_->elements += count * type.elements;
  auto& parts = type_->parts;
  if (parts.empty() || parts.back().type.get() != &type) parts.push_back({type.share(), 0});
  parts.back().count += count;
}

std::shared_ptr<Datatype> TypeBuilder::finish() {
  Datatype& type = *type_;
  const ByteSpan bounds = explicit_bounds_.value_or(bounds_.value_or(ByteSpan{}));
  const ByteSpan true_bounds = true_bounds_.value_or(ByteSpan{});
  type.resized = explicit_bounds_.has_value();
  type.lb = bounds.begin;
  type.extent = width(bounds);
  type.true_lb = true_bounds.begin;
  type.true_extent = width(true_bounds);
  type.dense = type.size == 0 || (type.layout.single_run() && type.layout.runs[0].count == 1 &&
                                  type.size == type.extent);
  if (type.basic != nullptr) {
    type.element = type.basic->element;
    type.family = type.basic->family;
  }
  return std::move(type_);
}

std::shared_ptr<Datatype> TypeBuilder::finish_padded() {
  if (bounds_) {
    const std::int64_t alignment = type_->alignment;
    bounds_->end = checked_sum(bounds_->end, (alignment - width(*bounds_) % alignment) % alignment);
  }
  return finish();
}

std::shared_ptr<Datatype> TypeBuilder::finish_resized(std::int64_t lb, std::int64_t extent) {
  explicit_bounds_ = ByteSpan{lb, checked_sum(lb, extent)};
  return finish();
}

}  // namespace tidelock::mpi
