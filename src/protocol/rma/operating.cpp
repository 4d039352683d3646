// How the operations of a granted epoch reach its window: one by one, or as a Row.
#include "protocol/rma/row.hpp"
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {
namespace {

using Result = Memory::Result;

bool is_inside(Target& target, const Operation& operation) {
  const auto within = [&](const Run& run) { return target.bounds.contain(run); };
  return std::ranges::all_of(operation.runs(), within) ||
         target.memory->has_attached(operation.runs());
}

// A local rank's records do not name it.
bool is_operation_of(const Epoch& epoch, const wire::Record& record) {
  return record.header.kind == wire::Kind::kOperation &&
         record.header.destination == epoch.target->rank &&
         (epoch.source == kOwnMachine || record.header.source == epoch.origin) &&
         record.as<wire::EpochId>() == epoch.id;
}

}  // namespace

// Returns the place for what the operation fetches, or null.
[[gnu::always_inline]] inline std::byte* Server::begin_answer(Epoch& epoch,
                                                              const Operation& operation) {
  if (!operation.reads()) return nullptr;
  epoch.share.bytes += wire::record_bytes(sizeof(wire::Data) + operation.bytes());
  return reply(epoch.target->rank, epoch.origin, wire::Data{epoch.id, 1}, operation.bytes());
}

// Returns whether the epoch still exists.
[[gnu::always_inline]] inline bool Server::account(Epoch& epoch, const Operation& operation,
                                                   const Operation::Outcome& outcome,
                                                   const std::byte* before, std::byte* fetched) {
  Target& target = *epoch.target;
  if (outcome.wrote) target.written_by |= wire::bit_of_origin(target.window, epoch.origin);
  target.may_have_written |= outcome.wrote;
  if (outcome.wrote) tell_aliases(epoch, epoch.acted_by);
  if (outcome.wrote && !epoch.exclusive()) {
    if (!epoch.remote && !target.is_aliased) epoch.acted_by = host_.lease_time();
    target.shared_writes.note(operation.effect(),
                              {operation.outline(), epoch.source, epoch.acted_by});
  }
  const auto record = [&](std::span<const Run> runs) {
    for (const Run& run : runs) {
      record_write(target, epoch.locks() ? &epoch.writer : nullptr, run, before);
      if (before != nullptr) before += run.bytes();
    }
  };
  if (outcome.result == Result::kDone) {
    if (outcome.wrote) record(operation.runs());
    counters_.operations += operation.continued() ? 0 : 1;
    counters_.bytes += operation.bytes();
    return true;
  }
  if (outcome.wrote) record(slice(operation.runs(), 0, outcome.before_fault));
  if (fetched != nullptr) {
    wire::put(fetched - sizeof(wire::Data), wire::Data{epoch.id, 0});
    std::memset(fetched, 0, operation.bytes());  // so that no stale buffer leaves the engine
  }
  ++epoch.rejected;
  if (outcome.result != Result::kOwnerGone) return true;
  lose(target);
  close(epoch);
  return false;
}

bool Server::operate(Epoch& epoch, Bytes body, Following& following) {
  Target& target = *epoch.target;
  invariant(target.is_shut(), "no rank writes through the gate while the engine does");
  epoch.applied = true;
  if (target.memory->base() == nullptr && target.memory->takes_rows() &&
      gather_row(epoch, body, following.records)) {
    if (const auto is_open = apply_row(epoch, following)) return *is_open;
  }
  Operation& operation = Operation::scratch();
  if (!operation.decode(body)) {
    ++epoch.rejected;
    return true;
  }
  epoch.rejecting = (epoch.rejecting && operation.continued()) || !is_inside(target, operation);
  const std::byte* before = nullptr;
  if (!target.is_simple() && !epoch.rejecting && !operation.only_looks()) [[unlikely]] {
    before = prepare_write(target, operation.runs());
  }
  std::byte* const fetched = begin_answer(epoch, operation);
  const auto outcome = epoch.rejecting ? Operation::Outcome{Result::kFault}
                                       : operation.apply(*target.memory, fetched);
  return account(epoch, operation, outcome, before, fetched);
}

// The row takes only operations that would have been applied now, each by itself. So none is held
// back or out of range, and no digest needs the bytes that one replaces. Returns whether it has
// several.
bool Server::gather_row(Epoch& epoch, Bytes first, Bytes records) {
  wire::Record next = wire::take_record(records);
  if (!is_operation_of(epoch, next)) return false;
  Target& target = *epoch.target;
  Row& row = Row::scratch();
  const bool may_have_aliases = target.memory->may_have_aliases();
  const auto joins = [&](Bytes body, const wire::Record* unjudged) {
    const Operation* operation = row.consider(body, may_have_aliases);
    if (operation == nullptr || !is_inside(target, *operation)) return false;
    if (unjudged != nullptr && line_for(epoch, *unjudged) != nullptr) return false;
    epoch.paged_in = false;
    if (!target.is_simple() && !operation->only_looks() &&
        prepare_write(target, operation->runs()) != nullptr) {
      return false;
    }
    row.add();
    return true;
  };
  row.clear();
  if (!joins(first, nullptr)) return false;
  while (is_operation_of(epoch, next) && joins(next.body, &next)) next = wire::take_record(records);
  return row.size() > 1;
}

// A fault fails the operation that it has cut in two. Those of which nothing was written are left,
// so that each meets its own fate. Returns null if that is all of them, and else as account() does.
std::optional<bool> Server::apply_row(Epoch& epoch, Following& following) {
  Row& row = Row::scratch();
  const Operation::Outcome all = row.apply(*epoch.target->memory);
  const bool is_whole = all.result == Result::kDone;
  if (!is_whole && all.before_fault == 0) return std::nullopt;
  epoch.rejecting = false;
  std::int64_t done = 0;  // of the packed bytes
  for (std::size_t i = 0; i < row.size() && (is_whole || done < all.before_fault); ++i) {
    const Operation& operation = row.at(i);
    const auto bytes = static_cast<std::int64_t>(operation.bytes());
    const bool is_cut = !is_whole && done + bytes > all.before_fault;
    const Operation::Outcome outcome =
        is_cut ? Operation::Outcome{all.result, true, all.before_fault - done}
               : Operation::Outcome{Result::kDone, all.wrote};
    std::byte* const fetched = begin_answer(epoch, operation);
    if (fetched != nullptr) copy_block(fetched, row.fetched() + done, bytes);
    following.taken = i;
    if (!account(epoch, operation, outcome, nullptr, fetched)) return false;
    done += bytes;
  }
  return true;
}

}  // namespace tidelock::protocol
