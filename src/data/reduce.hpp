// The predefined reduction operators, shared by collectives and by accumulates at the target.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tidelock {

// IEEE quadruple precision.
#ifdef __SIZEOF_FLOAT128__
using Float128 = __float128;
#else
using Float128 = long double;
#endif

// How a predefined datatype's value is represented. A pair is packed: value, then index, with no
// padding.
enum class Element : std::uint8_t {
  kInt8,
  kInt16,
  kInt32,
  kInt64,
  kInt128,
  kUint8,
  kUint16,
  kUint32,
  kUint64,
  kFloat,
  kDouble,
  kLongDouble,
  kFloat128,
  kComplexFloat,
  kComplexDouble,
  kComplexLongDouble,
  kComplexFloat128,
  kFloatInt,
  kDoubleInt,
  kLongInt,
  kIntInt,
  kShortInt,
  kLongDoubleInt,
  kFloatFloat,
  kDoubleDouble,
  kCount
};

enum class Operator : std::uint8_t {
  kSum,
  kMin,
  kMax,
  kProd,
  kBitAnd,
  kBitOr,
  kBitXor,
  kAnd,
  kOr,
  kXor,
  kMinLoc,
  kMaxLoc,
  kReplace,
  kNoOp,
  kCount
};

// The packed size of one element. `element` must be below kCount.
std::size_t size_of(Element element);

// Computes inout[i] = in[i] OP inout[i] for `count` packed elements at any alignment.
using Reducer = void (*)(std::byte* inout, const std::byte* in, std::size_t count);

// Null if either value is out of range, or the operator has no meaning for the element.
Reducer find_reducer(Operator op, Element element);

}  // namespace tidelock
