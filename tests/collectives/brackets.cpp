// Reductions and scans must give the bits of the brackets that the manual documents, which depend
// on no placement. The communicators are drawn from the world, so they lie on it in many ways.
#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <random>
#include <span>

#include "collectives/forms.hpp"
#include "harness/program.hpp"
using namespace test;

namespace {

std::uint64_t mix(std::uint64_t left, std::uint64_t right) {
  const std::uint64_t bits = (left * 3 + right + 1) * 0x9e3779b97f4a7c15;
  return bits ^ bits >> 29;
}

double real(std::uint64_t bits) { return std::bit_cast<double>(bits); }
std::uint64_t bits_of(double value) { return std::bit_cast<std::uint64_t>(value); }

// An operator on 64 bits, and inputs for which its brackets and order matter.
struct Operation {
  const char* name;
  MPI_Op op;
  MPI_Datatype type;
  std::uint64_t (*apply)(std::uint64_t left, std::uint64_t right);
  std::uint64_t (*input)(std::uint64_t noise);
};

std::uint64_t any_magnitude(std::uint64_t noise) {
  return bits_of(std::ldexp(static_cast<double>(noise >> 11), static_cast<int>(noise % 9)) / 3);
}
std::uint64_t nan_or_zero(std::uint64_t noise) {
  const std::uint64_t sign = noise & std::uint64_t{1} << 63;
  return sign | (noise % 3 == 0 ? bits_of(NAN) | noise >> 20 : 0);
}
std::uint64_t add(std::uint64_t left, std::uint64_t right) {
  return std::isnan(real(left)) ? left : bits_of(real(left) + real(right));
}
std::uint64_t larger(std::uint64_t left, std::uint64_t right) {
  return real(left) > real(right) ? left : right;
}

std::vector<Operation> operations() {
  const auto mix_all = [](void* in, void* inout, int* count, MPI_Datatype*) {
    auto* right = static_cast<std::uint64_t*>(inout);
    for (int i = 0; i < *count; ++i) right[i] = mix(static_cast<std::uint64_t*>(in)[i], right[i]);
  };
  const auto as_it_is = [](std::uint64_t noise) { return noise; };
  MPI_Op ordered;
  MPI_Op said_to_commute;
  CHECK_MPI(MPI_Op_create(mix_all, 0, &ordered));
  CHECK_MPI(MPI_Op_create(mix_all, 1, &said_to_commute));
  return {{"sum", MPI_SUM, MPI_DOUBLE, add, any_magnitude},
          {"sum of NaNs", MPI_SUM, MPI_DOUBLE, add, nan_or_zero},
          {"maximum", MPI_MAX, MPI_DOUBLE, larger, nan_or_zero},
          {"own", ordered, MPI_UINT64_T, mix, as_it_is},
          {"own, commuting", said_to_commute, MPI_UINT64_T, mix, as_it_is}};
}

// One drawn call. Every rank draws the same numbers.
class Call {
 public:
  Call(MPI_Comm comm, int side, const Operation& operation, int count, std::mt19937_64& random)
      : comm_(comm),
        operation_(operation),
        count_(count),
        side_(side),
        seed_(random()),
        form_(static_cast<Form>(random() % 4 % 3)) {
    MPI_Comm_rank(comm, &me_);
    MPI_Comm_size(comm, &size_);
    MPI_Comm_test_inter(comm, &inter_);
    folded_ = size_;
    if (inter_ != 0) MPI_Comm_remote_size(comm, &folded_);
    in_place_ = random() % 3 == 0 && inter_ == 0;
    for (int i = 0; i < count; ++i) in_.push_back(input(side, me_, i));
    out_ = in_place_ ? in_ : std::vector<std::uint64_t>(count);
  }

  void reduce() {
    const bool is_roots_side = inter_ == 0 || side_ == 0;
    const int root = static_cast<int>(seed_ % (is_roots_side ? size_ : folded_));
    const bool is_root = is_roots_side && me_ == root;
    const int named = inter_ == 0 || !is_roots_side ? root : (is_root ? MPI_ROOT : MPI_PROC_NULL);
    CHECK_MPI(IN_FORM(form_, Reduce, Ireduce, is_root ? sent() : in_.data(), out_.data(), count_,
                      operation_.type, operation_.op, named, comm_));
    expect("reduce", is_root ? count_ : 0, [&](int i) { return total(0, folded_, i); });
  }

  void allreduce() {
    CHECK_MPI(IN_FORM(form_, Allreduce, Iallreduce, sent(), out_.data(), count_, operation_.type,
                      operation_.op, comm_));
    expect("allreduce", count_, [&](int i) { return total(0, folded_, i); });
  }

  void reduce_scatter() {
    std::vector<int> counts(size_);
    for (int i = 0; i < count_; ++i) ++counts[mix(seed_, i / 50) % size_];
    CHECK_MPI(IN_FORM(form_, Reduce_scatter, Ireduce_scatter, sent(), out_.data(), counts.data(),
                      operation_.type, operation_.op, comm_));
    const int first = std::accumulate(counts.begin(), counts.begin() + me_, 0);
    expect("reduce-scatter", counts[me_], [&](int i) { return total(0, folded_, first + i); });
  }

  void scan() {
    if (inter_ != 0) return;
    CHECK_MPI(IN_FORM(form_, Scan, Iscan, sent(), out_.data(), count_, operation_.type,
                      operation_.op, comm_));
    expect("scan", count_,
           [&](int i) { return me_ == 0 ? in_[i] : operation_.apply(prefix(me_, i), in_[i]); });
  }

  void exscan() {
    if (inter_ != 0) return;
    CHECK_MPI(IN_FORM(form_, Exscan, Iexscan, sent(), out_.data(), count_, operation_.type,
                      operation_.op, comm_));
    expect("exscan", me_ == 0 ? 0 : count_, [&](int i) { return prefix(me_, i); });
  }

 private:
  const void* sent() const { return in_place_ ? MPI_IN_PLACE : in_.data(); }

  // The inputs repeat, so that the model is short work.
  static constexpr int kPeriod = 101;
  std::uint64_t input(int side, int member, int index) const {
    return operation_.input(mix(mix(seed_ + side, member), index % kPeriod));
  }

  std::uint64_t total(int first, int last, int index) const {
    if (last - first == 1) return input(inter_ != 0 ? 1 - side_ : side_, first, index);
    int half = 1;
    while (2 * half < last - first) half *= 2;
    return operation_.apply(total(first, first + half, index), total(first + half, last, index));
  }

  std::uint64_t prefix(int member, int index) const {
    const int earlier = member & (member - 1);
    if (earlier == 0) return total(0, member, index);
    return operation_.apply(prefix(earlier, index), total(earlier, member, index));
  }

  void expect(const char* call, int items, auto model) const {
    for (int i = 0; i < items; ++i) {
      CHECK_MSG(out_[i] == (i < kPeriod ? model(i) : out_[i - kPeriod]),
                "%s by %s: item %d of %d, rank %d of %d, inter %d, form %d, in place %d", call,
                operation_.name, i, count_, me_, size_, inter_, static_cast<int>(form_), in_place_);
    }
  }

  MPI_Comm comm_;
  const Operation& operation_;
  int count_;
  int side_;
  std::uint64_t seed_;
  Form form_;
  int me_ = 0;
  int size_ = 0;
  int inter_ = 0;
  int folded_ = 0;  // ranks
  bool in_place_ = false;
  std::vector<std::uint64_t> in_;
  std::vector<std::uint64_t> out_;
};

// The first calls go by messages, and later blocking ones through shared memory.
void try_calls(MPI_Comm comm, int side, std::uint64_t seed) {
  static const std::vector<Operation> kOperations = operations();
  std::mt19937_64 random(seed);
  std::vector<int> counts = {1, 7, 256, 300, 2049, 4096, static_cast<int>(number("longest", 5000))};
  std::ranges::shuffle(counts, random);
  for (const int count : counts) {
    for (const auto call :
         {&Call::allreduce, &Call::reduce, &Call::reduce_scatter, &Call::scan, &Call::exscan}) {
      const Operation& operation = kOperations[random() % kOperations.size()];
      (Call(comm, side, operation, count, random).*call)();
    }
  }
}

}  // namespace

CASE(placements) {
  try_calls(MPI_COMM_WORLD, 0, 0);
  for (int round = 1; round < number("rounds", 1); ++round) {
    // Two parts of any sizes, in the world's order, or with a few or all ranks moved.
    std::mt19937_64 random(round);
    std::vector<int> order(ranks);
    std::iota(order.begin(), order.end(), 0);
    for (int moves = std::array{0, 2, ranks}[round % 3]; moves > 0; --moves) {
      const std::size_t from = random() % ranks;
      std::swap(order[from], order[random() % ranks]);
    }
    std::vector<int> sides(ranks);
    for (int& side : sides) side = random() % 4 == 0 ? 1 : 0;
    sides[order[0]] = 0;
    sides[order[1]] = 1;
    const auto place = static_cast<int>(std::ranges::find(order, me) - order.begin());
    MPI_Comm part;
    MPI_Comm both;
    CHECK_MPI(MPI_Comm_split(MPI_COMM_WORLD, sides[me], place, &part));
    try_calls(part, sides[me], random());
    CHECK_MPI(MPI_Intercomm_create(part, 0, MPI_COMM_WORLD, order[1 - sides[me]], 0, &both));
    try_calls(both, sides[me], random());
    CHECK_MPI(MPI_Comm_free(&both));
    CHECK_MPI(MPI_Comm_free(&part));
  }
}

int main(int argc, char** argv) { return run_program(argc, argv); }
