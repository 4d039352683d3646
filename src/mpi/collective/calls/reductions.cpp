// MPI_Reduce, MPI_Allreduce, the scans and the reduce-scatters.
#include "mpi/binding/api.hpp"
#include "mpi/collective/algorithm/whole_group.hpp"
#include "mpi/collective/calls/root.hpp"
#include "mpi/collective/forms.hpp"
#include "mpi/datatype/op.hpp"

namespace tidelock::mpi::collective {
namespace {

// An operator and the size of the items that it works on.
struct Combiner {
  Combiner() = default;
  Combiner(MPI_Op op, MPI_Datatype type)
      : reduction(op, datatype_of(type)), item_bytes(datatype_of(type).size) {}

  Fold fold(Exchange& exchange) const {
    if (reduction.joiner() == nullptr) exchange.keep_to_calls();
    const auto combine = [this](MutableBytes inout, Bytes in) {
      reduction.apply(inout.data(), in.data(), static_cast<std::int64_t>(in.size() / item_bytes));
    };
    const Grouping grouping = reduction.is_exact() ? Grouping() : Grouping(exchange.comm().size());
    return {combine, item_bytes, grouping, reduction.joiner()};
  }

  Reduction reduction;
  std::size_t item_bytes = 0;
};

struct Operands {
  Combiner combiner;
  Data input;
  Data output;
};

bool in_place(const Comm& comm, const void* send) { return send == MPI_IN_PLACE && !comm.inter(); }

Operands operands_of(const Comm& comm, const void* send, void* receive, MPI_Count count,
                     MPI_Datatype type, MPI_Op op) {
  Operands operands{
      {op, type}, {in_place(comm, send) ? receive : send, count, type}, {receive, count, type}};
  if (!in_place(comm, send)) check_apart(operands.input, operands.output);
  return operands;
}

// Gives rank 0 the fold of the remote group's input.
Routine reduce_across(Exchange& exchange, const Fold& fold, Bytes mine, MutableBytes theirs) {
  const Scratch ours(exchange.rank() == 0 ? mine.size() : 0);
  co_await whole_group::reduce(exchange, fold, mine, ours.bytes(), 0);
  co_await whole_group::swap_at_first(exchange, ours.bytes(), theirs);
}

Routine reduce(Exchange& exchange, const Operands& operands, Root root) {
  const Fold fold = operands.combiner.fold(exchange);
  const Packed input(operands.input);
  const Packed output(operands.output);
  if (!exchange.comm().inter()) {
    co_await whole_group::reduce(exchange, fold, input.load(), output.bytes(), root.rank);
  } else if (root.here) {
    exchange.receive(exchange.remote(0), output.bytes());
    co_await exchange.round();
  } else if (root.member) {
    const Scratch ours(exchange.rank() == 0 ? operands.input.size : 0);
    co_await whole_group::reduce(exchange, fold, input.load(), ours.bytes(), 0);
    if (exchange.rank() == 0) exchange.send(exchange.remote(root.rank), ours.bytes());
    co_await exchange.round();
  }
  output.store();
}

auto plan_reduce(ShelteredBuffers* shelter, const Comm& comm, const void* send, void* receive,
                 MPI_Count count, MPI_Datatype type, MPI_Op op, int root_rank) {
  const Root root(comm, root_rank);
  Operands operands;
  if (root.here && root.member) {
    operands = operands_of(comm, send, receive, count, type, op);
  } else if (root.here) {
    operands.output = {receive, count, type};
  } else if (root.member) {
    operands = {{op, type}, {send, count, type}};
  }
  shelter_in(shelter, operands.input, operands.output);
  return [operands = std::move(operands), root](Exchange& exchange) {
    return reduce(exchange, operands, root);
  };
}

Routine reduce_for_all(Exchange& exchange, const Operands& operands) {
  const Fold fold = operands.combiner.fold(exchange);
  const Packed input(operands.input);
  const Packed output(operands.output);
  if (exchange.comm().inter()) {
    co_await reduce_across(exchange, fold, input.load(), output.bytes());
    co_await whole_group::bcast(exchange, output.bytes(), 0);
  } else {
    co_await whole_group::allreduce(exchange, fold, input.load(), output.bytes());
  }
  output.store();
}

auto plan_allreduce(ShelteredBuffers* shelter, Operands operands) {
  shelter_in(shelter, operands.input, operands.output);
  return [operands = std::move(operands)](Exchange& exchange) {
    return reduce_for_all(exchange, operands);
  };
}

Routine scan(Exchange& exchange, const Operands& operands, Prefix prefix) {
  const Fold fold = operands.combiner.fold(exchange);
  const Packed input(operands.input);
  const Packed output(operands.output);
  co_await whole_group::scan(exchange, fold, input.load(), output.bytes(), prefix);
  output.store();
}

auto plan_scan(ShelteredBuffers* shelter, const Comm& comm, Prefix prefix, const void* send,
               void* receive, MPI_Count count, MPI_Datatype type, MPI_Op op) {
  if (comm.inter()) throw Error(MPI_ERR_COMM, "a scan needs an intracommunicator");
  // Rank 0 of an exclusive scan has no result, and need not give a buffer for one.
  const bool has_result = prefix == Prefix::kInclusive || comm.rank() > 0;
  Operands operands = has_result || receive != nullptr || in_place(comm, send)
                          ? operands_of(comm, send, receive, count, type, op)
                          : Operands{{op, type}, {send, count, type}};
  if (!has_result) operands.output = {};
  shelter_in(shelter, operands.input, operands.output);
  return [operands = std::move(operands), prefix](Exchange& exchange) {
    return scan(exchange, operands, prefix);
  };
}

Routine reduce_scatter(Exchange& exchange, const Combiner& combiner, const Slots& slots,
                       const Data& output) {
  const Fold fold = combiner.fold(exchange);
  const Offsets offsets = slots.offsets();
  const Packed input(slots);
  const Scratch work(input.bytes().size());
  if (exchange.comm().inter()) {
    co_await reduce_across(exchange, fold, input.load(), work.bytes());
    co_await whole_group::scatter(exchange, offsets, work.bytes(), 0);
  } else {
    co_await whole_group::reduce_scatter(exchange, fold, offsets, input.load(), work.bytes());
  }
  output.unpack(blocks_in(work.bytes(), offsets, exchange.rank(), exchange.rank() + 1));
}

// `counts` is one count, or an array of them.
template <class Counts>
auto plan_reduce_scatter(ShelteredBuffers* shelter, const Comm& comm, const void* send,
                         void* receive, Counts counts, MPI_Datatype type, MPI_Op op) {
  Slots slots(comm.size(), in_place(comm, send) ? receive : send, counts, type);
  Data output(receive, slots[comm.rank()].count, type);
  if (!in_place(comm, send)) check_apart(slots.pieces().front(), output);
  shelter_in(shelter, slots, output);
  return [combiner = Combiner(op, type), slots = std::move(slots), output = std::move(output)](
             Exchange& exchange) { return reduce_scatter(exchange, combiner, slots, output); };
}

}  // namespace
}  // namespace tidelock::mpi::collective

namespace tidelock::api {

using namespace mpi::collective;

TIDELOCK_COLLECTIVE(Reduce, Ireduce,
                    plan_reduce(shelter, comm, sendbuf, recvbuf, count, datatype, op, root),
                    const void* sendbuf, void* recvbuf, MPI_Count count, MPI_Datatype datatype,
                    MPI_Op op, int root)

TIDELOCK_COLLECTIVE(Allreduce, Iallreduce,
                    plan_allreduce(shelter,
                                   operands_of(comm, sendbuf, recvbuf, count, datatype, op)),
                    const void* sendbuf, void* recvbuf, MPI_Count count, MPI_Datatype datatype,
                    MPI_Op op)

TIDELOCK_COLLECTIVE(Scan, Iscan,
                    plan_scan(shelter, comm, Prefix::kInclusive, sendbuf, recvbuf, count, datatype,
                              op),
                    const void* sendbuf, void* recvbuf, MPI_Count count, MPI_Datatype datatype,
                    MPI_Op op)

TIDELOCK_COLLECTIVE(Exscan, Iexscan,
                    plan_scan(shelter, comm, Prefix::kExclusive, sendbuf, recvbuf, count, datatype,
                              op),
                    const void* sendbuf, void* recvbuf, MPI_Count count, MPI_Datatype datatype,
                    MPI_Op op)

TIDELOCK_COLLECTIVE(Reduce_scatter, Ireduce_scatter,
                    plan_reduce_scatter(shelter, comm, sendbuf, recvbuf, recvcounts, datatype, op),
                    const void* sendbuf, void* recvbuf, IntArray recvcounts, MPI_Datatype datatype,
                    MPI_Op op)

TIDELOCK_COLLECTIVE(Reduce_scatter_block, Ireduce_scatter_block,
                    plan_reduce_scatter(shelter, comm, sendbuf, recvbuf, recvcount, datatype, op),
                    const void* sendbuf, void* recvbuf, MPI_Count recvcount, MPI_Datatype datatype,
                    MPI_Op op)

}  // namespace tidelock::api
