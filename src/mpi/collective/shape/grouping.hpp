// Where the brackets stand in a reduction over a group's ranks.
//
// Rounding depends on the brackets, so they follow from the number of ranks alone: ranks pair off,
// then the pairs do, and so on, as in ((0 1) (2 3)) ((4 5) 6). What one pair of brackets holds is a
// "term". Any run of ranks, such as a machine's, can be folded by itself as far as the largest
// terms that it holds. A run is one term if its length is a power of two that divides its start.
#pragma once

#include <algorithm>
#include <bit>

namespace tidelock::mpi::collective {

// The ranks [first, last).
struct Run {
  int first;
  int last;

  bool operator==(const Run&) const = default;
};

class Grouping {
 public:
  // For an operator that is exact, so that any run is a term.
  Grouping() = default;
  explicit Grouping(int ranks) : ranks_(ranks) {}

  bool is_term(Run run) const { return first_term(run) == run; }
  // Whether a term that does not reach the last rank is folded with the next one.
  bool pairs_with_next(Run term) const {
    return ranks_ == 0 || (term.first & (term.last - term.first)) == 0;
  }

  // The largest term that the run begins with.
  Run first_term(Run run) const {
    if (ranks_ == 0 || run.last - run.first == 1) return run;
    const auto length = static_cast<unsigned>(run.last - run.first);
    const auto start = static_cast<unsigned>(run.first);
    const unsigned most = start == 0 ? ~0U : start & -start;
    if (run.last == ranks_ && length <= most) return run;
    return {run.first, run.first + static_cast<int>(std::min(std::bit_floor(length), most))};
  }

  // Calls visit(index, term) for each of the largest terms in the run, in order.
  template <class Visit>
  void for_each_term(Run run, Visit visit) const {
    for (int index = 0; run.first < run.last; ++index) {
      const Run term = first_term(run);
      visit(index, term);
      run.first = term.last;
    }
  }

  int terms_in(Run run) const {
    if (ranks_ == 0 || run.last - run.first == 1) return 1;
    int terms = 0;
    for_each_term(run, [&](int, Run) { ++terms; });
    return terms;
  }

 private:
  int ranks_ = 0;
};

}  // namespace tidelock::mpi::collective
