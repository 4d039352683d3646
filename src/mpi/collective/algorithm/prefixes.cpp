// The prefix of a rank is the fold, from the left, of the largest terms before it: for rank 7,
// (((0 1) (2 3)) (4 5)) 6. An inclusive one then takes in the rank's own value.
#include "mpi/collective/algorithm/prefixes.hpp"

#include <boost/container/small_vector.hpp>

namespace tidelock::mpi::collective {
namespace {

// The values that one rank has, or makes from two others. Each is of a term or a prefix.
// All are named before any is made, so that they take one allocation.
class Ledger {
 public:
  Ledger(const Fold& fold, int rank, Bytes mine)
      : fold_(fold), mine_(mine), entries_{{.run = {rank, rank + 1}}} {}

  // These two give the value's number. The second builds on those that are already named.
  int given(Run run) { return add({.run = run}); }
  int derived(Run run) {
    const auto known = std::ranges::find(entries_, run, &Entry::run);
    if (known != entries_.end()) return static_cast<int>(known - entries_.begin());
    const auto length = static_cast<unsigned>(run.last - run.first);
    const int cut =
        run.last - static_cast<int>(std::has_single_bit(length) ? length / 2 : length & -length);
    return add({run, derived({run.first, cut}), derived({cut, run.last})});
  }

  void allocate() { room_ = Scratch((entries_.size() - 1) * mine_.size()); }
  MutableBytes room_of(int number) const { return room_.piece(number - 1, mine_.size()); }

  // The given values that it rests on must have come.
  Bytes value(int number) {
    if (number == 0) return mine_;
    if (const int left = std::exchange(entries_[number].left, kNone); left != kNone) {
      fold_.join(room_of(number), value(left).data(), value(entries_[number].right).data());
    }
    return room_of(number);
  }

 private:
  static constexpr int kNone = -1;
  struct Entry {
    Run run;
    int left = kNone;  // until it is made
    int right = kNone;
  };

  int add(Entry entry) {
    entries_.push_back(entry);
    return static_cast<int>(entries_.size()) - 1;
  }

  const Fold& fold_;
  Bytes mine_;
  boost::container::small_vector<Entry, 16> entries_;
  Scratch room_{0};
};

// What a subtree must know of the ranks before it: the longest prefix that all its ranks' prefixes
// build on, and the terms from there on.
template <class Visit>
void for_each_before(const Grouping& grouping, Run subtree, Visit visit) {
  const int varying = std::bit_width(static_cast<unsigned>(subtree.first ^ (subtree.last - 1)));
  const int shared = subtree.first >> varying << varying;
  if (shared > 0) visit(Run{0, shared});
  grouping.for_each_term({shared, subtree.first}, [&](int, Run term) { visit(term); });
}

struct Transfer {
  int peer;
  int number;  // in the ledger
};
using Transfers = boost::container::small_vector<Transfer, 8>;

}  // namespace

Routine sweep(Exchange& exchange, const Tree& tree, const Fold& fold, Prefix prefix, Bytes mine,
              MutableBytes result) {
  const int ranks = exchange.machine_groups().ranks();
  const Grouping grouping(ranks);
  Ledger ledger(fold, tree.me, mine);
  // Nobody needs a total that reaches the last rank, so those subtrees send none.
  Transfers from_children;
  for (const Subtree& child : tree.children) {
    if (child.last == ranks) continue;
    grouping.for_each_term({child.first, child.last}, [&](int, Run term) {
      from_children.push_back({child.rank, ledger.given(term)});
    });
  }
  Transfers to_parent;
  if (tree.last < ranks) {
    grouping.for_each_term({tree.first, tree.last}, [&](int, Run term) {
      to_parent.push_back({tree.parent, ledger.derived(term)});
    });
  }
  Transfers from_parent;
  for_each_before(grouping, {tree.first, tree.last}, [&](Run run) {
    from_parent.push_back({tree.parent, ledger.given(run)});
  });
  // Backwards, because the later subtrees are the larger and more distant ones.
  Transfers to_children;
  for (std::size_t i = tree.children.size(); i-- > 0;) {
    const Subtree& child = tree.children[i];
    for_each_before(grouping, {child.first, child.last}, [&](Run run) {
      to_children.push_back({child.rank, ledger.derived(run)});
    });
  }
  const int before = tree.is_root() ? 0 : ledger.derived({0, tree.me});
  ledger.allocate();

  for (const auto [peer, number] : from_children) exchange.receive(peer, ledger.room_of(number));
  co_await exchange.round();
  for (const auto [peer, number] : to_parent) exchange.send(peer, ledger.value(number));
  for (const auto [peer, number] : from_parent) exchange.receive(peer, ledger.room_of(number));
  co_await exchange.round();
  for (const auto [peer, number] : to_children) exchange.send(peer, ledger.value(number));
  if (result.data() == mine.data()) co_await exchange.round();  // it may be on its way

  if (tree.is_root()) {
    if (prefix == Prefix::kInclusive) copy_bytes(result, mine);
  } else if (prefix == Prefix::kInclusive) {
    fold.join(result, ledger.value(before).data(), mine.data());
  } else {
    copy_bytes(result, ledger.value(before));
  }
  co_await exchange.round();
}

}  // namespace tidelock::mpi::collective
