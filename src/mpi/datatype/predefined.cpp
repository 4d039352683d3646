// The table of predefined datatypes, and the calls that look one up by its properties.
#include "mpi/datatype/predefined.hpp"

#include <bit>
#include <map>
#include <tuple>

#include "mpi/binding/api.hpp"
#include "mpi/datatype/builder.hpp"

namespace tidelock::mpi {
namespace {

static_assert(sizeof(long) == 8 && sizeof(wchar_t) == 4, "the table is for 64-bit Linux");

using enum Element;
constexpr auto kInteger = TypeFamily::kInteger;
constexpr auto kReal = TypeFamily::kFloat;
constexpr auto kComplex = TypeFamily::kComplex;
constexpr auto kLogical = TypeFamily::kLogical;
constexpr auto kByte = TypeFamily::kByte;
constexpr auto kNone = TypeFamily::kNone;

struct Scalar {
  MPI_Datatype handle;
  const char* name;
  Element element;
  TypeFamily family;
};

const Scalar kScalars[] = {
    {MPI_CHAR, "MPI_CHAR", kInt8, kInteger},
    {MPI_SIGNED_CHAR, "MPI_SIGNED_CHAR", kInt8, kInteger},
    {MPI_UNSIGNED_CHAR, "MPI_UNSIGNED_CHAR", kUint8, kInteger},
    {MPI_SHORT, "MPI_SHORT", kInt16, kInteger},
    {MPI_UNSIGNED_SHORT, "MPI_UNSIGNED_SHORT", kUint16, kInteger},
    {MPI_INT, "MPI_INT", kInt32, kInteger},
    {MPI_UNSIGNED, "MPI_UNSIGNED", kUint32, kInteger},
    {MPI_LONG, "MPI_LONG", kInt64, kInteger},
    {MPI_UNSIGNED_LONG, "MPI_UNSIGNED_LONG", kUint64, kInteger},
    {MPI_LONG_LONG_INT, "MPI_LONG_LONG_INT", kInt64, kInteger},
    {MPI_UNSIGNED_LONG_LONG, "MPI_UNSIGNED_LONG_LONG", kUint64, kInteger},
    {MPI_INT8_T, "MPI_INT8_T", kInt8, kInteger},
    {MPI_UINT8_T, "MPI_UINT8_T", kUint8, kInteger},
    {MPI_INT16_T, "MPI_INT16_T", kInt16, kInteger},
    {MPI_UINT16_T, "MPI_UINT16_T", kUint16, kInteger},
    {MPI_INT32_T, "MPI_INT32_T", kInt32, kInteger},
    {MPI_UINT32_T, "MPI_UINT32_T", kUint32, kInteger},
    {MPI_INT64_T, "MPI_INT64_T", kInt64, kInteger},
    {MPI_UINT64_T, "MPI_UINT64_T", kUint64, kInteger},
    {MPI_AINT, "MPI_AINT", kInt64, kInteger},
    {MPI_COUNT, "MPI_COUNT", kInt64, kInteger},
    {MPI_OFFSET, "MPI_OFFSET", kInt64, kInteger},
    {MPI_CHARACTER, "MPI_CHARACTER", kInt8, kInteger},
    {MPI_INTEGER, "MPI_INTEGER", kInt32, kInteger},
    {MPI_INTEGER1, "MPI_INTEGER1", kInt8, kInteger},
    {MPI_INTEGER2, "MPI_INTEGER2", kInt16, kInteger},
    {MPI_INTEGER4, "MPI_INTEGER4", kInt32, kInteger},
    {MPI_INTEGER8, "MPI_INTEGER8", kInt64, kInteger},
    {MPI_INTEGER16, "MPI_INTEGER16", kInt128, kInteger},
    {MPI_FLOAT, "MPI_FLOAT", kFloat, kReal},
    {MPI_DOUBLE, "MPI_DOUBLE", kDouble, kReal},
    {MPI_LONG_DOUBLE, "MPI_LONG_DOUBLE", kLongDouble, kReal},
    {MPI_REAL, "MPI_REAL", kFloat, kReal},
    {MPI_DOUBLE_PRECISION, "MPI_DOUBLE_PRECISION", kDouble, kReal},
    {MPI_REAL4, "MPI_REAL4", kFloat, kReal},
    {MPI_REAL8, "MPI_REAL8", kDouble, kReal},
    {MPI_REAL16, "MPI_REAL16", kFloat128, kReal},
    {MPI_C_COMPLEX, "MPI_C_COMPLEX", kComplexFloat, kComplex},
    {MPI_C_DOUBLE_COMPLEX, "MPI_C_DOUBLE_COMPLEX", kComplexDouble, kComplex},
    {MPI_C_LONG_DOUBLE_COMPLEX, "MPI_C_LONG_DOUBLE_COMPLEX", kComplexLongDouble, kComplex},
    {MPI_CXX_FLOAT_COMPLEX, "MPI_CXX_FLOAT_COMPLEX", kComplexFloat, kComplex},
    {MPI_CXX_DOUBLE_COMPLEX, "MPI_CXX_DOUBLE_COMPLEX", kComplexDouble, kComplex},
    {MPI_CXX_LONG_DOUBLE_COMPLEX, "MPI_CXX_LONG_DOUBLE_COMPLEX", kComplexLongDouble, kComplex},
    {MPI_COMPLEX, "MPI_COMPLEX", kComplexFloat, kComplex},
    {MPI_DOUBLE_COMPLEX, "MPI_DOUBLE_COMPLEX", kComplexDouble, kComplex},
    {MPI_COMPLEX8, "MPI_COMPLEX8", kComplexFloat, kComplex},
    {MPI_COMPLEX16, "MPI_COMPLEX16", kComplexDouble, kComplex},
    {MPI_COMPLEX32, "MPI_COMPLEX32", kComplexFloat128, kComplex},
    {MPI_C_BOOL, "MPI_C_BOOL", kUint8, kLogical},
    {MPI_CXX_BOOL, "MPI_CXX_BOOL", kUint8, kLogical},
    {MPI_LOGICAL, "MPI_LOGICAL", kInt32, kLogical},
    {MPI_LOGICAL1, "MPI_LOGICAL1", kInt8, kLogical},
    {MPI_LOGICAL2, "MPI_LOGICAL2", kInt16, kLogical},
    {MPI_LOGICAL4, "MPI_LOGICAL4", kInt32, kLogical},
    {MPI_LOGICAL8, "MPI_LOGICAL8", kInt64, kLogical},
    {MPI_LOGICAL16, "MPI_LOGICAL16", kInt128, kLogical},
    {MPI_BYTE, "MPI_BYTE", kUint8, kByte},
    {MPI_PACKED, "MPI_PACKED", kUint8, kNone},
    {MPI_WCHAR, "MPI_WCHAR", kInt32, kNone},
    // Half precision can be moved but not reduced.
    {MPI_REAL2, "MPI_REAL2", kUint16, kNone},
    {MPI_COMPLEX4, "MPI_COMPLEX4", kUint32, kNone},
};

struct Pair {
  MPI_Datatype handle;
  const char* name;
  Element element;
  MPI_Datatype value;
  MPI_Datatype index;
};

const Pair kPairs[] = {
    {MPI_FLOAT_INT, "MPI_FLOAT_INT", kFloatInt, MPI_FLOAT, MPI_INT},
    {MPI_DOUBLE_INT, "MPI_DOUBLE_INT", kDoubleInt, MPI_DOUBLE, MPI_INT},
    {MPI_LONG_INT, "MPI_LONG_INT", kLongInt, MPI_LONG, MPI_INT},
    {MPI_2INT, "MPI_2INT", kIntInt, MPI_INT, MPI_INT},
    {MPI_SHORT_INT, "MPI_SHORT_INT", kShortInt, MPI_SHORT, MPI_INT},
    {MPI_LONG_DOUBLE_INT, "MPI_LONG_DOUBLE_INT", kLongDoubleInt, MPI_LONG_DOUBLE, MPI_INT},
    {MPI_2REAL, "MPI_2REAL", kFloatFloat, MPI_REAL, MPI_REAL},
    {MPI_2DOUBLE_PRECISION, "MPI_2DOUBLE_PRECISION", kDoubleDouble, MPI_DOUBLE_PRECISION,
     MPI_DOUBLE_PRECISION},
    {MPI_2INTEGER, "MPI_2INTEGER", kIntInt, MPI_INTEGER, MPI_INTEGER},
};

void define(const Scalar& entry, std::shared_ptr<Datatype> type) {
  // Never destroyed, because a program may finalize from an exit handler.
  static auto& owners = *new std::vector<DatatypePtr>;
  type->predefined = true;
  type->committed = true;
  type->basic = type.get();
  type->largest_aligned = std::has_single_bit<std::uint64_t>(type->size) ? type->size : 0;
  type->element = entry.element;
  type->family = entry.family;
  type->handle = entry.handle;
  type->name = entry.name;
  detail::predefined_types[value_of(entry.handle) - detail::kDatatypeNull] = type.get();
  owners.push_back(std::move(type));
}

std::shared_ptr<Datatype> make_scalar(const Scalar& entry) {
  auto type = std::make_shared<Datatype>();
  type->size = type->extent = type->true_extent = static_cast<std::int64_t>(size_of(entry.element));
  const bool complex = entry.family == kComplex || entry.handle == MPI_COMPLEX4;
  type->alignment = complex ? type->size / 2 : type->size;
  type->dense = true;
  type->elements = 1;
  type->layout.runs = {Run{0, type->size}};
  return type;
}

// The same arguments give the same handle, which a program never frees.
MPI_Datatype fortran_kind(MPI_Datatype named, int combiner, std::vector<int> arguments) {
  static std::map<std::tuple<int, std::vector<int>>, MPI_Datatype> known;
  MPI_Datatype& handle = known[{combiner, arguments}];
  if (handle == nullptr) {
    const auto type = TypeBuilder().add(datatype_of(named)).finish();
    type->recipe = {combiner, std::move(arguments)};
    type->committed = true;
    handle = new_handle(*type);
    type->predefined = true;
  }
  return handle;
}

// The Fortran compiler's selected_real_kind. Its 10-byte kind is C's long double.
MPI_Datatype real_kind(int digits, int range, std::array<MPI_Datatype, 5> by_size) {
  if (digits == MPI_UNDEFINED && range == MPI_UNDEFINED) {
    throw Error(MPI_ERR_ARG, "precision and range are both undefined");
  }
#ifdef TIDELOCK_FORTRAN_HAS_HALVES
  if ((digits <= 3 && range <= 4) || (digits <= 2 && range <= 37)) return by_size[0];
#endif
  if (digits <= 6 && range <= 37) return by_size[1];
  if (digits <= 15 && range <= 307) return by_size[2];
  if (digits <= 18 && range <= 4931) return by_size[3];
  if (digits <= 33 && range <= 4931) return by_size[4];
  throw Error(MPI_ERR_ARG, "no real kind has precision {} and range {}", digits, range);
}

MPI_Datatype integer_kind(int range) {
  if (range <= 2) return MPI_INTEGER1;
  if (range <= 4) return MPI_INTEGER2;
  if (range <= 9) return MPI_INTEGER4;
  if (range <= 18) return MPI_INTEGER8;
  if (range <= 38) return MPI_INTEGER16;
  throw Error(MPI_ERR_ARG, "no integer kind has range {}", range);
}

std::vector<MPI_Datatype> sized_types(int typeclass) {
  switch (typeclass) {
    case MPI_TYPECLASS_INTEGER:
      return {MPI_INTEGER1, MPI_INTEGER2, MPI_INTEGER4, MPI_INTEGER8, MPI_INTEGER16};
    case MPI_TYPECLASS_REAL:
      return {MPI_REAL2, MPI_REAL4, MPI_REAL8, MPI_REAL16};
    case MPI_TYPECLASS_COMPLEX:
      return {MPI_COMPLEX4, MPI_COMPLEX8, MPI_COMPLEX16, MPI_COMPLEX32};
    default:
      throw Error(MPI_ERR_ARG, "{} is not a type class", typeclass);
  }
}

}  // namespace

void define_predefined_types() {
  for (const Scalar& scalar : kScalars) define(scalar, make_scalar(scalar));
  for (const Pair& pair : kPairs) {
    const Datatype& value = datatype_of(pair.value);
    const Datatype& index = datatype_of(pair.index);
    define({pair.handle, pair.name, pair.element, TypeFamily::kPair},
           TypeBuilder().add(value).add(index, std::max(value.size, index.size)).finish_padded());
  }
}

}  // namespace tidelock::mpi

namespace tidelock::api {
using namespace mpi;

void Type_create_f90_real(int p, int r, MPI_Datatype* newtype) {
  const auto named =
      real_kind(p, r, {MPI_REAL2, MPI_REAL4, MPI_REAL8, MPI_LONG_DOUBLE, MPI_REAL16});
  *newtype = fortran_kind(named, MPI_COMBINER_F90_REAL, {p, r});
}

void Type_create_f90_complex(int p, int r, MPI_Datatype* newtype) {
  const auto named = real_kind(
      p, r, {MPI_COMPLEX4, MPI_COMPLEX8, MPI_COMPLEX16, MPI_C_LONG_DOUBLE_COMPLEX, MPI_COMPLEX32});
  *newtype = fortran_kind(named, MPI_COMBINER_F90_COMPLEX, {p, r});
}

void Type_create_f90_integer(int r, MPI_Datatype* newtype) {
  *newtype = fortran_kind(integer_kind(r), MPI_COMBINER_F90_INTEGER, {r});
}

void Type_match_size(int typeclass, int size, MPI_Datatype* datatype) {
  for (MPI_Datatype candidate : sized_types(typeclass)) {
    if (datatype_of(candidate).size == size) {
      *datatype = candidate;
      return;
    }
  }
  throw Error(MPI_ERR_ARG, "no datatype of that class has {} bytes", size);
}

void Type_get_value_index(MPI_Datatype value_type, MPI_Datatype index_type,
                          MPI_Datatype* pair_type) {
  any_datatype_of(value_type);
  any_datatype_of(index_type);
  *pair_type = MPI_DATATYPE_NULL;
  for (const Pair& pair : kPairs) {
    if (pair.value == value_type && pair.index == index_type) *pair_type = pair.handle;
  }
}

}  // namespace tidelock::api
