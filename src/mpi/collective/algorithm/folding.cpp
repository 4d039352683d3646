#include "mpi/collective/algorithm/folding.hpp"

#include <array>
#include <cstddef>

namespace tidelock::mpi::collective {
namespace {

// Values are folded a stretch at a time, so that what lies between stays in the nearest cache.
// A call of a program's own operator costs more, so its stretches are longer.
constexpr std::size_t kStretchBytes = 2048;
constexpr std::size_t kUserStretchBytes = 256 * 1024;

// Room for the unfinished terms, which are ever shorter from the right.
class Workings {
 public:
  Workings(std::size_t values, std::size_t value_bytes)
      : value_bytes_(value_bytes), far_(values * value_bytes > kNear ? values * value_bytes : 0) {}

  MutableBytes value(std::size_t index, std::size_t size) {
    return {(far_.bytes().empty() ? near_.data() : far_.bytes().data()) + index * value_bytes_,
            size};
  }

 private:
  static constexpr std::size_t kNear = 4 * kStretchBytes;

  alignas(64) std::array<std::byte, kNear> near_;
  std::size_t value_bytes_;
  Scratch far_;
};

}  // namespace

void Folding::into(Terms<MutableBytes> totals) const {
  if (totals.first.empty()) return;
  std::span<const Operand> rest(operands_.data(), operands_.size());
  const Run run{rest.front().term.first, rest.back().term.last};
  if (fold_.grouping.is_term(run)) return fold_term(rest, totals.first);
  fold_.grouping.for_each_term(run, [&](int index, Run term) {
    std::size_t count = 1;
    while (rest[count - 1].term.last != term.last) ++count;
    fold_term(rest.first(count), totals[index]);
    rest = rest.subspan(count);
  });
}

// From the right, since a program's operator leaves its result in its right operand.
void Folding::fold_term(std::span<const Operand> operands, MutableBytes total) const {
  if (operands.size() == 1) return copy_bytes(total, {operands[0].value, total.size()});
  const std::size_t most = fold_.joiner != nullptr ? kStretchBytes : kUserStretchBytes;
  const std::size_t stretch = total.size() <= most
                                  ? total.size()
                                  : std::max(most - most % fold_.item_bytes, fold_.item_bytes);
  const auto ranks = static_cast<unsigned>(operands.back().term.last - operands[0].term.first);
  Workings workings(std::min<std::size_t>(std::bit_width(ranks), operands.size() - 1), stretch);

  for (std::size_t done = 0; done < total.size(); done += stretch) {
    const MutableBytes out = total.subspan(done, std::min(stretch, total.size() - done));
    std::array<Operand, 32> waiting;  // for their left halves
    std::size_t depth = 0;
    for (std::size_t i = operands.size(); i-- > 0;) {
      Operand left{operands[i].term, operands[i].value + done};
      while (depth > 0 && fold_.grouping.pairs_with_next(left.term)) {
        const Operand& right = waiting[--depth];
        const bool is_last = i == 0 && depth == 0;
        const MutableBytes both = is_last && (fold_.joiner != nullptr || left.value != out.data())
                                      ? out
                                      : workings.value(depth, out.size());
        fold_.join(both, left.value, right.value);
        left = {{left.term.first, right.term.last}, both.data()};
      }
      waiting[depth++] = left;
    }
    copy_bytes(out, {waiting[0].value, out.size()});
  }
}

}  // namespace tidelock::mpi::collective
