// The put, get and atomic calls: their arguments, their epoch and their bounds.
#include "mpi/binding/api.hpp"
#include "mpi/datatype/op.hpp"
#include "mpi/rma/gate_polling.hpp"
#include "mpi/rma/grants.hpp"
#include "mpi/rma/guard.hpp"
#include "mpi/rma/new_locks.hpp"
#include "mpi/rma/queries.hpp"
#include "mpi/rma/transfer.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {
namespace {

using wire::Action;

constexpr std::size_t kLargestElement = 32;  // bytes

class OperationRequest final : public Request {
  void refresh() override { port::hurry(); }
};

TypedBuffer local_buffer(const void* address, MPI_Count count, MPI_Datatype datatype) {
  const Datatype& type = datatype_of(datatype);
  type.checked_bytes(address, count);
  return {const_cast<void*>(address), count, &type};
}

TypedBuffer target_buffer(MPI_Count count, MPI_Datatype datatype) {
  const Datatype& type = datatype_of(datatype);
  type.bytes(count);
  return {nullptr, count, &type};
}

// The size of `from`, which must fit in `to`.
std::int64_t bytes_moved(const TypedBuffer& from, const TypedBuffer& to) {
  const std::int64_t bytes = from.count * from.type->size;
  if (bytes > to.count * to.type->size) [[unlikely]] {
    throw Error(MPI_ERR_TRUNCATE, "{} bytes do not fit in a destination of {}", bytes,
                to.count * to.type->size);
  }
  return bytes;
}

void check_same_elements(const TypedBuffer& local, const TypedBuffer& target) {
  if (local.count * local.type->size != 0 && local.type->element != target.type->element) {
    throw Error(MPI_ERR_TYPE, "an accumulate needs one predefined type at origin and target");
  }
}

// Opens the epoch on a target at its first use, if the window's phase allows that.
[[gnu::noinline]] void open_implicitly(Window& window, Access& access) {
  window.prepare(access);
  if (access.is_open()) return;  // by another thread
  if (window.phase == Phase::kLockAll) return open_new_lock(window, access);
  if (window.phase == Phase::kFence ||
      (window.phase == Phase::kStart && window.started->contains(access.peer))) {
    return window.open(access, wire::Mode::kActive);
  }
  throw Error(MPI_ERR_RMA_SYNC, "this rank has no epoch on rank {}", access.target);
}

// The byte offset of `displacement`, if `span` from there is within a window of that shape.
std::optional<std::int64_t> offset_within(std::int64_t size, std::int64_t unit,
                                          MPI_Aint displacement, ByteSpan span) {
  std::int64_t offset = 0;
  if (__builtin_mul_overflow(displacement, unit, &offset) ||
      __builtin_add_overflow(span.begin, offset, &span.begin) ||
      __builtin_add_overflow(span.end, offset, &span.end) || span.begin < 0 || span.end > size) {
    return std::nullopt;
  }
  return offset;
}

[[gnu::noinline]] std::int64_t locate_exactly(const Window& window, Access& access,
                                              MPI_Aint displacement, ByteSpan span) {
  const Extremes& all = window.extremes;
  if (window.mirror && (!access.geometry ||
                        !offset_within(access.geometry->size, window.unit, displacement, span))) {
    // Another rank may have made it larger.
    access.geometry = wire::Geometry{0, ask_geometry(access, access.mode()).size, window.unit};
    access.check();
  } else if (!access.geometry) {
    const bool uniform = all.least_size == all.most_size && all.least_unit == all.most_unit;
    access.geometry = uniform ? wire::Geometry{0, all.least_size, all.least_unit}
                              : ask_geometry(access, access.mode());
    access.check();
  }
  const auto& [query, size, unit, gate] = *access.geometry;
  if (const auto offset = offset_within(size, unit, displacement, span)) return *offset;
  throw Error(MPI_ERR_RMA_RANGE,
              "bytes {} to {} from displacement {} (unit {}) are outside rank {}'s {} bytes",
              span.begin, span.end, displacement, unit, access.target, size);
}

[[gnu::always_inline]] inline void perform(Transfer&& transfer, int rank, MPI_Aint displacement,
                                           MPI_Win win, MPI_Request* request) {
  port::python::Owner owner;
  Window& window = windows.get(win);
  if (wire::reads(transfer.action) && (window.owner || window.mirror) && rank != MPI_PROC_NULL &&
      transfer.bytes > 0 && transfer.result.address != MPI_BOTTOM) {
    owner = port::python::owner_of_fetch(transfer.result.address);
  }
  RequestPtr watcher;
  if (request != nullptr) {
    if (rank != MPI_PROC_NULL && window.phase != Phase::kLocks && window.phase != Phase::kLockAll) {
      throw Error(MPI_ERR_RMA_SYNC, "a request-based operation needs a lock");
    }
    watcher = std::make_shared<OperationRequest>();
    watcher->win = win;
  }
  if (rank == MPI_PROC_NULL) {
    if (watcher) watcher->complete();
  } else {
    Access& access = window.access(rank);
    const bool dynamic = window.flavor == MPI_WIN_FLAVOR_DYNAMIC;
    if (displacement < 0 && !dynamic) {
      throw Error(MPI_ERR_DISP, "displacement {} is negative", displacement);
    }
    await_grants(access.id());
    watcher&& access.gate ? poll_for_gate() : port::serve_delegations();
    access.give_way_to_flushes();
    if (!access.is_open()) open_implicitly(window, access);
    // The target drops the rest of a call that it has rejected, so calls must not be interleaved.
    if (dynamic) access.await_calls();
    if (access.epoch.is_leaving()) [[unlikely]] {
      throw Error(MPI_ERR_RMA_SYNC, "the unlock of rank {} has begun", access.target);
    }
    const Access::UnderWay under_way(access);
    access.epoch.use();
    const std::uint64_t rejected = access.epoch.rejected();
    access.check();
    const ByteSpan span = transfer.target.type->span(transfer.target.count);
    const Extremes& all = window.extremes;
    if (transfer.bytes > 0 && dynamic) {
      const auto offset = offset_within(INT64_MAX, 1, displacement, span);
      if (!offset) throw Error(MPI_ERR_RMA_RANGE, "{:#x} is not an address", displacement);
      transfer.offset = *offset;
      issue_unchecked(access, transfer);
    } else if (transfer.bytes > 0) {
      const auto offset = offset_within(all.least_size, all.least_unit, displacement, span);
      transfer.offset = offset && all.least_unit == all.most_unit
                            ? *offset
                            : locate_exactly(window, access, displacement, span);
      issue(access, transfer);
    }
    if (owner) access.keep_until_read(std::move(owner));
    if (watcher) access.watch(watcher, rejected);
  }
  if (watcher) *request = new_handle(std::move(watcher));
}

[[gnu::always_inline]] inline Transfer put(TypedBuffer origin, TypedBuffer target) {
  return {Action::kPut, Operator::kReplace, bytes_moved(origin, target), origin, {}, target};
}

[[gnu::always_inline]] inline Transfer get(TypedBuffer origin, TypedBuffer target) {
  return {Action::kGet, Operator::kReplace, bytes_moved(target, origin), {}, origin, target};
}

Transfer accumulate(TypedBuffer origin, TypedBuffer target, MPI_Op op) {
  if (op == MPI_NO_OP) throw Error(MPI_ERR_OP, "MPI_NO_OP is only for calls that fetch");
  const Operator checked_op = accumulate_operator(op, *target.type);
  check_same_elements(origin, target);
  return {Action::kAccumulate, checked_op, bytes_moved(origin, target), origin, {}, target};
}

Transfer get_accumulate(const void* address, MPI_Count count, MPI_Datatype datatype,
                        TypedBuffer result, TypedBuffer target, MPI_Op op) {
  Transfer transfer{Action::kGetAccumulate,
                    accumulate_operator(op, *target.type),
                    bytes_moved(target, result),
                    {},
                    result,
                    target};
  check_same_elements(result, target);
  if (op == MPI_NO_OP) return transfer;
  transfer.operand = local_buffer(address, count, datatype);
  check_same_elements(transfer.operand, target);
  bytes_moved(transfer.operand, target);
  return transfer;
}

// The commonest call: one piece of one predefined type, to a target whose gate is open to it.
struct PlainCall {
  Access& access;
  const Datatype& type;
  Run block;
};

// Null for any other call, which includes all that are wrong.
[[gnu::always_inline]] inline std::optional<PlainCall> as_plain(
    const void* address, MPI_Count count, MPI_Datatype datatype, int rank, MPI_Aint displacement,
    MPI_Count target_count, MPI_Datatype target_datatype, MPI_Win win) {
  const Datatype* type = find_predefined(datatype);
  const Window* window = windows.find(win);
  if (datatype != target_datatype || count != target_count || type == nullptr || !type->dense ||
      window == nullptr || address == nullptr || count <= 0 || count > LocalGate::kPlainBytes) {
    return {};
  }
  Access* access = window->known(rank);
  if (access == nullptr || !access->may_use_gate() ||
      (ungranted_epoch != 0 && ungranted_epoch != access->id())) {
    return {};
  }
  const std::int64_t bytes = count * type->size;
  const auto offset = access->gate->locate(displacement, bytes);
  if (!offset || bytes == 0 || bytes > LocalGate::kPlainBytes) return {};
  return PlainCall{*access, *type, {*offset, bytes}};
}

// Only for what takes one store. Returns false if nothing has happened.
[[gnu::always_inline]] inline bool accumulate_plainly(const PlainCall& call, const void* operand,
                                                      MPI_Op op, std::byte* fetched) {
  if (op == MPI_NO_OP || !fits_a_store(call.block.length) || !can_guard()) return false;
  const LocalGate::Update update{.op = accumulate_operator(op, call.type),
                                 .type = call.type.element,
                                 .element = call.type.size,
                                 .operand = byte_at(operand, 0),
                                 .fetched = fetched};
  if (update.reducer == nullptr) return false;
  Access& access = call.access;
  if (access.gate->update(access.epoch.id_in_gate(), {&call.block, 1}, update) !=
      LocalGate::Answer::kYes) {
    return false;
  }
  access.wrote_in_gate();
  return true;
}

TypedBuffer single_element(MPI_Datatype datatype) {
  const TypedBuffer element = target_buffer(1, datatype);
  if (!element.type->predefined) throw Error(MPI_ERR_TYPE, "this call needs a predefined type");
  return element;
}

}  // namespace
}  // namespace tidelock::mpi::rma

namespace tidelock::api {

using namespace mpi::rma;  // NOLINT(google-build-using-namespace)

[[gnu::noinline]] void Rput(const void* origin_addr, MPI_Count origin_count,
                            MPI_Datatype origin_datatype, int target_rank, MPI_Aint target_disp,
                            MPI_Count target_count, MPI_Datatype target_datatype, MPI_Win win,
                            MPI_Request* request) {
  perform(put(local_buffer(origin_addr, origin_count, origin_datatype),
              target_buffer(target_count, target_datatype)),
          target_rank, target_disp, win, request);
}

[[gnu::noinline]] void Rget(void* origin_addr, MPI_Count origin_count, MPI_Datatype origin_datatype,
                            int target_rank, MPI_Aint target_disp, MPI_Count target_count,
                            MPI_Datatype target_datatype, MPI_Win win, MPI_Request* request) {
  perform(get(local_buffer(origin_addr, origin_count, origin_datatype),
              target_buffer(target_count, target_datatype)),
          target_rank, target_disp, win, request);
}

[[gnu::noinline]] void Raccumulate(const void* origin_addr, MPI_Count origin_count,
                                   MPI_Datatype origin_datatype, int target_rank,
                                   MPI_Aint target_disp, MPI_Count target_count,
                                   MPI_Datatype target_datatype, MPI_Op op, MPI_Win win,
                                   MPI_Request* request) {
  perform(accumulate(local_buffer(origin_addr, origin_count, origin_datatype),
                     target_buffer(target_count, target_datatype), op),
          target_rank, target_disp, win, request);
}

void Rget_accumulate(const void* origin_addr, MPI_Count origin_count, MPI_Datatype origin_datatype,
                     void* result_addr, MPI_Count result_count, MPI_Datatype result_datatype,
                     int target_rank, MPI_Aint target_disp, MPI_Count target_count,
                     MPI_Datatype target_datatype, MPI_Op op, MPI_Win win, MPI_Request* request) {
  perform(get_accumulate(origin_addr, origin_count, origin_datatype,
                         local_buffer(result_addr, result_count, result_datatype),
                         target_buffer(target_count, target_datatype), op),
          target_rank, target_disp, win, request);
}

void Put(const void* origin_addr, MPI_Count origin_count, MPI_Datatype origin_datatype,
         int target_rank, MPI_Aint target_disp, MPI_Count target_count,
         MPI_Datatype target_datatype, MPI_Win win) {
  const auto plain = as_plain(origin_addr, origin_count, origin_datatype, target_rank, target_disp,
                              target_count, target_datatype, win);
  if (plain && plain->access.epoch.locks() && fits_a_store(plain->type.size) && can_guard()) {
    return put_plainly(plain->access, plain->block, byte_at(origin_addr, 0), plain->type.size);
  }
  Rput(origin_addr, origin_count, origin_datatype, target_rank, target_disp, target_count,
       target_datatype, win, nullptr);
}

void Get(void* origin_addr, MPI_Count origin_count, MPI_Datatype origin_datatype, int target_rank,
         MPI_Aint target_disp, MPI_Count target_count, MPI_Datatype target_datatype, MPI_Win win) {
  const auto plain = as_plain(origin_addr, origin_count, origin_datatype, target_rank, target_disp,
                              target_count, target_datatype, win);
  if (plain && get_plainly(plain->access, plain->block, byte_at(origin_addr, 0))) return;
  Rget(origin_addr, origin_count, origin_datatype, target_rank, target_disp, target_count,
       target_datatype, win, nullptr);
}

void Accumulate(const void* origin_addr, MPI_Count origin_count, MPI_Datatype origin_datatype,
                int target_rank, MPI_Aint target_disp, MPI_Count target_count,
                MPI_Datatype target_datatype, MPI_Op op, MPI_Win win) {
  const auto plain = as_plain(origin_addr, origin_count, origin_datatype, target_rank, target_disp,
                              target_count, target_datatype, win);
  if (plain && accumulate_plainly(*plain, origin_addr, op, nullptr)) return;
  Raccumulate(origin_addr, origin_count, origin_datatype, target_rank, target_disp, target_count,
              target_datatype, op, win, nullptr);
}

void Get_accumulate(const void* origin_addr, MPI_Count origin_count, MPI_Datatype origin_datatype,
                    void* result_addr, MPI_Count result_count, MPI_Datatype result_datatype,
                    int target_rank, MPI_Aint target_disp, MPI_Count target_count,
                    MPI_Datatype target_datatype, MPI_Op op, MPI_Win win) {
  Rget_accumulate(origin_addr, origin_count, origin_datatype, result_addr, result_count,
                  result_datatype, target_rank, target_disp, target_count, target_datatype, op, win,
                  nullptr);
}

void Fetch_and_op(const void* origin_addr, void* result_addr, MPI_Datatype datatype,
                  int target_rank, MPI_Aint target_disp, MPI_Op op, MPI_Win win) {
  single_element(datatype);
  const auto plain = as_plain(origin_addr, 1, datatype, target_rank, target_disp, 1, datatype, win);
  std::array<std::byte, kLargestElement> fetched;
  if (plain && result_addr != nullptr &&
      accumulate_plainly(*plain, origin_addr, op, fetched.data())) {
    read_in_gate = true;
    return copy_block(byte_at(result_addr, 0), fetched.data(), plain->block.length);
  }
  Rget_accumulate(origin_addr, 1, datatype, result_addr, 1, datatype, target_rank, target_disp, 1,
                  datatype, op, win, nullptr);
}

void Compare_and_swap(const void* origin_addr, const void* compare_addr, void* result_addr,
                      MPI_Datatype datatype, int target_rank, MPI_Aint target_disp, MPI_Win win) {
  using mpi::TypeFamily;
  const TypedBuffer target = single_element(datatype);
  const TypeFamily family = target.type->family;
  if (family != TypeFamily::kInteger && family != TypeFamily::kLogical &&
      family != TypeFamily::kByte) {
    throw mpi::Error(MPI_ERR_TYPE, "compare-and-swap needs an integer, logical or byte type");
  }
  const auto size = static_cast<std::size_t>(target.type->size);
  std::array<std::byte, 2 * sizeof(__int128)> both;
  std::memcpy(both.data(), local_buffer(origin_addr, 1, datatype).address, size);
  std::memcpy(both.data() + size, local_buffer(compare_addr, 1, datatype).address, size);
  const TypedBuffer operand{both.data(), 2, target.type};
  const TypedBuffer result = local_buffer(result_addr, 1, datatype);
  perform(
      {wire::Action::kCompareSwap, Operator::kReplace, target.type->size, operand, result, target},
      target_rank, target_disp, win, nullptr);
}

}  // namespace tidelock::api
