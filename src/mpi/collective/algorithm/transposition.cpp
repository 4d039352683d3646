// A rank holds a table of blocks, with a row for each destination and a column for each origin.
// Each step gives rows away and gains columns. The blocks need no labels, because the shape of the
// team says whose columns every rank holds, and in which order.
#include "mpi/collective/algorithm/transposition.hpp"

#include "mpi/collective/algorithm/tuning.hpp"
#include "mpi/collective/shape/split.hpp"

namespace tidelock::mpi::collective {
namespace {

struct BlockTable {
  int first;  // the destination of the first row
  int end;
  std::size_t row_bytes;
  Scratch memory{(end - first) * row_bytes};

  MutableBytes rows(int from, int to) const {
    return memory.bytes().subspan((from - first) * row_bytes, (to - from) * row_bytes);
  }
};

// Leaves one table, with the rows [first, end) and the columns of all.
void join(std::vector<BlockTable>& tables, int first, int end) {
  std::size_t row_bytes = 0;
  for (const BlockTable& table : tables) row_bytes += table.row_bytes;
  BlockTable joined{first, end, row_bytes};
  MutableBytes rest = joined.memory.bytes();
  for (int row = first; row < end; ++row) {
    for (const BlockTable& table : tables) {
      copy_bytes(rest, table.rows(row, row + 1));
      rest = rest.subspan(table.row_bytes);
    }
  }
  tables.clear();
  tables.push_back(std::move(joined));
}

// The ranks that pass blocks around: one for each machine group, or else everyone.
struct Carriers {
  const MachineGroups& machine_groups;
  bool leaders_only;
  Team team = leaders_only ? machine_groups.local_ring(0) : machine_groups.everyone();

  // The first of the ranks that a member acts for.
  int first(int member) const { return leaders_only ? machine_groups.first(member) : member; }

  // Calls visit(first, end) with the origins that `member` holds after so many steps, in order.
  template <class Visit>
  void each_origin(int member, std::size_t steps, const Visit& visit) const {
    visit(first(member), first(member + 1));
    if (steps == 0) return;
    const Splits splits = splits_of({team.size, member}, kWideRadix.between);
    for (std::size_t step = 0; step < steps; ++step) {
      each_sender(splits[step], [&](int sender) { each_origin(sender, step, visit); });
    }
  }

  template <class Visit>
  static void each_sender(const Split& split, const Visit& visit) {
    for (int part = 0; part < split.parts; ++part) {
      if (part != split.my_part) std::ranges::for_each(split.choosers_in(part), visit);
    }
  }
};

// Leaves the rows of the ranks that this carrier acts for.
Routine pass_around(Exchange& exchange, const Carriers& carriers, const Splits& splits,
                    std::size_t block, std::vector<BlockTable>& tables) {
  for (std::size_t step = 0; step < splits.size(); ++step) {
    const Split& split = splits[step];
    const auto start = [&](int part) { return carriers.first(split.start(part)); };
    const int first = start(split.my_part);
    const int end = start(split.my_part + 1);
    Carriers::each_sender(split, [&](int sender) {
      std::size_t origins = 0;
      carriers.each_origin(sender, step, [&](int from, int to) { origins += to - from; });
      tables.push_back({first, end, origins * block});
      exchange.receive(carriers.team.rank(sender), tables.back().memory.bytes());
    });
    for (int part = 0; part < split.parts; ++part) {
      if (part == split.my_part) continue;
      exchange.send(carriers.team.rank(split.chosen_in(part)),
                    tables.front().rows(start(part), start(part + 1)));
    }
    co_await exchange.round();
    join(tables, first, end);
  }
}

}  // namespace

Routine transpose(Exchange& exchange, const Slots& outgoing, const Slots& incoming) {
  const MachineGroups& machine_groups = exchange.machine_groups();
  const int ranks = machine_groups.ranks();
  const int me = exchange.rank();
  const std::size_t block = incoming.size(0);
  const bool leaders_can_hold_it =
      block * ranks * ranks / machine_groups.count() <= kMostRoutedBytes;
  const Carriers carriers{machine_groups, machine_groups.count() > 1 && leaders_can_hold_it};
  const Splits splits = splits_of(carriers.team, kWideRadix.between);
  const int carrier = carriers.first(carriers.team.me);
  const int end = carriers.first(carriers.team.me + 1);

  std::vector<BlockTable> tables;
  tables.push_back({0, ranks, block});
  if (exchange.check_size(outgoing.size(0), block)) {
    outgoing.pieces().front().pack(tables.front().memory.bytes());
  }
  if (me == carrier) {
    for (int rank = me + 1; rank < end; ++rank) {
      tables.push_back({0, ranks, block});
      exchange.receive(rank, tables.back().memory.bytes());
    }
    if (tables.size() > 1) {
      co_await exchange.round();
      join(tables, 0, ranks);
    }
    co_await pass_around(exchange, carriers, splits, block, tables);
    for (int rank = me + 1; rank < end; ++rank) {
      exchange.send(rank, tables.back().rows(rank, rank + 1));
    }
  } else {
    tables.push_back({me, me + 1, ranks * block});
    exchange.receive(carrier, tables.back().memory.bytes());
    exchange.send(carrier, tables.front().memory.bytes());
  }
  co_await exchange.round();
  if (exchange.error()) co_return;

  Bytes row = tables.back().rows(me, me + 1);
  carriers.each_origin(carriers.team.me, splits.size(), [&](int from, int to) {
    for (; from < to; ++from, row = row.subspan(block)) incoming[from].unpack(row.first(block));
  });
}

}  // namespace tidelock::mpi::collective
