// Collectives on packed bytes over a communicator's local group.
#include "mpi/collective/algorithm/whole_group.hpp"

#include "mpi/collective/algorithm/butterflies.hpp"
#include "mpi/collective/algorithm/tuning.hpp"
#include "mpi/collective/machine_group/steps.hpp"

namespace tidelock::mpi::collective::whole_group {
namespace {

bool worth_slicing(const Fold& fold, std::size_t bytes) {
  return bytes >= kSlicedBytes && bytes > fold.item_bytes;
}

int my_machines_terms(const Exchange& exchange, const Fold& fold) {
  return fold.grouping.terms_in(exchange.machine_groups().my_run());
}

// How a large reduction shares out its work. The first few ranks of each machine group take one
// slice each, and ranks with the same slice, a local ring, share it again among the machine groups.
// So every byte leaves a machine about twice, however many ranks it has.
struct Slicing {
  Slicing(const MachineGroups& machine_groups, const Fold& fold, MutableBytes work)
      : neighbours(machine_groups.neighbours()),
        local_ring(machine_groups.local_ring(neighbours.me)) {
    const int local_rings = static_cast<int>(std::clamp<std::size_t>(
        work.size() / machine_groups.count() / kLeastSliceBytes, 1, machine_groups.smallest()));
    in_local_ring = neighbours.me < local_rings;
    slices = shared_among(local_rings, work.size(), fold.item_bytes);
    slice = blocks_in(work, slices, neighbours.me, neighbours.me + 1);
    shares = shared_among(machine_groups.count(), slice.size(), fold.item_bytes);
  }

  Team neighbours;
  Team local_ring;
  bool in_local_ring;
  Offsets slices;      // of the work, by neighbour
  MutableBytes slice;  // mine
  Offsets shares;      // of my slice, by machine group
};

// Leaves my share of my slice folded over the whole group.
Routine fold_shares(Exchange& exchange, const Slicing& slicing, const Fold& fold, Bytes mine) {
  const TermRoom ours(my_machines_terms(exchange, fold), slicing.slice);
  Terms<Bytes> terms{mine};
  if (slicing.neighbours.size > 1) {
    co_await machine_group::fold_slices(exchange, fold, slicing.slices, mine, ours.terms());
    terms = ours.terms().to_read();
  }
  if (slicing.in_local_ring) {
    co_await fold_scatter(exchange, slicing.local_ring, kWideRadix.between, fold, slicing.shares,
                          terms, slicing.slice);
  }
}

MutableBytes subtree_in(MutableBytes blocks, const Offsets& offsets, const Tree& tree) {
  return blocks_in(blocks, offsets, tree.first, tree.last);
}

Offsets by_machine_group(const MachineGroups& machine_groups, const Offsets& by_rank) {
  return [&](int machine_group) { return by_rank(machine_groups.first(machine_group)); };
}

Offsets by_neighbour(const MachineGroups& machine_groups, const Offsets& by_rank) {
  return [&](int member) {
    const int first = machine_groups.first(machine_groups.mine());
    return by_rank(first + member) - by_rank(first);
  };
}

MutableBytes machine_group_in(MutableBytes blocks, const Offsets& by_rank,
                              const MachineGroups& machine_groups) {
  return blocks_in(blocks, by_rank, machine_groups.first(machine_groups.mine()),
                   machine_groups.first(machine_groups.mine() + 1));
}

Routine reduce_piece(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result,
                     int root) {
  const MachineGroups& machine_groups = exchange.machine_groups();
  if (!worth_slicing(fold, mine.size())) {
    const Tree tree = tree_of(machine_groups, root, radix_for_folding(mine.size()));
    co_await fan_in(exchange, tree, fold, {tree.me, tree.me + 1}, {mine}, result);
    co_return;
  }
  const Scratch scratch(exchange.rank() == root ? 0 : mine.size());
  const MutableBytes work = exchange.rank() == root ? result : scratch.bytes();
  const Slicing slicing(machine_groups, fold, work);
  co_await fold_shares(exchange, slicing, fold, mine);
  if (slicing.in_local_ring) {
    const Tree tree =
        tree_of(slicing.local_ring, machine_groups.machine_group_of(root), kWideRadix.between);
    co_await gather_up(exchange, tree, slicing.shares,
                       subtree_in(slicing.slice, slicing.shares, tree));
  }
  if (machine_groups.mine() == machine_groups.machine_group_of(root)) {
    const Team neighbours = slicing.neighbours;
    const Tree tree = tree_of(neighbours, root - neighbours.offset, kWideRadix.within);
    co_await gather_up(exchange, tree, slicing.slices, subtree_in(work, slicing.slices, tree));
  }
}

Routine allreduce_in_slices(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result) {
  const Slicing slicing(exchange.machine_groups(), fold, result);
  co_await fold_shares(exchange, slicing, fold, mine);
  if (slicing.in_local_ring) {
    co_await spread(exchange, slicing.local_ring, kWideRadix.between, slicing.shares,
                    slicing.slice);
  }
  co_await machine_group::allgather(exchange, slicing.slices, result);
}

// The machine groups' first few ranks share out the pairings. In pairing p, machine groups i and p
// - i trade their totals, so both use one connection, whose packets acknowledge each other.
Routine allreduce_in_one_step(Exchange& exchange, const Fold& fold, Bytes mine,
                              MutableBytes result) {
  const MachineGroups& machine_groups = exchange.machine_groups();
  const int count = machine_groups.count();
  const int me = machine_groups.neighbours().me;
  const std::size_t size = mine.size();
  const TermRoom ours(my_machines_terms(exchange, fold), result);
  co_await machine_group::allreduce(exchange, fold, mine, ours.terms());

  const Team local_ring = machine_groups.local_ring(me);
  const auto partner_in = [&](int pairing) { return (pairing + count - local_ring.me) % count; };
  const auto run_of = [&](int partner) { return machine_groups.run_of(partner, partner + 1); };
  std::array<std::size_t, kMostTradingAtOnce + 1> starts{};  // by pairing
  for (int pairing = 0; pairing < count; ++pairing) {
    starts[pairing + 1] =
        starts[pairing] + fold.grouping.terms_in(run_of(partner_in(pairing))) * size;
  }
  const Scratch totals(starts[count]);
  const auto totals_in = [&](int pairing) {
    return totals.bytes().subspan(starts[pairing], starts[pairing + 1] - starts[pairing]);
  };
  const int traders = std::min(machine_groups.smallest(), count);
  const auto first_pairing = [=](int member) {
    return std::min(member, traders) * count / traders;
  };
  for (int pairing = first_pairing(me); pairing < first_pairing(me + 1); ++pairing) {
    const int partner = partner_in(pairing);
    if (partner == local_ring.me) {
      copy_bytes(totals_in(pairing), ours.bytes());
    } else {
      exchange.send(local_ring.rank(partner), ours.bytes());
      exchange.receive(local_ring.rank(partner), totals_in(pairing));
    }
  }
  co_await exchange.round();
  const Offsets shares = [&](int member) { return starts[first_pairing(member)]; };
  co_await machine_group::allgather(exchange, shares, totals.bytes());

  Folding folding(fold);
  for (int partner = 0; partner < count; ++partner) {
    folding.add(run_of(partner), {totals_in((partner + local_ring.me) % count).first(size)});
  }
  folding.into({result});
}

// Among the first ranks of the machine groups, which bring their terms.
Routine fold_among_leaders(Exchange& exchange, const Fold& fold, Terms<Bytes> ours,
                           MutableBytes result) {
  const MachineGroups& machine_groups = exchange.machine_groups();
  const int ranks = machine_groups.ranks();
  if (result.size() <= kSmallBytes && can_trade_at_once(machine_groups)) {
    co_await fold_all(exchange, machine_groups.local_ring(0), ranks, fold, ours, {result});
    co_return;
  }
  Radix radix = radix_for_folding(result.size());
  radix.within = 0;
  const Grove grove(machine_groups, radix);
  const Tree& tree = grove.tree();
  const TermRoom totals(tree.is_root() ? fold.grouping.terms_in({tree.first, tree.last}) : 1,
                        result);
  co_await fan_in(exchange, tree, fold, machine_groups.my_run(), ours, totals.bytes());
  if (tree.is_root()) {
    co_await fold_all(exchange, grove.roots(), ranks, fold, totals.terms().to_read(), {result});
  }
  co_await fan_out(exchange, tree, result);
}

Routine allreduce_by_leaders(Exchange& exchange, const Fold& fold, Bytes mine,
                             MutableBytes result) {
  const bool leads = exchange.machine_groups().neighbours().me == 0;
  const Offsets all_to_first = shared_among(1, mine.size(), fold.item_bytes);
  const TermRoom ours(my_machines_terms(exchange, fold), result.first(leads ? result.size() : 0));
  co_await machine_group::fold_slices(exchange, fold, all_to_first, mine, ours.terms());
  if (leads) co_await fold_among_leaders(exchange, fold, ours.terms().to_read(), result);
  co_await machine_group::bcast(exchange, result, 0);
}

Routine allreduce_piece(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result) {
  const int machine_groups = exchange.machine_groups().count();
  if (machine_groups == 1) return machine_group::allreduce(exchange, fold, mine, {result});
  if (worth_slicing(fold, mine.size())) return allreduce_in_slices(exchange, fold, mine, result);
  const bool shared = exchange.shares_network_step() && mine.size() <= kSmallBytes;
  return (shared ? allreduce_in_one_step : allreduce_by_leaders)(exchange, fold, mine, result);
}

Routine scan_piece(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result,
                   Prefix prefix) {
  const Tree tree = tree_of(exchange.machine_groups(), 0, radix_for_folding(mine.size()));
  co_await sweep(exchange, tree, fold, prefix, mine, result);
}

// Runs a reduction on one piece of the data after another, which bounds its working memory.
template <auto kReduce, class... More>
Routine piece_by_piece(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result,
                       More... more) {
  const std::size_t most =
      std::max<std::size_t>(kPieceBytes / fold.item_bytes, 1) * fold.item_bytes;
  exchange.set_parts((mine.size() - 1) / most + 1);
  for (std::size_t done = 0; done < mine.size(); done += most) {
    const std::size_t size = std::min(most, mine.size() - done);
    const MutableBytes piece = result.empty() ? result : result.subspan(done, size);
    co_await kReduce(exchange, fold, mine.subspan(done, size), piece, more...);
  }
  exchange.set_parts(1);
}

template <auto kReduce, class... More>
Routine in_pieces(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result,
                  More... more) {
  if (mine.size() <= kPieceBytes) return kReduce(exchange, fold, mine, result, more...);
  return piece_by_piece<kReduce>(exchange, fold, mine, result, more...);
}

Routine bcast_by_leaders(Exchange& exchange, MutableBytes data, int root) {
  const MachineGroups& machine_groups = exchange.machine_groups();
  const Team leaders = machine_groups.leaders(root);
  const int leader = leaders.rank(leaders.me);
  // The root's neighbours need not wait while it sends to other machines.
  const bool ours_first = root == exchange.rank() && data.size() < kSlicedBytes;
  const int local_root = leader - machine_groups.neighbours().offset;
  if (ours_first) co_await machine_group::bcast(exchange, data, local_root);
  if (leader == exchange.rank() && (data.size() < kSlicedBytes || machine_groups.count() <= 2)) {
    const Tree tree = tree_of(leaders, leaders.replaced, radix_for(data.size()).between);
    co_await fan_out(exchange, tree, data);
  } else if (leader == exchange.rank()) {
    // The root's machine sends the data twice, rather than once for each level of a tree.
    const Offsets shares = shared_among(leaders.size, data.size(), 1);
    const Tree tree = tree_of(leaders, leaders.replaced, kWideRadix.between);
    co_await scatter_down(exchange, tree, shares, subtree_in(data, shares, tree));
    co_await spread(exchange, leaders, kWideRadix.between, shares, data, leaders.replaced);
  }
  if (!ours_first) co_await machine_group::bcast(exchange, data, local_root);
}

Routine do_nothing() { co_return; }

}  // namespace

Routine bcast(Exchange& exchange, MutableBytes data, int root) {
  return (exchange.machine_groups().count() == 1 ? machine_group::bcast : bcast_by_leaders)(
      exchange, data, root);
}

Routine reduce(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result, int root) {
  return in_pieces<reduce_piece>(exchange, fold, mine, result, root);
}

Routine allreduce(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result) {
  if (mine.empty()) return do_nothing();
  return in_pieces<allreduce_piece>(exchange, fold, mine, result);
}

Routine scan(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result, Prefix prefix) {
  return in_pieces<scan_piece>(exchange, fold, mine, result, prefix);
}

Routine reduce_scatter(Exchange& exchange, const Fold& fold, const Offsets& offsets, Bytes mine,
                       MutableBytes work) {
  const MachineGroups& machine_groups = exchange.machine_groups();
  if (!worth_slicing(fold, mine.size())) {
    co_await reduce(exchange, fold, mine, work, 0);
    co_await scatter(exchange, offsets, work, 0);
    co_return;
  }
  if (machine_groups.count() == 1) {
    const MutableBytes block = blocks_in(work, offsets, exchange.rank(), exchange.rank() + 1);
    co_await machine_group::fold_slices(exchange, fold, offsets, mine, {block});
    co_return;
  }
  if (machine_groups.count() == machine_groups.ranks()) {
    co_await fold_scatter(exchange, machine_groups.everyone(), kWideRadix.between, fold, offsets,
                          {mine}, work);
    co_return;
  }
  // Each machine group folds its ranks' data first, so that it leaves the machine only once.
  const Team neighbours = machine_groups.neighbours();
  const Tree tree = tree_of(neighbours, 0, kWideRadix.within);
  const Offsets slices = shared_among(neighbours.size, work.size(), fold.item_bytes);
  const TermRoom ours(my_machines_terms(exchange, fold), work);
  co_await machine_group::fold_slices(exchange, fold, slices, mine,
                                      ours.terms().blocks(slices, tree.me, tree.me + 1));
  for (int term = 0; term < ours.count(); ++term) {
    co_await gather_up(exchange, tree, slices, subtree_in(ours.terms()[term], slices, tree));
  }
  if (tree.is_root()) {
    const Offsets shares = by_machine_group(machine_groups, offsets);
    co_await fold_scatter(exchange, machine_groups.local_ring(0), kWideRadix.between, fold, shares,
                          ours.terms().to_read(), work);
  }
  const Offsets blocks = by_neighbour(machine_groups, offsets);
  co_await scatter_down(exchange, tree, blocks,
                        subtree_in(machine_group_in(work, offsets, machine_groups), blocks, tree));
}

Routine allgather(Exchange& exchange, const Offsets& offsets, MutableBytes blocks) {
  const MachineGroups& machine_groups = exchange.machine_groups();
  if (machine_groups.count() == 1 &&
      (exchange.shared_buffer() != nullptr || blocks.size() >= kSlicedBytes)) {
    co_await machine_group::allgather(exchange, offsets, blocks);
    co_return;
  }
  if (blocks.size() < kSlicedBytes) {
    const Grove grove = grove_for(machine_groups, blocks.size());
    const Tree& tree = grove.tree();
    const Offsets by_tree = [&](int index) { return offsets(grove.first(index)); };
    co_await gather_up(exchange, tree, offsets, subtree_in(blocks, offsets, tree));
    if (tree.is_root()) {
      co_await spread(exchange, grove.roots(), Grove::kMostTrees, by_tree, blocks);
    }
    co_await fan_out(exchange, tree, blocks);
    co_return;
  }
  const Tree tree = tree_of(machine_groups.neighbours(), 0, kWideRadix.within);
  const Offsets ours = by_neighbour(machine_groups, offsets);
  co_await gather_up(exchange, tree, ours,
                     subtree_in(machine_group_in(blocks, offsets, machine_groups), ours, tree));
  if (tree.is_root()) {
    const Offsets shares = by_machine_group(machine_groups, offsets);
    co_await spread(exchange, machine_groups.local_ring(0), kWideRadix.between, shares, blocks);
  }
  co_await machine_group::bcast(exchange, blocks, 0);
}

Routine scatter(Exchange& exchange, const Offsets& offsets, MutableBytes blocks, int root) {
  const Tree tree = tree_of(exchange.machine_groups(), root, kWideRadix);
  co_await scatter_down(exchange, tree, offsets, subtree_in(blocks, offsets, tree));
}

Routine swap_at_first(Exchange& exchange, Bytes ours, MutableBytes theirs) {
  if (exchange.rank() != 0) co_return;
  exchange.send(exchange.remote(0), ours);
  exchange.receive(exchange.remote(0), theirs);
  co_await exchange.round();
}

}  // namespace tidelock::mpi::collective::whole_group
