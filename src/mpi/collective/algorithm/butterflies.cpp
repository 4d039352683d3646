// Algorithms in which, for each split of a team, every member trades with each of the other parts.
#include "mpi/collective/algorithm/butterflies.hpp"

#include "mpi/collective/shape/split.hpp"

namespace tidelock::mpi::collective {
namespace {

template <class Span>
Span part_in(Span blocks, const Offsets& offsets, const Split& split, int part) {
  return blocks_in(blocks, offsets, split.start(part), split.start(part + 1));
}

// Starting with the next part, so that the members do not all turn to the same one first.
int other_part(const Split& split, int step) { return (split.my_part + step) % split.parts; }

}  // namespace

Routine fold_all(Exchange& exchange, Team team, const Fold& fold, MutableBytes value) {
  if (team.size == 1) co_return;
  const Scratch values(team.size * value.size());
  const auto value_of = [&](int member) { return values.piece(member, value.size()); };
  // All the sends first: the engine is already carrying them while the receives are posted.
  for (int step = 1; step < team.size; ++step) {
    exchange.send(team.rank((team.me + step) % team.size), value);
  }
  for (int member = 0; member < team.size; ++member) {
    if (member != team.me) exchange.receive(team.rank(member), value_of(member));
  }
  copy_bytes(value_of(team.me), value);
  co_await exchange.round();
  copy_bytes(value, value_of(team.size - 1));
  for (int member = team.size - 1; member-- > 0;) fold(value, value_of(member));
}

Routine spread(Exchange& exchange, Team team, int radix, const Offsets& offsets,
               MutableBytes blocks, int source) {
  const Splits splits = splits_of(team, radix);
  for (std::size_t level = splits.size(); level-- > 0;) {
    const Split& split = splits[level];
    const Bytes ours = part_in(blocks, offsets, split, split.my_part);
    for (int step = 1; step < split.parts; ++step) {
      const int part = other_part(split, step);
      for (const int member : split.choosers_in(part)) {
        if (member != source) exchange.send_some(team.rank(member), ours);
      }
      if (team.me == source) continue;
      exchange.receive_some(team.rank(split.chosen_in(part)),
                            part_in(blocks, offsets, split, part));
    }
    co_await exchange.round();
  }
}

Routine fold_scatter(Exchange& exchange, Team team, int radix, const Fold& fold,
                     const Offsets& offsets, Bytes mine, MutableBytes work) {
  const Splits splits = splits_of(team, radix);
  Bytes source = mine;
  for (const Split& split : splits) {
    const MutableBytes ours = part_in(work, offsets, split, split.my_part);
    boost::container::small_vector<int, 16> senders;
    for (int step = 1; step < split.parts; ++step) {
      const int part = other_part(split, step);
      exchange.send_some(team.rank(split.chosen_in(part)), part_in(source, offsets, split, part));
      for (const int member : split.choosers_in(part)) senders.push_back(team.rank(member));
    }
    // While `work` is still empty, one sender's data can land there, which saves a copy.
    const bool lands = source.data() != work.data() && !senders.empty();
    if (lands) {
      exchange.receive_some(senders.back(), ours);
      senders.pop_back();
    }
    const Scratch values(senders.size() * ours.size());
    for (std::size_t i = 0; i < senders.size(); ++i) {
      exchange.receive_some(senders[i], values.piece(i, ours.size()));
    }
    co_await exchange.round();

    const Bytes own = part_in(source, offsets, split, split.my_part);
    if (lands) {
      fold(ours, own);
    } else if (&split == &splits.front() && !senders.empty()) {
      // In place, in the order that landing gives, so that the bits are the same.
      senders.pop_back();
      const MutableBytes last = values.piece(senders.size(), ours.size());
      fold(last, own);
      copy_bytes(ours, last);
    } else {
      copy_bytes(ours, own);
    }
    for (std::size_t i = 0; i < senders.size(); ++i) fold(ours, values.piece(i, ours.size()));
    source = work;
  }
  if (splits.empty()) copy_bytes(work, mine);
}

}  // namespace tidelock::mpi::collective
