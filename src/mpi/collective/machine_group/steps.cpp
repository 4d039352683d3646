#include "mpi/collective/machine_group/steps.hpp"

#include "mpi/collective/algorithm/butterflies.hpp"
#include "mpi/collective/algorithm/tree_walks.hpp"
#include "mpi/collective/algorithm/tuning.hpp"
#include "mpi/collective/machine_group/through_buffer.hpp"

namespace tidelock::mpi::collective::machine_group {
namespace {

namespace by_messages {

// A portion of a slice at a time, which bounds the working memory.
Routine fold_slices(Exchange& exchange, const Fold& fold, const Offsets& slices, Bytes mine,
                    Terms<MutableBytes> totals) {
  const Team team = exchange.machine_groups().neighbours();
  const auto my_part_for = [&](int member) { return blocks_in(mine, slices, member, member + 1); };
  const std::size_t most =
      std::max<std::size_t>(kPieceBytes / team.size / fold.item_bytes, 1) * fold.item_bytes;
  for (int step = 1; step < team.size; ++step) {
    const int member = (team.me + step) % team.size;
    const Bytes part = my_part_for(member);
    for (std::size_t done = 0; done < part.size(); done += most) {
      exchange.send(team.rank(member), portion(part, done, most));
    }
  }
  const Bytes own = my_part_for(team.me);
  // The last member's value can land where the total will be, which saves a pass over memory.
  const int last = team.me == team.size - 1 ? team.size - 2 : team.size - 1;
  const bool lands = team.size > 1 && own.data() != totals.first.data() &&
                     fold.grouping.is_term(exchange.machine_groups().my_run());
  const Scratch values((team.size - (lands ? 2 : 1)) * std::min(most, own.size()));
  for (std::size_t done = 0; done < own.size(); done += most) {
    const Terms<MutableBytes> out = totals.part(done, portion(own, done, most).size());
    Folding folding(fold);
    for (int member = 0, used = 0; member < team.size; ++member) {
      if (member == team.me) {
        folding.add(team.rank(member), portion(own, done, most));
        continue;
      }
      const MutableBytes value =
          lands && member == last ? out.first : values.piece(used++, out.first.size());
      exchange.receive(team.rank(member), value);
      folding.add(team.rank(member), value);
    }
    co_await exchange.receipts();
    folding.into(out);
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

Routine allreduce_in_slices(Exchange& exchange, const Fold& fold, Bytes mine,
                            Terms<MutableBytes> totals) {
  const Team team = exchange.machine_groups().neighbours();
  const Run ours = exchange.machine_groups().my_run();
  const std::size_t owners = std::clamp<std::size_t>(
      std::min(mine.size() * team.size / kMostFoldedByOne, mine.size() / kSmallBytes), 1,
      team.size);
  const bool sliced = owners > 1;
  const Offsets slices = shared_among(static_cast<int>(owners), mine.size(), fold.item_bytes);
  const Terms<MutableBytes> slice = totals.blocks(slices, team.me, team.me + 1);
  co_await by_messages::fold_slices(exchange, fold, slices, mine, slice);
  for (int term = 0; term < fold.grouping.terms_in(ours); ++term) {
    Routine spreading = sliced ? by_messages::allgather(exchange, slices, totals[term])
                               : by_messages::bcast(exchange, totals[term], 0);
    co_await spreading;
  }
}

Routine allreduce(Exchange& exchange, const Fold& fold, Bytes mine, Terms<MutableBytes> totals) {
  const Team team = exchange.machine_groups().neighbours();
  if (team.size > Grove::kMostTrees || mine.size() > kSmallBytes) {
    return allreduce_in_slices(exchange, fold, mine, totals);
  }
  return fold_all(exchange, team, team.offset + team.size, fold, {mine}, totals);
}

}  // namespace by_messages

bool fits_shared_buffer(const Exchange& exchange, const Fold& fold) {
  return exchange.shared_buffer() != nullptr &&
         fold.item_bytes <= on_shared_buffer::longest_item(*exchange.shared_buffer());
}

}  // namespace

Routine allreduce(Exchange& exchange, const Fold& fold, Bytes mine, Terms<MutableBytes> totals) {
  const auto way =
      fits_shared_buffer(exchange, fold) ? on_shared_buffer::allreduce : by_messages::allreduce;
  return way(exchange, fold, mine, totals);
}

Routine fold_slices(Exchange& exchange, const Fold& fold, const Offsets& slices, Bytes mine,
                    Terms<MutableBytes> totals) {
  const auto way =
      fits_shared_buffer(exchange, fold) ? on_shared_buffer::fold_slices : by_messages::fold_slices;
  return way(exchange, fold, slices, mine, totals);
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
