// Predefined operators against plain C++, and user operators on types with gaps.
#include <algorithm>
#include <complex>
#include <cstdint>
#include <functional>
#include <tuple>
#include <vector>

#include "harness/check.h"

namespace {

// Long enough for a vectorised loop and its tail.
constexpr int kCount = 67;

template <class T, class Make, class Combine>
void check_op(MPI_Datatype type, MPI_Op op, Make make, Combine combine) {
  std::vector<T> in;
  std::vector<T> inout;
  for (int i = 0; i < kCount; ++i) {
    in.push_back(static_cast<T>(make(i)));
    inout.push_back(static_cast<T>(make(3 * i + 1)));
  }
  const std::vector<T> before = inout;
  CHECK_MPI(MPI_Reduce_local(in.data(), inout.data(), kCount, type, op));
  for (int i = 0; i < kCount; ++i) CHECK(inout[i] == static_cast<T>(combine(in[i], before[i])));
}

template <class T>
void check_integer(MPI_Datatype type) {
  using Wide = std::uint64_t;  // so that the expected sums and products wrap
  const auto make = [](int i) { return i % 5 == 0 ? 0 : i * 0x9e3779b97f4a7c15; };
  check_op<T>(type, MPI_SUM, make, [](Wide a, Wide b) { return a + b; });
  check_op<T>(type, MPI_PROD, make, [](Wide a, Wide b) { return a * b; });
  check_op<T>(type, MPI_MIN, make, [](T a, T b) { return std::min(a, b); });
  check_op<T>(type, MPI_MAX, make, [](T a, T b) { return std::max(a, b); });
  check_op<T>(type, MPI_BAND, make, std::bit_and());
  check_op<T>(type, MPI_BOR, make, std::bit_or());
  check_op<T>(type, MPI_BXOR, make, std::bit_xor());
  check_op<T>(type, MPI_LAND, make, std::logical_and());
  check_op<T>(type, MPI_LOR, make, std::logical_or());
  check_op<T>(type, MPI_LXOR, make, [](bool a, bool b) { return a != b; });
}

template <class T>
void check_real(MPI_Datatype type, MPI_Datatype complex_type) {
  const auto make = [](int i) { return static_cast<T>(i % 13 - 6) / 4; };
  check_op<T>(type, MPI_SUM, make, std::plus());
  check_op<T>(type, MPI_PROD, make, std::multiplies());
  check_op<T>(type, MPI_MIN, make, [](T a, T b) { return std::min(a, b); });
  check_op<T>(type, MPI_MAX, make, [](T a, T b) { return std::max(a, b); });
  const auto make_complex = [&](int i) { return std::complex<T>(make(i), make(i + 5)); };
  check_op<std::complex<T>>(complex_type, MPI_SUM, make_complex, std::plus());
  check_op<std::complex<T>>(complex_type, MPI_PROD, make_complex, std::multiplies());
}

template <class Value, class Index = int>
void check_pair(MPI_Datatype type) {
  using P = std::pair<Value, Index>;
  const auto make = [](int i) { return P(i % 5, i % 7); };
  check_op<P>(type, MPI_MINLOC, make, [](P a, P b) { return std::min(a, b); });
  check_op<P>(type, MPI_MAXLOC, make, [](P a, P b) {
    return std::tie(a.first, b.second) > std::tie(b.first, a.second) ? a : b;
  });
}

// Appends digits, so order matters. Each item is the second int of three.
void concatenate(void* in, void* inout, int* count, MPI_Datatype* type) {
  int size = 0;
  CHECK_MPI(MPI_Type_size(*type, &size));
  CHECK_EQ(size, sizeof(int));
  for (int at = 1; at < 3 * *count; at += 3) {
    static_cast<int*>(inout)[at] += 10 * static_cast<int*>(in)[at];
  }
}

void check_user_op() {
  const int place = 1;
  MPI_Datatype second;
  MPI_Datatype item;
  MPI_Type_create_indexed_block(1, 1, &place, MPI_INT, &second);
  MPI_Type_create_resized(second, 0, 3 * sizeof(int), &item);
  MPI_Type_commit(&item);
  MPI_Op op;
  MPI_Op_create(concatenate, 0, &op);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const std::vector<int> mine = {7, rank + 1, 7, 7, rank + 3, 7};
  std::vector<int> result(6, -1);
  MPI_Request request;
  MPI_Iallreduce(mine.data(), result.data(), 2, item, op, MPI_COMM_WORLD, &request);
  MPI_Op_free(&op);
  MPI_Type_free(&item);
  MPI_Type_free(&second);
  CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK(result == std::vector({-1, 12, -1, -1, 34, -1}));
}

void check_misuse() {
  double in = 1;
  double inout = 2;
  CHECK_CLASS(MPI_Reduce_local(&in, &inout, 1, MPI_DOUBLE, MPI_BAND), MPI_ERR_OP);
  CHECK_CLASS(MPI_Reduce_local(&in, &inout, 1, MPI_DOUBLE, MPI_MAXLOC), MPI_ERR_OP);
  CHECK_CLASS(MPI_Reduce_local(&in, &inout, 1, MPI_DOUBLE, MPI_REPLACE), MPI_ERR_OP);
  CHECK_CLASS(MPI_Reduce_local(&in, &inout, 1, MPI_DOUBLE, MPI_OP_NULL), MPI_ERR_OP);
  CHECK_CLASS(MPI_Reduce_local(&in, &inout, 1, MPI_COMPLEX, MPI_MAX), MPI_ERR_OP);
  CHECK(inout == 2);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  check_integer<std::int8_t>(MPI_CHAR);
  check_integer<std::uint8_t>(MPI_UNSIGNED_CHAR);
  check_integer<std::uint8_t>(MPI_BYTE);
  check_integer<short>(MPI_SHORT);
  check_integer<unsigned short>(MPI_UNSIGNED_SHORT);
  check_integer<int>(MPI_INT);
  check_integer<unsigned>(MPI_UNSIGNED);
  check_integer<long>(MPI_LONG);
  check_integer<unsigned long>(MPI_UNSIGNED_LONG);
  check_real<float>(MPI_FLOAT, MPI_COMPLEX);
  check_real<double>(MPI_DOUBLE, MPI_DOUBLE_COMPLEX);
  check_real<long double>(MPI_LONG_DOUBLE, MPI_C_LONG_DOUBLE_COMPLEX);
  check_pair<short>(MPI_SHORT_INT);
  check_pair<int>(MPI_2INT);
  check_pair<long>(MPI_LONG_INT);
  check_pair<float>(MPI_FLOAT_INT);
  check_pair<double>(MPI_DOUBLE_INT);
  check_pair<long double>(MPI_LONG_DOUBLE_INT);
  check_pair<float, float>(MPI_2REAL);
  check_pair<double, double>(MPI_2DOUBLE_PRECISION);
  check_user_op();
  check_misuse();
  return MPI_Finalize();
}
