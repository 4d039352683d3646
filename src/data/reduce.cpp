// One loop for each operator and element, written so that the compiler vectorises it.
#include "data/reduce.hpp"

#include <array>
#include <cstring>
#include <tuple>
#include <type_traits>
#include <utility>

#include "data/join.hpp"

namespace tidelock {
namespace {

// Not std::complex, which is defined for three types only and multiplies through a library call.
template <class T>
struct Complex {
  T re, im;
  Complex operator+(Complex b) const { return {re + b.re, im + b.im}; }
  Complex operator*(Complex b) const { return {re * b.re - im * b.im, re * b.im + im * b.re}; }
};

template <class Value, class Index>
struct [[gnu::packed]] Pair {
  Value value;
  Index index;
};

// In the order of Element.
using Types =
    std::tuple<std::int8_t, std::int16_t, std::int32_t, std::int64_t, __int128, std::uint8_t,
               std::uint16_t, std::uint32_t, std::uint64_t, float, double, long double, Float128,
               Complex<float>, Complex<double>, Complex<long double>, Complex<Float128>,
               Pair<float, int>, Pair<double, int>, Pair<long, int>, Pair<int, int>,
               Pair<short, int>, Pair<long double, int>, Pair<float, float>, Pair<double, double>>;
constexpr auto kElements = static_cast<std::size_t>(Element::kCount);
constexpr auto kOperators = static_cast<std::size_t>(Operator::kCount);
static_assert(std::tuple_size_v<Types> == kElements);

template <class T>
concept Integer = requires(T a) {
  ~a;
};
template <class T>
concept Ordered = requires(T a, T b) {
  a < b;
};
template <class T>
concept Number = requires(T a, T b) {
  a + b;
};

// Integer sums and products wrap, so they are computed unsigned, and wide enough not to be
// promoted to int.
template <class T>
auto wrapping(T value) {
  if constexpr (!Integer<T>) {
    return value;
  } else if constexpr (sizeof(T) <= sizeof(unsigned)) {
    return static_cast<unsigned>(value);
  } else if constexpr (sizeof(T) == sizeof(std::uint64_t)) {
    return static_cast<std::uint64_t>(value);
  } else {
    return static_cast<unsigned __int128>(value);
  }
}

template <class T>
constexpr bool applies(Operator op) {
  using enum Operator;
  if (op == kSum || op == kProd) return Number<T>;
  if (op == kMin || op == kMax) return Ordered<T>;
  if (op == kMinLoc || op == kMaxLoc) return !Number<T>;
  return Integer<T>;
}

template <Operator op, class T>
T combine(T a, T b) {
  using enum Operator;
  if constexpr (op == kSum) return static_cast<T>(wrapping(a) + wrapping(b));
  if constexpr (op == kProd) return static_cast<T>(wrapping(a) * wrapping(b));
  if constexpr (op == kMin) return a < b ? a : b;
  if constexpr (op == kMax) return a > b ? a : b;
  if constexpr (op == kBitAnd) return static_cast<T>(a & b);
  if constexpr (op == kBitOr) return static_cast<T>(a | b);
  if constexpr (op == kBitXor) return static_cast<T>(a ^ b);
  if constexpr (op == kAnd) return a != 0 && b != 0;
  if constexpr (op == kOr) return a != 0 || b != 0;
  if constexpr (op == kXor) return (a != 0) != (b != 0);
  if constexpr (op == kMinLoc || op == kMaxLoc) {
    if (a.value == b.value) return a.index < b.index ? a : b;
    return (op == kMinLoc ? a.value < b.value : a.value > b.value) ? a : b;
  }
}

// The loader picks the wider vectors if the processor has them. It would do so before
// ThreadSanitizer's runtime is ready.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define WIDEST_VECTORS [[gnu::target_clones("avx2", "default")]]
#else
#define WIDEST_VECTORS
#endif

template <Operator op, class T>
WIDEST_VECTORS void reduce(std::byte* inout, const std::byte* in, std::size_t count) {
#pragma GCC unroll 4
  for (std::size_t i = 0; i < count; ++i) {
    T a;
    T b;
    std::memcpy(&a, in + i * sizeof(T), sizeof(T));
    std::memcpy(&b, inout + i * sizeof(T), sizeof(T));
    b = combine<op>(a, b);
    std::memcpy(inout + i * sizeof(T), &b, sizeof(T));
  }
}

// Of two NaNs a processor passes on the first, but a compiler may swap the operands, and not alike
// in all parts of a loop. This passes on the left one.
template <class T>
struct Steady {
  T value;
  T partner(Steady b) const { return __builtin_isnan(value) ? value : b.value; }
  Steady operator+(Steady b) const { return {value + partner(b)}; }
  Steady operator-(Steady b) const { return {value - partner(b)}; }
  Steady operator*(Steady b) const { return {value * partner(b)}; }
};

template <class T>
struct SteadyForm {
  using Type = std::conditional_t<Integer<T>, T, Steady<T>>;
};
template <class T>
struct SteadyForm<Complex<T>> {
  using Type = Complex<Steady<T>>;
};

template <Operator op, class T>
WIDEST_VECTORS void join(std::byte* out, const std::byte* left, const std::byte* right,
                         std::size_t bytes) {
  const std::size_t count = bytes / sizeof(T);
#ifndef __clang__
#pragma GCC ivdep
#endif
#pragma GCC unroll 4
  for (std::size_t i = 0; i < count; ++i) {
    T a;
    T b;
    std::memcpy(&a, left + i * sizeof(T), sizeof(T));
    std::memcpy(&b, right + i * sizeof(T), sizeof(T));
    b = combine<op>(a, b);
    std::memcpy(out + i * sizeof(T), &b, sizeof(T));
  }
}

template <Operator op, class T>
constexpr Joiner joiner() {
  if constexpr (op == Operator::kNoOp || op == Operator::kReplace || !applies<T>(op)) {
    return nullptr;
  } else if constexpr (op == Operator::kSum || op == Operator::kProd) {
    return join<op, typename SteadyForm<T>::Type>;
  } else {
    return join<op, T>;
  }
}

template <class T>
constexpr bool kIsExact = Integer<T>;
template <class Value, class Index>
constexpr bool kIsExact<Pair<Value, Index>> = Integer<Value>;

template <std::size_t size>
void replace(std::byte* inout, const std::byte* in, std::size_t count) {
  if (count > 0) std::memmove(inout, in, count * size);
}

void leave(std::byte* /*inout*/, const std::byte* /*in*/, std::size_t /*count*/) {}

template <Operator op, class T>
constexpr Reducer reducer() {
  if constexpr (op == Operator::kNoOp) {
    return leave;
  } else if constexpr (op == Operator::kReplace) {
    return replace<sizeof(T)>;
  } else if constexpr (applies<T>(op)) {
    return reduce<op, T>;
  } else {
    return nullptr;
  }
}

struct Row {
  std::size_t size;
  bool is_exact;
  std::array<Reducer, kOperators> reducers;
  std::array<Joiner, kOperators> joiners;
};

template <class T, std::size_t... ops>
constexpr Row row(std::index_sequence<ops...> /*operators*/) {
  return {sizeof(T),
          kIsExact<T>,
          {reducer<static_cast<Operator>(ops), T>()...},
          {joiner<static_cast<Operator>(ops), T>()...}};
}

template <class... T>
constexpr std::array<Row, kElements> table(std::type_identity<std::tuple<T...>> /*types*/) {
  return {row<T>(std::make_index_sequence<kOperators>())...};
}

constexpr auto kTable = table(std::type_identity<Types>());

}  // namespace

std::size_t size_of(Element element) { return kTable[static_cast<std::size_t>(element)].size; }

Reducer find_reducer(Operator op, Element element) {
  if (op >= Operator::kCount || element >= Element::kCount) return nullptr;
  return kTable[static_cast<std::size_t>(element)].reducers[static_cast<std::size_t>(op)];
}

Joiner find_joiner(Operator op, Element element) {
  return kTable.at(static_cast<std::size_t>(element)).joiners.at(static_cast<std::size_t>(op));
}

bool is_exact(Element element) { return kTable.at(static_cast<std::size_t>(element)).is_exact; }

}  // namespace tidelock
