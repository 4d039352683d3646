// Describes a strided array section by a datatype.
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

void explain(const char* routine, const char* buffer) {
  std::fprintf(stderr,
               "%s: %s is a strided array section that this call cannot use; "
               "pass a contiguous array\n",
               routine, buffer);
}

}  // namespace

MPI_Datatype strided_datatype(const CFI_cdesc_t* array, MPI_Count count, MPI_Datatype item) {
  MPI_Count lower_bound = 0;
  MPI_Count extent = 0;
  PMPI_Type_get_extent_c(item, &lower_bound, &extent);
  const auto element = static_cast<MPI_Count>(array->elem_len);
  if (lower_bound != 0 || extent <= 0 || element % extent != 0) return MPI_DATATYPE_NULL;
  // Data outside the extent would belong to a neighbour in the section, and not in memory.
  MPI_Count first_byte = 0;
  MPI_Count true_extent = 0;
  PMPI_Type_get_true_extent_c(item, &first_byte, &true_extent);
  if (first_byte < 0 || first_byte + true_extent > extent) return MPI_DATATYPE_NULL;

  std::vector<Level> levels = {{element / extent, extent, 1}};
  const auto items_so_far = [&] { return levels.back().length * levels.back().items; };
  for (int i = 0; i < array->rank; ++i) {
    levels.push_back({array->dim[i].extent, array->dim[i].sm, items_so_far()});
  }
  if (count > items_so_far()) return MPI_DATATYPE_NULL;
  MPI_Datatype datatype = first_items(levels, count, item);
  PMPI_Type_commit(&datatype);
  return datatype;
}

int refuse_section(const char* routine, const char* buffer, MPI_Comm owner) {
  explain(routine, buffer);
  PMPI_Comm_call_errhandler(owner, MPI_ERR_BUFFER);
  return MPI_ERR_BUFFER;
}

int refuse_section(const char* routine, const char* buffer, MPI_Win owner) {
  explain(routine, buffer);
  PMPI_Win_call_errhandler(owner, MPI_ERR_BUFFER);
  return MPI_ERR_BUFFER;
}

int refuse_section(const char* routine, const char* buffer, MPI_File owner) {
  explain(routine, buffer);
  PMPI_File_call_errhandler(owner, MPI_ERR_BUFFER);
  return MPI_ERR_BUFFER;
}

}  // namespace tidelock::fortran
