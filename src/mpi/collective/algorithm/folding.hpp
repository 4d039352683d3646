// Folds values that are at hand, as far as the reduction's brackets allow.
#pragma once

#include <boost/container/small_vector.hpp>

#include "mpi/collective/algorithm/operands.hpp"
#include "mpi/collective/kept_memory.hpp"

namespace tidelock::mpi::collective {

// The values of a run's terms, or the same part of each. They lie `stride` bytes apart.
template <class Span>
struct Terms {
  Span operator[](int term) const { return {first.data() + term * stride, first.size()}; }
  Terms part(std::size_t start, std::size_t size) const {
    return {first.subspan(start, size), stride};
  }
  Terms blocks(const Offsets& offsets, int from, int to, int base = 0) const {
    return {blocks_in(first, offsets, from, to, base), stride};
  }
  Terms<Bytes> to_read() const { return {first, stride}; }
  // Of values that follow each other.
  Span all(int terms) const { return {first.data(), terms * stride}; }

  Span first;
  std::size_t stride = first.size();
};

// Room for the values of a run's terms, one after the other.
class TermRoom {
 public:
  TermRoom(int terms, std::size_t value_bytes)
      : count_(terms),
        scratch_(terms * value_bytes),
        terms_{{scratch_.bytes().data(), value_bytes}} {}
  // Uses `room_for_one` if that is enough. More comes on top of a call's other working memory, and
  // would make malloc give all of that back to the system each time, so it is kept.
  TermRoom(int terms, MutableBytes room_for_one) : count_(terms), terms_{room_for_one} {
    if (terms == 1 || room_for_one.empty()) return;
    kept_ = std::make_unique<KeptMemory>();
    terms_.first = kept_->take(terms * room_for_one.size()).first(room_for_one.size());
  }

  int count() const { return count_; }
  Terms<MutableBytes> terms() const { return terms_; }
  MutableBytes bytes() const { return terms_.all(count_); }

 private:
  int count_;
  Scratch scratch_{0};
  std::unique_ptr<KeptMemory> kept_;
  Terms<MutableBytes> terms_;
};

class Folding {
 public:
  explicit Folding(const Fold& fold) : fold_(fold) {}

  // Each rank or run follows the last one. The values are not read before `into`.
  void add(int rank, Bytes value) { append({rank, rank + 1}, value.data()); }
  void add(Run run, Terms<Bytes> values) {
    fold_.grouping.for_each_term(run,
                                 [&](int index, Run term) { append(term, values[index].data()); });
  }

  // Gives the terms of all the runs together. If that is one, it may replace any one value.
  void into(Terms<MutableBytes> totals) const;

 private:
  struct Operand {
    Run term;
    const std::byte* value;
  };

  // Field by field, since copying a struct that was just written stalls the processor.
  void append(Run term, const std::byte* value) {
    Operand& operand = operands_.emplace_back();
    operand.term = term;
    operand.value = value;
  }
  void fold_term(std::span<const Operand> operands, MutableBytes total) const;

  const Fold& fold_;
  boost::container::small_vector<Operand, 16> operands_;
};

}  // namespace tidelock::mpi::collective
