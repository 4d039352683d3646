// Collectives on packed bytes over a communicator's local group.
#include "mpi/collective/algorithm/whole_group.hpp"

#include "mpi/collective/algorithm/butterflies.hpp"
#include "mpi/collective/algorithm/tuning.hpp"

namespace tidelock::mpi::collective::whole_group {
namespace {

bool worth_slicing(const Fold& fold, std::size_t bytes) {
  return fold.commutative && bytes >= kSlicedBytes;
}

// How a large reduction shares out its work. The first few ranks of each island take one slice
// each, and ranks with the same slice, a lane, share it again among the islands. So every byte
// leaves a machine about twice, however many ranks it has.
struct Slicing {
  Slicing(const Islands& islands, const Fold& fold, MutableBytes work)
      : neighbours(islands.neighbours()), lane(islands.lane(neighbours.me)) {
    const int lanes = static_cast<int>(std::clamp<std::size_t>(
        work.size() / islands.count() / kLeastSliceBytes, 1, islands.smallest()));
    in_lane = neighbours.me < lanes;
    slices = shared_among(lanes, work.size(), fold.item_bytes);
    slice = blocks_in(work, slices, neighbours.me, neighbours.me + 1);
    shares = shared_among(islands.count(), slice.size(), fold.item_bytes);
  }

  Team neighbours;
  Team lane;
  bool in_lane;
  Offsets slices;      // of the work, by neighbour
  MutableBytes slice;  // mine
  Offsets shares;      // of my slice, by island
};

// Leaves my share of my slice folded over the whole group.
Routine fold_shares(Exchange& exchange, const Slicing& slicing, const Fold& fold, Bytes mine,
                    MutableBytes work) {
  if (slicing.neighbours.size > 1) {
    co_await fold_scatter(exchange, slicing.neighbours, kWideRadix.within, fold, slicing.slices,
                          mine, work);
    mine = slicing.slice;
  }
  if (slicing.in_lane) {
    co_await fold_scatter(exchange, slicing.lane, kWideRadix.between, fold, slicing.shares, mine,
                          slicing.slice);
  }
}

MutableBytes subtree_in(MutableBytes blocks, const Offsets& offsets, const Tree& tree) {
  return blocks_in(blocks, offsets, tree.first, tree.last);
}

Offsets by_island(const Islands& islands, const Offsets& by_rank) {
  return [&](int island) { return by_rank(islands.first(island)); };
}

Offsets by_neighbour(const Islands& islands, const Offsets& by_rank) {
  return [&](int member) {
    const int first = islands.first(islands.mine());
    return by_rank(first + member) - by_rank(first);
  };
}

MutableBytes island_in(MutableBytes blocks, const Offsets& by_rank, const Islands& islands) {
  return blocks_in(blocks, by_rank, islands.first(islands.mine()),
                   islands.first(islands.mine() + 1));
}

Routine reduce_piece(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result,
                     int root) {
  const Islands& islands = exchange.islands();
  if (!worth_slicing(fold, mine.size())) {
    const Tree tree = tree_of(islands, root, radix_for(mine.size()));
    co_await fan_in(exchange, tree, fold, mine, result);
    co_return;
  }
  const Scratch scratch(exchange.rank() == root ? 0 : mine.size());
  const MutableBytes work = exchange.rank() == root ? result : scratch.bytes();
  const Slicing slicing(islands, fold, work);
  co_await fold_shares(exchange, slicing, fold, mine, work);
  if (slicing.in_lane) {
    const Tree tree = tree_of(slicing.lane, islands.island_of(root), kWideRadix.between);
    co_await gather_up(exchange, tree, slicing.shares,
                       subtree_in(slicing.slice, slicing.shares, tree));
  }
  if (islands.mine() == islands.island_of(root)) {
    const Team neighbours = slicing.neighbours;
    const Tree tree = tree_of(neighbours, root - neighbours.offset, kWideRadix.within);
    co_await gather_up(exchange, tree, slicing.slices, subtree_in(work, slicing.slices, tree));
  }
}

Routine allreduce_piece(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result) {
  const Islands& islands = exchange.islands();
  if (worth_slicing(fold, mine.size())) {
    const Slicing slicing(islands, fold, result);
    co_await fold_shares(exchange, slicing, fold, mine, result);
    if (slicing.in_lane) {
      co_await spread(exchange, slicing.lane, kWideRadix.between, slicing.shares, slicing.slice);
    }
    co_await spread(exchange, slicing.neighbours, kWideRadix.within, slicing.slices, result);
    co_return;
  }
  const Grove grove = grove_for(islands, mine.size());
  co_await fan_in(exchange, grove.tree(), fold, mine, result);
  if (grove.tree().is_root()) co_await fold_all(exchange, grove.roots(), fold, result);
  co_await fan_out(exchange, grove.tree(), result);
}

Routine scan_piece(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result,
                   Prefix prefix) {
  const Islands& islands = exchange.islands();
  const Tree tree = tree_of(islands, 0, radix_for(mine.size()));
  co_await sweep(exchange, tree, islands.ranks(), fold, prefix, mine, result);
}

// Runs a reduction on one piece of the data after another, which bounds its working memory.
template <auto kReduce, class... More>
Routine piece_by_piece(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result,
                       More... more) {
  const std::size_t most =
      std::max<std::size_t>(kPieceBytes / fold.item_bytes, 1) * fold.item_bytes;
  for (std::size_t done = 0; done < mine.size(); done += most) {
    const std::size_t size = std::min(most, mine.size() - done);
    const MutableBytes piece = result.empty() ? result : result.subspan(done, size);
    co_await kReduce(exchange, fold, mine.subspan(done, size), piece, more...);
  }
}

template <auto kReduce, class... More>
Routine in_pieces(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result,
                  More... more) {
  if (mine.size() <= kPieceBytes) return kReduce(exchange, fold, mine, result, more...);
  return piece_by_piece<kReduce>(exchange, fold, mine, result, more...);
}

}  // namespace

Routine bcast(Exchange& exchange, MutableBytes data, int root) {
  const Islands& islands = exchange.islands();
  const Radix radix = radix_down(data.size());
  if (data.size() < kSlicedBytes || islands.count() <= 2) {
    const Tree tree = tree_of(islands, root, radix);
    co_await fan_out(exchange, tree, data);
    co_return;
  }
  // The root's machine sends the data twice, rather than once for each level of a tree.
  const Team leaders = islands.leaders(root);
  const int leader = leaders.rank(leaders.me);
  if (leader == exchange.rank()) {
    const Offsets shares = shared_among(leaders.size, data.size(), 1);
    const Tree tree = tree_of(leaders, leaders.replaced, kWideRadix.between);
    co_await scatter_down(exchange, tree, shares, subtree_in(data, shares, tree));
    co_await spread(exchange, leaders, kWideRadix.between, shares, data, leaders.replaced);
  }
  const Team neighbours = islands.neighbours();
  const Tree tree = tree_of(neighbours, leader - neighbours.offset, radix.within);
  co_await fan_out(exchange, tree, data);
}

Routine reduce(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result, int root) {
  return in_pieces<reduce_piece>(exchange, fold, mine, result, root);
}

Routine allreduce(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result) {
  return in_pieces<allreduce_piece>(exchange, fold, mine, result);
}

Routine scan(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result, Prefix prefix) {
  return in_pieces<scan_piece>(exchange, fold, mine, result, prefix);
}

Routine reduce_scatter(Exchange& exchange, const Fold& fold, const Offsets& offsets, Bytes mine,
                       MutableBytes work) {
  const Islands& islands = exchange.islands();
  if (!worth_slicing(fold, mine.size())) {
    co_await reduce(exchange, fold, mine, work, 0);
    co_await scatter(exchange, offsets, work, 0);
    co_return;
  }
  if (islands.count() == 1 || islands.count() == islands.ranks()) {
    const int radix = islands.count() == 1 ? kWideRadix.within : kWideRadix.between;
    co_await fold_scatter(exchange, islands.everyone(), radix, fold, offsets, mine, work);
    co_return;
  }
  // Each island folds its ranks' data first, so that it leaves the machine only once.
  const Team neighbours = islands.neighbours();
  const Tree tree = tree_of(neighbours, 0, kWideRadix.within);
  const Offsets slices = shared_among(neighbours.size, work.size(), fold.item_bytes);
  co_await fold_scatter(exchange, neighbours, kWideRadix.within, fold, slices, mine, work);
  co_await gather_up(exchange, tree, slices, subtree_in(work, slices, tree));
  if (tree.is_root()) {
    const Offsets shares = by_island(islands, offsets);
    co_await fold_scatter(exchange, islands.lane(0), kWideRadix.between, fold, shares, work, work);
  }
  const Offsets blocks = by_neighbour(islands, offsets);
  co_await scatter_down(exchange, tree, blocks,
                        subtree_in(island_in(work, offsets, islands), blocks, tree));
}

Routine allgather(Exchange& exchange, const Offsets& offsets, MutableBytes blocks) {
  const Islands& islands = exchange.islands();
  if (blocks.size() < kSlicedBytes) {
    const Grove grove = grove_for(islands, blocks.size());
    const Tree& tree = grove.tree();
    const Offsets by_tree = [&](int index) { return offsets(grove.first(index)); };
    co_await gather_up(exchange, tree, offsets, subtree_in(blocks, offsets, tree));
    if (tree.is_root()) {
      co_await spread(exchange, grove.roots(), Grove::kMostTrees, by_tree, blocks);
    }
    co_await fan_out(exchange, tree, blocks);
    co_return;
  }
  if (islands.count() == 1) {
    co_await spread(exchange, islands.everyone(), kWideRadix.within, offsets, blocks);
    co_return;
  }
  const Tree tree = tree_of(islands.neighbours(), 0, kWideRadix.within);
  const Offsets ours = by_neighbour(islands, offsets);
  co_await gather_up(exchange, tree, ours,
                     subtree_in(island_in(blocks, offsets, islands), ours, tree));
  if (tree.is_root()) {
    const Offsets shares = by_island(islands, offsets);
    co_await spread(exchange, islands.lane(0), kWideRadix.between, shares, blocks);
  }
  co_await fan_out(exchange, tree, blocks);
}

Routine scatter(Exchange& exchange, const Offsets& offsets, MutableBytes blocks, int root) {
  const Tree tree = tree_of(exchange.islands(), root, kWideRadix);
  co_await scatter_down(exchange, tree, offsets, subtree_in(blocks, offsets, tree));
}

Routine swap_at_first(Exchange& exchange, Bytes ours, MutableBytes theirs) {
  if (exchange.rank() != 0) co_return;
  exchange.send(exchange.remote(0), ours);
  exchange.receive(exchange.remote(0), theirs);
  co_await exchange.round();
}

}  // namespace tidelock::mpi::collective::whole_group
