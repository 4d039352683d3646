// MPI_Dims_create: the most even way to write a number of ranks as a product.
#include <algorithm>
#include <limits>
#include <vector>

#include "mpi/binding/api.hpp"
#include "mpi/core/error.hpp"

namespace tidelock::mpi::topology {
namespace {

// Finds the descending factors whose largest and smallest differ least. Among those it takes the
// one whose small factors are largest, as MPICH does, so that programs get the grids that they
// know.
class Factoring {
 public:
  Factoring(int product, std::size_t count) : count_(count) {
    for (int divisor = 1; divisor <= product / divisor; ++divisor) {
      if (product % divisor != 0) continue;
      divisors_.push_back(divisor);
      if (divisor != product / divisor) divisors_.push_back(product / divisor);
    }
    std::ranges::sort(divisors_);
    search(product);
  }

  const std::vector<int>& best() const { return best_; }

 private:
  // Whether `factors` numbers of at most `largest` can multiply to `product`.
  static bool reaches(int largest, std::size_t factors, int product) {
    std::int64_t power = 1;
    for (std::size_t i = 0; i < factors && power < product; ++i) power *= largest;
    return power >= product;
  }

  void consider(std::vector<int> factors) {
    factors.resize(count_, 1);
    const int spread = factors.front() - factors.back();
    if (spread < best_spread_ || (spread == best_spread_ &&
                                  std::lexicographical_compare(best_.rbegin(), best_.rend(),
                                                               factors.rbegin(), factors.rend()))) {
      best_spread_ = spread;
      best_ = std::move(factors);
    }
  }

  void search(int rest) {  // NOLINT(misc-no-recursion): one level for each factor above 1
    if (rest == 1) return consider(chosen_);
    for (const int factor : divisors_) {
      if (factor > rest || (!chosen_.empty() && factor > chosen_.back())) break;
      if (factor == 1 || rest % factor != 0) continue;
      if (!chosen_.empty() && chosen_.front() - factor > best_spread_) continue;
      if (!reaches(factor, count_ - chosen_.size(), rest)) continue;
      chosen_.push_back(factor);
      search(rest / factor);
      chosen_.pop_back();
    }
  }

  std::size_t count_;
  std::vector<int> divisors_;
  std::vector<int> chosen_;
  std::vector<int> best_;
  int best_spread_ = std::numeric_limits<int>::max();
};

}  // namespace
}  // namespace tidelock::mpi::topology

namespace tidelock::api {

void Dims_create(int nnodes, int ndims, int* dims) {
  using mpi::Error;
  if (nnodes < 1) throw Error(MPI_ERR_ARG, "the number of nodes, {}, is not positive", nnodes);
  if (ndims < 0) throw Error(MPI_ERR_DIMS, "the number of dimensions, {}, is negative", ndims);
  int rest = nnodes;
  std::vector<int> open;
  for (int axis = 0; axis < ndims; ++axis) {
    if (dims[axis] == 0) {
      open.push_back(axis);
    } else if (dims[axis] > 0 && rest % dims[axis] == 0) {
      rest /= dims[axis];
    } else {
      throw Error(MPI_ERR_DIMS, "no grid of {} nodes has the given dimensions", nnodes);
    }
  }
  if (open.empty()) {
    if (rest == 1) return;
    throw Error(MPI_ERR_DIMS, "the given dimensions do not multiply to {}", nnodes);
  }
  const mpi::topology::Factoring factoring(rest, open.size());
  for (std::size_t i = 0; i < open.size(); ++i) dims[open[i]] = factoring.best()[i];
}

}  // namespace tidelock::api
