// Algorithms that send up or down a tree.
#include "mpi/collective/algorithm/tree_walks.hpp"

namespace tidelock::mpi::collective {

Routine fan_out(Exchange& exchange, const Tree& tree, MutableBytes data) {
  if (!tree.is_root()) {
    exchange.receive(tree.parent, data);
    co_await exchange.round();
  }
  // Backwards, because the later subtrees are the larger and more distant ones.
  for (std::size_t child = tree.children.size(); child-- > 0;) {
    exchange.send(tree.children[child].rank, data);
  }
  co_await exchange.round();
}

Routine fan_in(Exchange& exchange, const Tree& tree, const Fold& fold, Bytes mine,
               MutableBytes result) {
  // The values are folded from the right, into the last one. That must be writable, so mine is
  // copied if it comes last.
  const std::size_t children = tree.children.size();
  const std::size_t my_place =
      std::ranges::count_if(tree.children, [&](const Subtree& s) { return s.first < tree.me; });
  const bool mine_is_last = children > 0 && my_place == children;
  const Scratch values((children + (mine_is_last ? 1 : 0)) * mine.size());
  const auto value = [&](std::size_t index) { return values.piece(index, mine.size()); };

  Bytes total = mine;
  if (children > 0) {
    for (std::size_t i = 0; i < children; ++i) exchange.receive(tree.children[i].rank, value(i));
    co_await exchange.round();
    const std::size_t last = mine_is_last ? children : children - 1;
    if (mine_is_last) copy_bytes(value(last), mine);
    for (std::size_t i = last + 1; i-- > 0;) {
      if (i != last) fold(value(last), value(i));
      if (i == my_place && !mine_is_last) fold(value(last), mine);
    }
    total = value(last);
  }
  if (tree.is_root()) {
    copy_bytes(result, total);
  } else {
    exchange.send(tree.parent, total);
    co_await exchange.round();
  }
}

Routine gather_up(Exchange& exchange, const Tree& tree, const Offsets& offsets,
                  MutableBytes blocks) {
  for (const Subtree& child : tree.children) {
    exchange.receive_some(child.rank,
                          blocks_in(blocks, offsets, child.first, child.last, tree.first));
  }
  co_await exchange.round();
  if (!tree.is_root()) exchange.send_some(tree.parent, blocks);
  co_await exchange.round();
}

Routine scatter_down(Exchange& exchange, const Tree& tree, const Offsets& offsets,
                     MutableBytes blocks) {
  if (!tree.is_root()) exchange.receive_some(tree.parent, blocks);
  co_await exchange.round();
  for (std::size_t i = tree.children.size(); i-- > 0;) {
    const Subtree& child = tree.children[i];
    exchange.send_some(child.rank, blocks_in(blocks, offsets, child.first, child.last, tree.first));
  }
  co_await exchange.round();
}

Routine sweep(Exchange& exchange, const Tree& tree, int members, const Fold& fold, Prefix prefix,
              Bytes mine, MutableBytes result) {
  // sum(i) becomes the fold of everything before child i. Nobody needs a total that reaches the
  // last member, so those subtrees send none.
  const std::size_t children = tree.children.size();
  const bool reaches_end = tree.last == members;
  const std::size_t totals = children - (reaches_end && children > 0 ? 1 : 0);
  const Scratch sums((totals + 2) * mine.size());
  const auto sum = [&](std::size_t index) { return sums.piece(index, mine.size()); };
  const MutableBytes before = sum(totals + 1);

  copy_bytes(sum(0), mine);
  for (std::size_t i = 0; i < totals; ++i) exchange.receive(tree.children[i].rank, sum(i + 1));
  co_await exchange.round();
  for (std::size_t i = 0; i < totals; ++i) fold(sum(i + 1), sum(i));

  if (!tree.is_root()) {
    if (!reaches_end) exchange.send(tree.parent, sum(totals));
    exchange.receive(tree.parent, before);
    co_await exchange.round();
    for (std::size_t i = 0; i < std::max<std::size_t>(children, 1); ++i) fold(sum(i), before);
  }
  for (std::size_t i = children; i-- > 0;) exchange.send(tree.children[i].rank, sum(i));
  if (prefix == Prefix::kInclusive) {
    copy_bytes(result, sum(0));
  } else if (!tree.is_root()) {
    copy_bytes(result, before);
  }
  co_await exchange.round();
}

}  // namespace tidelock::mpi::collective
