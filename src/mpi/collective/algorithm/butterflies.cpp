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

// The members [first, first + size), among whom all of a team's blocks are dealt out in order.
struct Holders {
  int first_block(int member) const {
    return static_cast<int>(std::int64_t{member - first} * blocks / size);
  }
  int holder_of(int block) const {
    return first + static_cast<int>(((block + std::int64_t{1}) * size - 1) / blocks);
  }
  // Calls visit(member, from, to) for the holder of each part of the blocks [from, to).
  template <class Visit>
  void for_each_holder(int from, int to, Visit visit) const {
    while (from < to) {
      const int member = holder_of(from);
      const int end = std::min(first_block(member + 1), to);
      visit(member, from, end);
      from = end;
    }
  }

  int first;
  int size;
  int blocks;
};

Holders holders_in(const Split& split, int part, int blocks) {
  return {split.start(part), split.size_of(part), blocks};
}

// Each part of the split holds the terms of its ranks, dealt out among its members, and I have my
// blocks of them in `held`. Leaves the whole split so, with my blocks in `totals`.
Routine fold_split(Exchange& exchange, Team team, const Split& split, const Fold& fold,
                   const Offsets& offsets, Terms<Bytes> held, Terms<MutableBytes> totals,
                   bool may_land) {
  const auto ranks_of = [&](int part) {
    return exchange.machine_groups().run_of(split.start(part), split.start(part + 1));
  };
  const Holders before = holders_in(split, split.my_part, team.size);
  const Holders after{split.first, split.size, team.size};
  const int held_from = before.first_block(team.me);
  const int held_to = before.first_block(team.me + 1);
  const int mine_from = after.first_block(team.me);
  const int mine_to = after.first_block(team.me + 1);

  const int my_terms = fold.grouping.terms_in(ranks_of(split.my_part));
  const auto send = [&](int member, int from, int to) {
    for (int term = 0; member != team.me && term < my_terms; ++term) {
      exchange.send_some(team.rank(member), held.blocks(offsets, from, to, held_from)[term]);
    }
  };
  // Starting behind my own blocks, so that the members do not all turn to the same one first.
  const int turn = std::clamp(mine_to, held_from, held_to);
  after.for_each_holder(turn, held_to, send);
  after.for_each_holder(held_from, turn, send);

  const bool keeps_all = held_from <= mine_from && mine_to <= held_to;
  const auto terms_from = [&](int part) {
    return part == split.my_part && keeps_all ? 0 : fold.grouping.terms_in(ranks_of(part));
  };
  // One value can land where the total will be, which saves a pass over memory.
  int landing = -1;
  int terms = 0;
  for (int part = 0; part < split.parts; ++part) {
    terms += terms_from(part);
    if (may_land && terms_from(part) == 1) landing = part;
  }
  const TermRoom room(landing < 0 ? terms : terms - 1, totals.first.size());
  Folding folding(fold);
  for (int part = 0, used = 0; part < split.parts; ++part) {
    const int count = terms_from(part);
    if (count == 0) {
      folding.add(ranks_of(part), held.blocks(offsets, mine_from, mine_to, held_from));
      continue;
    }
    const Terms<MutableBytes> values{part == landing ? totals.first : room.terms()[used]};
    if (part != landing) used += count;
    holders_in(split, part, team.size)
        .for_each_holder(mine_from, mine_to, [&](int member, int from, int to) {
          for (int term = 0; term < count; ++term) {
            const MutableBytes place = values.blocks(offsets, from, to, mine_from)[term];
            member == team.me ? copy_bytes(place, held.blocks(offsets, from, to, held_from)[term])
                              : exchange.receive_some(team.rank(member), place);
          }
        });
    folding.add(ranks_of(part), values.to_read());
  }
  co_await exchange.round();
  folding.into(totals);
}

}  // namespace

Routine fold_all(Exchange& exchange, Team team, int end, const Fold& fold, Terms<Bytes> mine,
                 Terms<MutableBytes> totals) {
  const auto run_of = [&](int member) {
    return Run{team.rank(member), member + 1 < team.size ? team.rank(member + 1) : end};
  };
  const auto terms_of = [&](int member) { return fold.grouping.terms_in(run_of(member)); };
  // All the sends first: the engine is already carrying them while the receives are posted.
  const Bytes sent = mine.all(terms_of(team.me));
  int received = 0;
  for (int step = 1; step < team.size; ++step) {
    const int member = (team.me + step) % team.size;
    exchange.send(team.rank(member), sent);
    received += terms_of(member);
  }
  const Scratch room(received * mine.first.size());
  Folding folding(fold);
  for (int member = 0, used = 0; member < team.size; ++member) {
    if (member == team.me) {
      folding.add(run_of(member), mine);
      continue;
    }
    const Terms<MutableBytes> values{room.piece(used, mine.first.size())};
    exchange.receive(team.rank(member), values.all(terms_of(member)));
    used += terms_of(member);
    folding.add(run_of(member), values.to_read());
  }
  co_await exchange.round();
  folding.into(totals);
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

// From the smallest split up, since only neighbours' terms can be folded together.
Routine fold_scatter(Exchange& exchange, Team team, int radix, const Fold& fold,
                     const Offsets& offsets, Terms<Bytes> mine, MutableBytes work) {
  const Splits splits = splits_of(team, radix, Cut::kAtPowersOfTwo);
  if (splits.empty()) {
    copy_bytes(work, mine.first);
    co_return;
  }
  std::optional<TermRoom> held;
  for (std::size_t level = splits.size(); --level > 0;) {
    const Split& split = splits[level];
    const Holders holders{split.first, split.size, team.size};
    TermRoom totals(
        fold.grouping.terms_in(
            exchange.machine_groups().run_of(split.first, split.first + split.size)),
        offsets(holders.first_block(team.me + 1)) - offsets(holders.first_block(team.me)));
    co_await fold_split(exchange, team, split, fold, offsets, mine, totals.terms(),
                        totals.count() == 1);
    mine = held.emplace(std::move(totals)).terms().to_read();
  }
  const Terms<MutableBytes> block{blocks_in(work, offsets, team.me, team.me + 1)};
  co_await fold_split(exchange, team, splits[0], fold, offsets, mine, block,
                      mine.first.data() != work.data());
}

}  // namespace tidelock::mpi::collective
