// The predefined operators as collectives use them: with a result apart from both operands.
#pragma once

#include "data/reduce.hpp"

namespace tidelock {

// Computes out[i] = left[i] OP right[i] for `bytes` of packed elements at any alignment. `out` may
// be either operand, but overlaps neither otherwise. The bits of a result, even of a NaN, depend on
// its two operands alone.
using Joiner = void (*)(std::byte* out, const std::byte* left, const std::byte* right,
                        std::size_t bytes);

// Null if the operator has no meaning for the element, or is only for accumulates.
Joiner find_joiner(Operator op, Element element);

// Whether every operator gives the same bits for this element, however its operands are grouped.
bool is_exact(Element element);

}  // namespace tidelock
