#include "fortran/check/datatypes.hpp"

#include <fmt/format.h>
#include <mpi.h>

#include <algorithm>
#include <array>

namespace tidelock::fortran::check {
namespace {

struct RealType {
  MPI_Datatype handle;
  Text name;
  Text type;
  int elements = 1;
};

const std::array<RealType, 16> kRealTypes{
    {{MPI_REAL, "MPI_REAL", "REAL 4"},
     {MPI_DOUBLE_PRECISION, "MPI_DOUBLE_PRECISION", "REAL 8"},
     {MPI_COMPLEX, "MPI_COMPLEX", "COMPLEX 4"},
     {MPI_DOUBLE_COMPLEX, "MPI_DOUBLE_COMPLEX", "COMPLEX 8"},
     {MPI_REAL4, "MPI_REAL4", "REAL 4"},
     {MPI_REAL8, "MPI_REAL8", "REAL 8"},
     {MPI_REAL16, "MPI_REAL16", "REAL 16"},
     {MPI_COMPLEX8, "MPI_COMPLEX8", "COMPLEX 4"},
     {MPI_COMPLEX16, "MPI_COMPLEX16", "COMPLEX 8"},
     {MPI_COMPLEX32, "MPI_COMPLEX32", "COMPLEX 16"},
     {MPI_FLOAT, "MPI_FLOAT", "REAL 4"},
     {MPI_DOUBLE, "MPI_DOUBLE", "REAL 8"},
     {MPI_C_FLOAT_COMPLEX, "MPI_C_FLOAT_COMPLEX", "COMPLEX 4"},
     {MPI_C_DOUBLE_COMPLEX, "MPI_C_DOUBLE_COMPLEX", "COMPLEX 8"},
     {MPI_2REAL, "MPI_2REAL", "REAL 4", 2},
     {MPI_2DOUBLE_PRECISION, "MPI_2DOUBLE_PRECISION", "REAL 8", 2}}};

// The value of a constant such as 4, or of a handle of mpi_f08 such as mpi_op(35).
std::optional<std::int64_t> constant_at(const Call& call, std::size_t place) {
  Text text = place < call.arguments.size() ? call.arguments[place] : Text();
  const Text name = take_until(text, "(");
  return integer_in(name == "mpi_datatype" || name == "mpi_op" ? take_group(text) : name);
}

bool is_handle(const Call& call, std::size_t place, const void* handle) {
  return constant_at(call, place) == reinterpret_cast<std::intptr_t>(handle);
}

// A procedure may choose among several calls by the kind of what its buffer really holds.
bool has_other_datatype(const Call& call, const BufferArgument& buffer) {
  return std::ranges::any_of(call.scope->procedure().calls, [&](const Call& other) {
    return other.name == call.name && other.arguments.size() > buffer.datatype &&
           other.arguments[buffer.place] == call.arguments[buffer.place] &&
           other.arguments[buffer.datatype] != call.arguments[buffer.datatype];
  });
}

}  // namespace

Finding check_datatype(const Call& call, const Routine& routine, const BufferArgument& buffer) {
  const auto variable = Variable::of(call.arguments[buffer.place], *call.scope);
  const auto* const given = std::ranges::find_if(kRealTypes, [&](const RealType& each) {
    return is_handle(call, buffer.datatype, each.handle);
  });
  if (!variable || given == kRealTypes.end() || buffer.is_only_for_root) return {};
  const std::vector<Text> has = split(variable->type, ' ');
  const std::optional<std::int64_t> count = constant_at(call, buffer.count);
  if (has.size() != 2 || !given->type.starts_with(has[0]) || given->type == variable->type ||
      count == 0 || has_other_datatype(call, buffer)) {
    return {};
  }
  const bool computes =
      std::ranges::any_of(std::array{MPI_SUM, MPI_PROD, MPI_MIN, MPI_MAX, MPI_MINLOC, MPI_MAXLOC},
                          [&](MPI_Op op) { return is_handle(call, routine.op, op); });
  const bool is_wider = integer_in(has[1]) > integer_in(split(given->type, ' ')[1]);
  // Otherwise the bytes only travel, and the count may make up for the size. And a dummy or an
  // equivalence may be mere room for values of another kind.
  const bool is_proven =
      is_wider &&
      (computes ||
       (count && *count * given->elements == variable->elements && variable->is_array)) &&
      (!variable->root->has("DUMMY") || contains(variable->root->shape, "AS_ASSUMED_SHAPE")) &&
      !variable->root->is_in_equivalence;
  return {
      .certainty = is_proven ? Certainty::kProven : Certainty::kLikely,
      .fault = fmt::format("has kind {}, but {} is for kind {}, whatever the compiler's options",
                           has[1], given->name, split(given->type, ' ')[1]),
      .remedy =
          "pass the datatype of that size, such as MPI_REAL8 for kind 8, or ask "
          "MPI_Type_match_size for it",
      .needs_wider_reals = true};
}

}  // namespace tidelock::fortran::check
