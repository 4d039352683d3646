#include "mpi/collective/machine_group/steps.hpp"

#include "mpi/collective/algorithm/butterflies.hpp"
#include "mpi/collective/algorithm/tree_walks.hpp"
#include "mpi/collective/algorithm/tuning.hpp"
#include "mpi/collective/machine_group/through_buffer.hpp"

namespace tidelock::mpi::collective::machine_group {
namespace {

namespace by_messages {

Routine fold_slices(Exchange& exchange, const Fold& fold, const Offsets& slices, Bytes mine,
                    MutableBytes work) {
  const Team team = exchange.machine_groups().neighbours();
  const auto my_part_for = [&](int member) { return blocks_in(mine, slices, member, member + 1); };
  for (int step = 1; step < team.size; ++step) {
    const int member = (team.me + step) % team.size;
    exchange.send_some(team.rank(member), my_part_for(member));
  }
  const Bytes own = my_part_for(team.me);
  const MutableBytes slice = blocks_in(work, slices, team.me, team.me + 1);
  if (team.size == 1) copy_bytes(slice, own);
  if (team.size > 1 && !own.empty()) {
    // A batch of members at a time, from the last, whose value lands in the total.
    const int batch =
        static_cast<int>(std::clamp<std::size_t>(kPieceBytes / own.size(), 1, team.size - 1));
    const bool in_place = own.data() == slice.data();
    const Scratch values((batch + (in_place ? 1 : 0)) * own.size());
    const MutableBytes total = in_place ? values.piece(batch, own.size()) : slice;
    const int last = team.size - 1;
    team.me == last ? copy_bytes(total, own) : exchange.receive(team.rank(last), total);
    for (int end = last; end > 0; end -= batch) {
      const int first = std::max(end - batch, 0);
      const auto value = [&](int member) { return values.piece(member - first, own.size()); };
      for (int member = first; member < end; ++member) {
        if (member != team.me) exchange.receive(team.rank(member), value(member));
      }
      co_await exchange.receipts();
      for (int member = end; member-- > first;)
        fold(total, member == team.me ? own : value(member));
    }
    copy_bytes(slice, total);
  }
  co_await exchange.round();
}

Routine allgather(Exchange& exchange, const Offsets& offsets, MutableBytes blocks) {
  return spread(exchange, exchange.machine_groups().neighbours(), kWideRadix.within, offsets,
                blocks);
}

Routine bcast(Exchange& exchange, MutableBytes data, int root) {
  const Tree tree = tree_of(exchange.machine_groups().neighbours(), root, kWideRadix.within);
  co_await fan_out(exchange, tree, data);
}

Routine allreduce(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result) {
  const Team team = exchange.machine_groups().neighbours();
  if (team.size <= Grove::kMostTrees && mine.size() <= kSmallBytes) {
    copy_bytes(result, mine);
    co_await fold_all(exchange, team, fold, result);
    co_return;
  }
  const std::size_t owners = std::clamp<std::size_t>(
      std::min(mine.size() * team.size / kMostFoldedByOne, mine.size() / kSmallBytes), 1,
      team.size);
  const bool sliced = owners > 1;
  const Offsets slices = shared_among(static_cast<int>(owners), mine.size(), fold.item_bytes);
  co_await by_messages::fold_slices(exchange, fold, slices, mine, result);
  Routine spreading = sliced ? by_messages::allgather(exchange, slices, result)
                             : by_messages::bcast(exchange, result, 0);
  co_await spreading;
}

}  // namespace by_messages

bool fits_shared_buffer(const Exchange& exchange, const Fold& fold) {
  return exchange.shared_buffer() != nullptr &&
         fold.item_bytes <= on_shared_buffer::longest_item(*exchange.shared_buffer());
}

}  // namespace

Routine allreduce(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes result) {
  const auto way =
      fits_shared_buffer(exchange, fold) ? on_shared_buffer::allreduce : by_messages::allreduce;
  return way(exchange, fold, mine, result);
}

Routine fold_slices(Exchange& exchange, const Fold& fold, const Offsets& slices, Bytes mine,
                    MutableBytes work) {
  const auto way =
      fits_shared_buffer(exchange, fold) ? on_shared_buffer::fold_slices : by_messages::fold_slices;
  return way(exchange, fold, slices, mine, work);
}

Routine allgather(Exchange& exchange, const Offsets& offsets, MutableBytes blocks) {
  const auto way =
      exchange.shared_buffer() != nullptr ? on_shared_buffer::allgather : by_messages::allgather;
  return way(exchange, offsets, blocks);
}

Routine bcast(Exchange& exchange, MutableBytes data, int root) {
  const auto way =
      exchange.shared_buffer() != nullptr ? on_shared_buffer::bcast : by_messages::bcast;
  return way(exchange, data, root);
}

}  // namespace tidelock::mpi::collective::machine_group
