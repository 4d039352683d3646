// Delivers many small parcels in a logarithmic number of messages.
#include "mpi/collective/algorithm/routing.hpp"

#include "mpi/collective/algorithm/tuning.hpp"
#include "mpi/collective/shape/split.hpp"

namespace tidelock::mpi::collective {
namespace {

// Parcels for or from one peer. Their size goes first, because only the sender knows it.
struct Load {
  int peer;
  Parcels parcels;
  std::uint64_t size = 0;
};

// Sends `outgoing`, and adds to `held` what the senders bring.
Routine trade(Exchange& exchange, std::vector<Load>& outgoing, std::vector<Load>& senders,
              Parcels& held) {
  for (Load& load : outgoing) {
    load.size = load.parcels.bytes().size();
    exchange.send(load.peer, std::as_bytes(std::span(&load.size, 1)));
  }
  for (Load& load : senders) {
    exchange.receive(load.peer, std::as_writable_bytes(std::span(&load.size, 1)));
  }
  for (const Load& load : outgoing) exchange.send_some(load.peer, load.parcels.bytes());
  co_await exchange.receipts();

  std::size_t total = 0;
  for (const Load& load : senders) total += load.size;
  MutableBytes room = held.extend(total);
  for (const Load& load : senders) {
    exchange.receive_some(load.peer, room.first(load.size));
    room = room.subspan(load.size);
  }
  co_await exchange.round();
}

// Moves the parcels for which `load_for(rank)` gives a load into it.
template <class LoadFor>
void sort_out(Parcels& held, LoadFor load_for) {
  Parcels kept;
  held.for_each([&](Parcels::Label label, Bytes contents) {
    Load* load = load_for(label.to);
    copy_bytes((load != nullptr ? load->parcels : kept).add(label), contents);
  });
  held = std::move(kept);
}

}  // namespace

Routine deliver(Exchange& exchange, Parcels& parcels) {
  const Team team = exchange.machine_groups().everyone();
  const Splits splits = splits_of(team, kWideRadix.between);
  for (const Split& split : splits) {
    std::vector<Load> outgoing;
    std::vector<Load> senders;
    for (int part = 0; part < split.parts; ++part) {
      if (part == split.my_part) continue;
      outgoing.push_back({team.rank(split.chosen_in(part))});
      for (const int member : split.choosers_in(part)) senders.push_back({team.rank(member)});
    }
    sort_out(parcels, [&](int rank) {
      const int part = split.part_of(rank);
      return part == split.my_part ? nullptr : &outgoing[part < split.my_part ? part : part - 1];
    });
    co_await trade(exchange, outgoing, senders, parcels);
  }
}

}  // namespace tidelock::mpi::collective
