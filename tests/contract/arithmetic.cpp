// Every operator on every predefined type that it applies to, against the compiler's arithmetic.
#include <complex>
#include <type_traits>

#include "stage.hpp"

using namespace test;

namespace {

constexpr int kCount = 37;

template <class Value>
struct Located {
  Value value;
  int index;
  bool operator==(const Located&) const = default;
};

// Small enough that no type overflows, with zeros, ties and, where the type has them, negatives.
template <class T>
T sample(int seed) {
  if constexpr (requires(T t) { t.index; }) {
    return {static_cast<decltype(T::value)>(seed % 3), seed % 7};
  } else if constexpr (requires(T t) { t.imag(); }) {
    return T(seed % 5 - 2, seed % 3);
  } else {
    return static_cast<T>(std::is_signed_v<T> ? seed % 11 - 5 : seed % 11);
  }
}

// Each rank works on its right neighbour, so on one machine or across two.
template <class T, class Combine>
void check_operator(Window& window, MPI_Datatype type, MPI_Op op, Combine combine) {
  const int target = (me + 1) % ranks;
  const MPI_Aint at = window.at(target, 64);
  const MPI_Win win = window.win;
  T start[kCount], operand[kCount], fetched[kCount] = {}, result[kCount] = {}, last = {};
  for (int i = 0; i < kCount; ++i) {
    start[i] = sample<T>(i);
    operand[i] = sample<T>(3 * i + i / 4);
  }
  const auto check_result = [&](const char* call, int changed) {
    CHECK_MPI(window.flush(target));
    CHECK_MPI(MPI_Get(result, kCount, type, target, at, kCount, type, win));
    CHECK_MPI(window.flush(target));
    for (int i = 0; i < kCount; ++i) {
      const T expected = i < changed ? static_cast<T>(combine(start[i], operand[i])) : start[i];
      CHECK_MSG(result[i] == expected, "%s, element %d, in %s", call, i, __PRETTY_FUNCTION__);
    }
    CHECK_MPI(MPI_Put(start, kCount, type, target, at, kCount, type, win));
    CHECK_MPI(window.flush(target));
  };
  CHECK_MPI(window.lock(target));
  CHECK_MPI(MPI_Put(start, kCount, type, target, at, kCount, type, win));
  check_result("put", 0);
  if (op != MPI_NO_OP) {
    CHECK_MPI(MPI_Accumulate(operand, kCount, type, target, at, kCount, type, op, win));
    check_result("accumulate", kCount);
  }
  CHECK_MPI(MPI_Get_accumulate(operand, kCount, type, fetched, kCount, type, target, at, kCount,
                               type, op, win));
  check_result("get_accumulate", kCount);
  for (int i = 0; i < kCount; ++i) CHECK(fetched[i] == start[i]);
  CHECK_MPI(MPI_Fetch_and_op(operand, &last, type, target, at, op, win));
  check_result("fetch_and_op", 1);
  CHECK(last == start[0]);
  CHECK_MPI(window.unlock(target));
}

template <class T>
void check_any(Window& window, MPI_Datatype type) {
  check_operator<T>(window, type, MPI_REPLACE, [](T, T b) { return b; });
  check_operator<T>(window, type, MPI_NO_OP, [](T a, T) { return a; });
}

template <class T>
void check_complex(Window& window, MPI_Datatype type) {
  check_any<T>(window, type);
  check_operator<T>(window, type, MPI_SUM, std::plus<>());
  check_operator<T>(window, type, MPI_PROD, std::multiplies<>());
}

template <class T>
void check_real(Window& window, MPI_Datatype type) {
  check_complex<T>(window, type);
  check_operator<T>(window, type, MPI_MIN, [](T a, T b) { return std::min(a, b); });
  check_operator<T>(window, type, MPI_MAX, [](T a, T b) { return std::max(a, b); });
}

template <class T>
void check_swap(Window& window, MPI_Datatype type) {
  const int target = (me + 1) % ranks;
  const MPI_Aint at = window.at(target, 64);
  const T values[2] = {T(0), T(1)};
  T found[3] = {T(0), T(0), T(1)};
  CHECK_MPI(window.lock(target));
  CHECK_MPI(MPI_Accumulate(&values[1], 1, type, target, at, 1, type, MPI_REPLACE, window.win));
  for (int i = 0; i < 3; ++i) {  // a mismatch, a match, and a mismatch with the new value
    CHECK_MPI(
        MPI_Compare_and_swap(&values[0], &values[i > 0], &found[i], type, target, at, window.win));
  }
  CHECK_MPI(window.unlock(target));
  CHECK(found[0] == T(1) && found[1] == T(1) && found[2] == T(0));
}

template <class T>
void check_bits(Window& window, MPI_Datatype type) {
  check_operator<T>(window, type, MPI_BAND, std::bit_and<>());
  check_operator<T>(window, type, MPI_BOR, std::bit_or<>());
  check_operator<T>(window, type, MPI_BXOR, std::bit_xor<>());
  check_swap<T>(window, type);
}

template <class T>
void check_logic(Window& window, MPI_Datatype type) {
  check_operator<T>(window, type, MPI_LAND, std::logical_and<>());
  check_operator<T>(window, type, MPI_LOR, std::logical_or<>());
  check_operator<T>(window, type, MPI_LXOR, [](T a, T b) { return !a != !b; });
}

template <class T>
void check_integers(Window& window, std::initializer_list<MPI_Datatype> types) {
  for (MPI_Datatype type : types) {
    check_real<T>(window, type);
    check_bits<T>(window, type);
    check_logic<T>(window, type);
  }
}

template <class Value>
void check_pair(Window& window, MPI_Datatype type) {
  using T = Located<Value>;
  const auto tie = [](T a, T b) { return a.index < b.index ? a : b; };
  check_any<T>(window, type);
  check_operator<T>(window, type, MPI_MINLOC, [&](T a, T b) {
    return a.value == b.value ? tie(a, b) : a.value < b.value ? a : b;
  });
  check_operator<T>(window, type, MPI_MAXLOC, [&](T a, T b) {
    return a.value == b.value ? tie(a, b) : a.value > b.value ? a : b;
  });
}

}  // namespace

CASE(every_operator_on_every_type) {
  StagedWindow window;
  check_integers<std::int8_t>(window, {MPI_INT8_T, MPI_SIGNED_CHAR});
  check_integers<std::uint8_t>(window, {MPI_UINT8_T, MPI_UNSIGNED_CHAR});
  check_integers<std::int16_t>(window, {MPI_INT16_T, MPI_SHORT});
  check_integers<std::uint16_t>(window, {MPI_UINT16_T, MPI_UNSIGNED_SHORT});
  check_integers<std::int32_t>(window, {MPI_INT32_T, MPI_INT});
  check_integers<std::uint32_t>(window, {MPI_UINT32_T, MPI_UNSIGNED});
  check_integers<std::int64_t>(window, {MPI_INT64_T, MPI_LONG, MPI_LONG_LONG});
  check_integers<std::uint64_t>(window, {MPI_UINT64_T, MPI_UNSIGNED_LONG, MPI_UNSIGNED_LONG_LONG});
  for (MPI_Datatype type : {MPI_AINT, MPI_OFFSET, MPI_COUNT, MPI_INTEGER8}) {
    check_real<std::int64_t>(window, type);
    check_bits<std::int64_t>(window, type);
  }
  check_real<std::int32_t>(window, MPI_INTEGER);
  check_bits<std::uint8_t>(window, MPI_BYTE);
  check_operator<char>(window, MPI_CHAR, MPI_SUM, std::plus<>());
  check_logic<bool>(window, MPI_C_BOOL);
  check_swap<bool>(window, MPI_C_BOOL);
  for (MPI_Datatype type : {MPI_FLOAT, MPI_REAL, MPI_REAL4}) check_real<float>(window, type);
  for (MPI_Datatype type : {MPI_DOUBLE, MPI_DOUBLE_PRECISION}) check_real<double>(window, type);
  check_real<long double>(window, MPI_LONG_DOUBLE);
  check_complex<std::complex<float>>(window, MPI_C_FLOAT_COMPLEX);
  check_complex<std::complex<double>>(window, MPI_C_DOUBLE_COMPLEX);
  check_complex<std::complex<long double>>(window, MPI_C_LONG_DOUBLE_COMPLEX);
  check_pair<short>(window, MPI_SHORT_INT);
  check_pair<int>(window, MPI_2INT);
  check_pair<long>(window, MPI_LONG_INT);
  check_pair<float>(window, MPI_FLOAT_INT);
  check_pair<double>(window, MPI_DOUBLE_INT);
  check_pair<long double>(window, MPI_LONG_DOUBLE_INT);
}
