// The gathers, scatters and allgathers.
#include <vector>

#include "mpi/binding/api.hpp"
#include "mpi/collective/algorithm/tree_walks.hpp"
#include "mpi/collective/algorithm/tuning.hpp"
#include "mpi/collective/algorithm/whole_group.hpp"
#include "mpi/collective/calls/root.hpp"
#include "mpi/collective/forms.hpp"

namespace tidelock::mpi::collective {
namespace {

enum class Sizes { kEqual, kUneven };

// This rank's own block, and at the root the slots for everyone's.
struct Blocks {
  Data mine;
  Slots slots;
  Sizes sizes;
};

// On an intercommunicator the root stands above rank 0 of the other group.
Tree tree_below(const Exchange& exchange, Root root) {
  const Comm& comm = exchange.comm();
  if (!comm.inter()) return tree_of(exchange.machine_groups(), root.rank, kWideRadix);
  if (root.here) {
    const int members = comm.peers().size();
    return {.me = -1, .last = members, .children = {{exchange.remote(0), 0, members}}};
  }
  Tree tree = tree_of(exchange.machine_groups(), 0, kWideRadix);
  if (tree.is_root()) tree.parent = exchange.remote(root.rank);
  return tree;
}

// Small blocks travel along a tree in one bundle, and large ones straight to or from the root.
// Where only the root knows every size, the sizes travel along the tree first.
class Relay {
 public:
  Relay(const Exchange& exchange, Root root, const Blocks& blocks)
      : tree(tree_below(exchange, root)), sizes_(tree.last - tree.first, blocks.mine.size) {
    for (int rank = 0; rank < blocks.slots.count(); ++rank) sizes_[rank] = blocks.slots.size(rank);
    if (blocks.sizes == Sizes::kUneven) {
      announces_sizes_ = (root.here ? tree.last : exchange.comm().size()) > kFewRanks;
      if (!announces_sizes_) largest_ = 0;
    }
  }

  std::size_t size(int rank) const { return sizes_[rank - tree.first]; }
  bool bundled(int rank) const { return size(rank) <= largest_; }

  // A walk is gather_up or scatter_down.
  using Walk = Routine(Exchange&, const Tree&, const Offsets&, MutableBytes);

  // Learns the sizes, and makes room for the bundle.
  Routine prepare(Exchange& exchange, Walk* walk) {
    if (announces_sizes_) {
      const Offsets entries = equal_blocks(sizeof(std::size_t));
      co_await walk(exchange, tree, entries, std::as_writable_bytes(std::span(sizes_)));
    }
    starts_.assign(sizes_.size() + 1, 0);
    for (std::size_t i = 0; i < sizes_.size(); ++i) {
      starts_[i + 1] = starts_[i] + (sizes_[i] <= largest_ ? sizes_[i] : 0);
    }
    bundle_ = Scratch(starts_.back());
  }
  Routine move_bundle(Exchange& exchange, Walk* walk) const {
    return walk(exchange, tree, offsets_, bundle_.bytes());
  }
  MutableBytes block(int rank) const {
    return bundle_.bytes().subspan(starts_[rank - tree.first], size(rank));
  }

  Tree tree;

 private:
  bool announces_sizes_ = false;
  std::size_t largest_ = kLargestRelayedBlock;
  std::vector<std::size_t> sizes_;
  std::vector<std::size_t> starts_;
  Offsets offsets_ = [this](int rank) { return starts_[rank - tree.first]; };
  Scratch bundle_{0};
};

Routine gather(Exchange& exchange, Root root, const Blocks& blocks) {
  if (!root.involved()) co_return;
  Relay relay(exchange, root, blocks);
  const Tree& tree = relay.tree;
  co_await relay.prepare(exchange, gather_up);
  if (!root.here && relay.bundled(tree.me)) blocks.mine.pack(relay.block(tree.me));
  co_await relay.move_bundle(exchange, gather_up);
  if (!root.here && !relay.bundled(tree.me)) {
    exchange.send_some(exchange.remote(root.rank), blocks.mine);
  }

  for (int rank = 0; rank < blocks.slots.count(); ++rank) {
    if (rank == tree.me) continue;
    if (!relay.bundled(rank)) {
      exchange.receive_some(exchange.remote(rank), blocks.slots[rank]);
    } else if (exchange.check_size(relay.size(rank), blocks.slots.size(rank))) {
      blocks.slots[rank].unpack(relay.block(rank));
    }
    if ((rank + 1) % kPeersAtOnce == 0) co_await exchange.round();
  }
  if (root.here && root.member) exchange.copy(blocks.slots[tree.me], blocks.mine);
  co_await exchange.round();
}

Routine scatter(Exchange& exchange, Root root, const Blocks& blocks) {
  if (!root.involved()) co_return;
  Relay relay(exchange, root, blocks);
  const Tree& tree = relay.tree;
  co_await relay.prepare(exchange, scatter_down);
  for (int rank = 0; rank < blocks.slots.count(); ++rank) {
    if (relay.bundled(rank)) blocks.slots[rank].pack(relay.block(rank));
  }
  co_await relay.move_bundle(exchange, scatter_down);

  for (int rank = 0; rank < blocks.slots.count(); ++rank) {
    if (rank != tree.me && !relay.bundled(rank)) {
      exchange.send_some(exchange.remote(rank), blocks.slots[rank]);
    }
    if ((rank + 1) % kPeersAtOnce == 0) co_await exchange.round();
  }
  if (root.here) {
    if (root.member) exchange.copy(blocks.mine, blocks.slots[tree.me]);
  } else if (!relay.bundled(tree.me)) {
    exchange.receive_some(exchange.remote(root.rank), blocks.mine);
  } else if (exchange.check_size(relay.size(tree.me), blocks.mine.size)) {
    blocks.mine.unpack(relay.block(tree.me));
  }
  co_await exchange.round();
}

// Each group gathers to the other's rank 0, which broadcasts.
Routine allgather_across(Exchange& exchange, const Blocks& blocks) {
  const Comm& comm = exchange.comm();
  const Blocks ours{blocks.mine, {}, blocks.sizes};
  const bool we_go_first = comm.local_first();
  if (we_go_first) co_await gather(exchange, Root(comm, 0), ours);
  if (comm.rank() == 0) co_await gather(exchange, Root(comm, MPI_ROOT), blocks);
  if (!we_go_first) co_await gather(exchange, Root(comm, 0), ours);

  const Packed all(blocks.slots);
  if (comm.rank() == 0) all.load();
  co_await whole_group::bcast(exchange, all.bytes(), 0);
  if (comm.rank() != 0) all.store();
}

Routine allgather_within(Exchange& exchange, const Blocks& blocks) {
  const Packed all(blocks.slots);
  const Offsets offsets = blocks.slots.offsets();
  const MutableBytes block = blocks_in(all.bytes(), offsets, exchange.rank(), exchange.rank() + 1);
  if (exchange.check_size(blocks.mine.size, block.size())) blocks.mine.pack(block);
  co_await whole_group::allgather(exchange, offsets, all.bytes());
  all.store();
}

// A rank's own block, as a call gives it.
struct Own {
  const void* buffer;
  MPI_Count count;
  MPI_Datatype type;
};

// `counts` is one count, or arrays of counts and displacements.
template <class... Counts>
Blocks blocks_of(const Comm& comm, bool has_own, Own own, bool has_slots, const void* buffer,
                 MPI_Datatype type, Counts... counts) {
  Blocks blocks{.sizes = sizeof...(counts) == 1 ? Sizes::kEqual : Sizes::kUneven};
  if (has_slots) blocks.slots = Slots(comm.peers().size(), buffer, counts..., type);
  if (has_slots && own.buffer == MPI_IN_PLACE && !comm.inter()) {
    blocks.mine = blocks.slots[comm.rank()];
  } else if (has_own) {
    blocks.mine = Data(own.buffer, own.count, own.type);
    if (has_slots && !comm.inter()) check_apart(blocks.mine, blocks.slots[comm.rank()]);
  }
  return blocks;
}

template <class... SlotArguments>
auto plan_rooted(ShelteredBuffers* shelter, Routine (*routine)(Exchange&, Root, const Blocks&),
                 const Comm& comm, int root_rank, Own own, SlotArguments... slots) {
  const Root root(comm, root_rank);
  Blocks blocks = blocks_of(comm, root.member, own, root.here, slots...);
  if (routine == gather) {
    shelter_in(shelter, blocks.mine, blocks.slots);
  } else if (shelter != nullptr) {
    blocks.slots.move_to(*shelter, Use::kInput);
    blocks.mine.move_to(*shelter, own.buffer == MPI_IN_PLACE ? Use::kInput : Use::kOutput);
  }
  return [routine, root, blocks = std::move(blocks)](Exchange& exchange) {
    return routine(exchange, root, blocks);
  };
}

template <class... SlotArguments>
auto plan_allgather(ShelteredBuffers* shelter, const Comm& comm, Own own, SlotArguments... slots) {
  Blocks blocks = blocks_of(comm, true, own, true, slots...);
  shelter_in(shelter, blocks.mine, blocks.slots);
  return [blocks = std::move(blocks)](Exchange& exchange) {
    return exchange.comm().inter() ? allgather_across(exchange, blocks)
                                   : allgather_within(exchange, blocks);
  };
}

}  // namespace
}  // namespace tidelock::mpi::collective

namespace tidelock::api {

using namespace mpi::collective;

TIDELOCK_COLLECTIVE(Gather, Igather,
                    plan_rooted(shelter, gather, comm, root, {sendbuf, sendcount, sendtype},
                                recvbuf, recvtype, recvcount),
                    const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                    MPI_Count recvcount, MPI_Datatype recvtype, int root)

TIDELOCK_COLLECTIVE(Gatherv, Igatherv,
                    plan_rooted(shelter, gather, comm, root, {sendbuf, sendcount, sendtype},
                                recvbuf, recvtype, recvcounts, displs),
                    const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                    IntArray recvcounts, IntArray displs, MPI_Datatype recvtype, int root)

TIDELOCK_COLLECTIVE(Scatter, Iscatter,
                    plan_rooted(shelter, scatter, comm, root, {recvbuf, recvcount, recvtype},
                                sendbuf, sendtype, sendcount),
                    const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                    MPI_Count recvcount, MPI_Datatype recvtype, int root)

TIDELOCK_COLLECTIVE(Scatterv, Iscatterv,
                    plan_rooted(shelter, scatter, comm, root, {recvbuf, recvcount, recvtype},
                                sendbuf, sendtype, sendcounts, displs),
                    const void* sendbuf, IntArray sendcounts, IntArray displs,
                    MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount,
                    MPI_Datatype recvtype, int root)

TIDELOCK_COLLECTIVE(Allgather, Iallgather,
                    plan_allgather(shelter, comm, {sendbuf, sendcount, sendtype}, recvbuf, recvtype,
                                   recvcount),
                    const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                    MPI_Count recvcount, MPI_Datatype recvtype)

TIDELOCK_COLLECTIVE(Allgatherv, Iallgatherv,
                    plan_allgather(shelter, comm, {sendbuf, sendcount, sendtype}, recvbuf, recvtype,
                                   recvcounts, displs),
                    const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype, void* recvbuf,
                    IntArray recvcounts, IntArray displs, MPI_Datatype recvtype)

}  // namespace tidelock::api
