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

Routine fan_in(Exchange& exchange, const Tree& tree, const Fold& fold, Run ours, Terms<Bytes> mine,
               MutableBytes result) {
  const std::size_t size = mine.first.size();
  const int terms = fold.grouping.terms_in({tree.first, tree.last});
  if (tree.children.empty()) {
    tree.is_root() ? copy_bytes(result, mine.all(terms))
                   : exchange.send(tree.parent, mine.all(terms));
    co_await exchange.round();
    co_return;
  }
  int received = 0;
  for (const Subtree& child : tree.children) {
    received += fold.grouping.terms_in({child.first, child.last});
  }
  const bool needs_room = !tree.is_root() && terms > 1;
  const TermRoom room(received + (needs_room ? terms : 0), size);

  Folding folding(fold);
  int used = 0;
  for (const Subtree& child : tree.children) {
    const Run run{child.first, child.last};
    const int count = fold.grouping.terms_in(run);
    const Terms<MutableBytes> values{room.terms()[used]};
    exchange.receive(child.rank, values.all(count));
    used += count;
    if (run.first == ours.last) folding.add(ours, mine);
    folding.add(run, values.to_read());
  }
  if (ours.last == tree.last) folding.add(ours, mine);
  co_await exchange.round();

  const Terms<MutableBytes> totals{tree.is_root() ? result.first(size)
                                                  : room.terms()[needs_room ? used : used - 1]};
  folding.into(totals);
  if (!tree.is_root()) exchange.send(tree.parent, totals.all(terms));
  co_await exchange.round();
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

}  // namespace tidelock::mpi::collective
