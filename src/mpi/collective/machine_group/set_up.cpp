#include "mpi/collective/machine_group/set_up.hpp"

#include "mpi/collective/algorithm/tuning.hpp"
#include "mpi/collective/algorithm/whole_group.hpp"
#include "mpi/collective/machine_group/steps.hpp"
#include "mpi/port/channel.hpp"

namespace tidelock::mpi::collective::machine_group {
namespace {

const Fold& all_of() {
  static const Fold fold{[](MutableBytes inout, Bytes in) { inout[0] &= in[0]; }, 1};
  return fold;
}

Routine set_up_shared_buffer(Exchange& exchange) {
  const Team team = exchange.machine_groups().neighbours();
  if (team.size == 1) co_return;
  std::uint64_t offset = team.me == 0 ? SharedBuffer::reserve(team.size).value_or(0) : 0;
  co_await bcast(exchange, std::as_writable_bytes(std::span(&offset, 1)), 0);
  if (offset == 0) co_return;

  std::vector<Rank> ranks(team.size);
  for (int i = 0; i < team.size; ++i) ranks[i] = exchange.comm().group->job_rank(team.rank(i));
  std::unique_ptr<SharedBuffer> shared_buffer = SharedBuffer::join(offset, ranks, team.me);
  std::byte joined{shared_buffer != nullptr};
  co_await allreduce(exchange, all_of(), {&joined, 1}, {MutableBytes(&joined, 1)});
  if (joined != std::byte{0}) exchange.comm().collectives->shared_buffer = std::move(shared_buffer);
}

}  // namespace

Routine set_up(Exchange& exchange) {
  co_await set_up_shared_buffer(exchange);
  const MachineGroups& machine_groups = exchange.machine_groups();
  if (machine_groups.count() == 1 || !can_trade_at_once(machine_groups)) co_return;
  // Ranks that take turns on a core would only wait for each other.
  std::byte roomy{!port::channel.page->pacing.crowded};
  co_await whole_group::allreduce(exchange, all_of(), {&roomy, 1}, {&roomy, 1});
  exchange.comm().collectives->shares_network_step = roomy != std::byte{0};
}

}  // namespace tidelock::mpi::collective::machine_group
