// Describes a strided array section by a datatype, or packs it.
#include "fortran/section.hpp"

#include <cstdio>
#include <span>
#include <vector>

namespace tidelock::fortran {
namespace {

struct Level {
  MPI_Count length;
  MPI_Count stride;  // in bytes
  MPI_Count items;   // in one step of this level
};

// The first `count` items under the last of `levels`: some whole steps, then part of one more.
MPI_Datatype first_items(std::span<const Level> levels, MPI_Count count, MPI_Datatype item) {
  const Level& level = levels.back();
  const auto inner = levels.first(levels.size() - 1);
  const MPI_Count steps = count / level.items;
  MPI_Datatype result = MPI_DATATYPE_NULL;
  if (inner.empty()) {
    PMPI_Type_contiguous_c(count, item, &result);
    return result;
  }
  MPI_Datatype step = first_items(inner, level.items, item);
  PMPI_Type_create_hvector_c(steps, 1, level.stride, step, &result);
  PMPI_Type_free(&step);
  if (count % level.items == 0) return result;

  MPI_Datatype parts[] = {result, first_items(inner, count % level.items, item)};
  const MPI_Count lengths[] = {1, 1};
  const MPI_Count offsets[] = {0, steps * level.stride};
  PMPI_Type_create_struct_c(2, lengths, offsets, parts, &result);
  for (MPI_Datatype& part : parts) PMPI_Type_free(&part);
  return result;
}

// Visits the contiguous pieces under the first `axes` axes, in Fortran's order.
template <class Visit>
void each_piece(const Array& array, int axes, void* first, const Visit& visit) {
  auto* bytes = static_cast<std::byte*>(first);
  const std::size_t element = array.element_bytes();
  if (axes == 0) return visit({bytes, element});
  const auto [length, stride] = array.axis(axes - 1);
  if (axes == 1 && std::cmp_equal(stride, element)) return visit({bytes, element * length});
  for (std::ptrdiff_t i = 0; i < length; ++i) {
    each_piece(array, axes - 1, bytes + i * stride, visit);
  }
}

void explain(const char* routine, const char* name, const Array& array) {
  const char* why = "is a strided array section that this call cannot use; pass a contiguous array";
  if (array.may_be_c_ptr()) {
    why =
        "is a type(c_ptr) scalar, for which gfortran gives a wrong address, or a class(*) one, "
        "which looks the same; pass an array of one c_ptr, or declare it type(*), dimension(..)";
  } else if (array.may_be_misplaced()) {
    why =
        "points to a component, as after u => cells%u, and gfortran may give a wrong address for "
        "it; pass a plain array, or the first element, u(1), with a vector datatype (a "
        "polymorphic array can look the same; pass it inside select type)";
  } else if (array.may_be_copy()) {
    why =
        "is a component, such as cells(:)%u, or an expression, of which gfortran passes a copy "
        "that is gone when the call returns; pass a plain array, or the first element, cells(1)%u, "
        "with a vector datatype (an array that starts at 0 can look the same; pass a pointer to "
        "it, or with gfortran 11 write a(:))";
  }
  std::fprintf(stderr, "%s: %s %s\n", routine, name, why);
}

}  // namespace

MPI_Datatype strided_datatype(const Array* array, MPI_Count count, MPI_Datatype item) {
  if (item == MPI_DATATYPE_NULL) return item;
  MPI_Count lower_bound = 0;
  MPI_Count extent = 0;
  PMPI_Type_get_extent_c(item, &lower_bound, &extent);
  const auto element = static_cast<MPI_Count>(array->element_bytes());
  if (lower_bound != 0 || extent <= 0 || element % extent != 0) return MPI_DATATYPE_NULL;
  // Data outside the extent would belong to a neighbour in the section, and not in memory.
  MPI_Count first_byte = 0;
  MPI_Count true_extent = 0;
  PMPI_Type_get_true_extent_c(item, &first_byte, &true_extent);
  if (first_byte < 0 || first_byte + true_extent > extent) return MPI_DATATYPE_NULL;

  std::vector<Level> levels = {{element / extent, extent, 1}};
  const auto items_so_far = [&] { return levels.back().length * levels.back().items; };
  for (int i = 0; i < array->rank(); ++i) {
    levels.push_back({array->axis(i).length, array->axis(i).stride, items_so_far()});
  }
  if (count > items_so_far()) return MPI_DATATYPE_NULL;
  MPI_Datatype datatype = first_items(levels, count, item);
  PMPI_Type_commit(&datatype);
  return datatype;
}

void Packed::pack(Use use) {
  std::size_t total = array_->element_bytes();
  for (int i = 0; i < array_->rank(); ++i) total *= array_->axis(i).length;
  packed_.resize(total);
  std::byte* next = packed_.data();
  each_piece(*array_, array_->rank(), array_->base(),
             [&](std::span<std::byte> piece) { next = std::ranges::copy(piece, next).out; });
  if (use == kWritten) before_ = packed_;
}

void Packed::store_changes() const {
  const std::byte* now = packed_.data();
  const std::byte* before = before_.data();
  each_piece(*array_, array_->rank(), array_->base(), [&](std::span<std::byte> piece) {
    for (std::byte& byte : piece) {
      if (*now != *before++) byte = *now;
      ++now;
    }
  });
}

int refuse(const char* routine, const char* name, const Array* array, MPI_Comm owner) {
  explain(routine, name, *array);
  PMPI_Comm_call_errhandler(owner, MPI_ERR_BUFFER);
  return MPI_ERR_BUFFER;
}

int refuse(const char* routine, const char* name, const Array* array, MPI_Win owner) {
  explain(routine, name, *array);
  PMPI_Win_call_errhandler(owner, MPI_ERR_BUFFER);
  return MPI_ERR_BUFFER;
}

int refuse(const char* routine, const char* name, const Array* array, MPI_File owner) {
  explain(routine, name, *array);
  PMPI_File_call_errhandler(owner, MPI_ERR_BUFFER);
  return MPI_ERR_BUFFER;
}

}  // namespace tidelock::fortran
