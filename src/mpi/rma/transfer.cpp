#include "mpi/rma/transfer.hpp"

namespace tidelock::mpi::rma {
namespace {

struct Fragment {
  std::span<const Run> runs;
  std::int64_t bytes = 0;
  bool continued = false;
};

Cursor cursor_over(const TypedBuffer& buffer) {
  return buffer.type != nullptr ? Cursor(*buffer.type, buffer.count) : Cursor();
}

// `left` is how many bytes of the transfer are still to go, this fragment included.
template <class Pack, class Expect>
[[gnu::always_inline]] inline void send(Access& access, const Transfer& transfer,
                                        const Fragment& fragment, std::int64_t left, Pack pack,
                                        Expect expect) {
  const bool reads = wire::reads(transfer.action);
  const std::size_t copies = transfer.action == wire::Action::kCompareSwap ? 2 : 1;
  const std::size_t operand_bytes = transfer.operand.type != nullptr ? copies * fragment.bytes : 0;
  const wire::Header header =
      wire::header_for<wire::Operation>(0, access.peer, fragment.runs.size_bytes() + operand_bytes);
  access.spend(wire::record_bytes(header.body_bytes), reads ? fragment.bytes : 0,
               left - fragment.bytes);

  std::byte* place =
      wire::put(port::begin_record(header),
                wire::Operation{access.id(), static_cast<std::uint32_t>(fragment.runs.size()),
                                transfer.action, transfer.target.type->element, transfer.op,
                                fragment.continued});
  for (const Run& run : fragment.runs) place = wire::put(place, run);
  if (operand_bytes != 0) {
    pack(MutableBytes(place, operand_bytes));
    access.wrote();
  }
  if (reads) access.expect({transfer.result.address, transfer.result.type->share(), expect()});
  port::end_record(access.may_run_unaided());
}

// Fragments end on element boundaries, so an element is applied wholly or not at all.
[[gnu::noinline]] void send_fragments(Access& access, const Transfer& transfer, bool continued) {
  constexpr std::size_t kRunsPerElement = 2;
  const Datatype* basic = transfer.target.type->basic;
  const std::int64_t element = basic != nullptr ? basic->size : 1;
  Cursor target = cursor_over(transfer.target);
  Cursor operand = cursor_over(transfer.operand);
  Cursor result = cursor_over(transfer.result);
  static thread_local std::vector<Run> runs;
  for (std::int64_t left = transfer.bytes; left > 0; continued = true) {
    std::int64_t limit = std::min(left, wire::kFragmentBytes / element * element);
    std::int64_t bytes = 0;
    runs.clear();
    while (bytes < limit) {
      Run& run = runs.emplace_back(target.next(limit - bytes));
      run.offset += transfer.offset;
      bytes += run.bytes();
      if (runs.size() + kRunsPerElement == wire::kFragmentRuns) {
        limit = std::min(limit, (bytes + element - 1) / element * element);
      }
    }
    send(
        access, transfer, {runs, bytes, continued}, left,
        [&](MutableBytes out) { operand.pack(transfer.operand.address, out); },
        [&] { return result; });
    left -= bytes;
    while (left > 0 && bytes > 0 && !result.done()) bytes -= result.next(bytes).bytes();
  }
}

bool is_one_run(const Transfer& transfer) {
  return transfer.target.type->dense && transfer.bytes <= wire::kFragmentBytes;
}

}  // namespace

void issue(Access& access, const Transfer& transfer) {
  if (!is_one_run(transfer)) return send_fragments(access, transfer, false);
  const Run run{transfer.offset + transfer.target.type->true_lb, transfer.bytes};
  const auto pack = [&](MutableBytes out) {
    const auto& [address, count, type] = transfer.operand;
    if (type->dense) return gather(out.data(), address, Run{type->true_lb, std::ssize(out)});
    Cursor(*type, count).pack(address, out);
  };
  send(access, transfer, {{&run, 1}, transfer.bytes}, transfer.bytes, pack,
       [&] { return cursor_over(transfer.result); });
}

void issue_unchecked(Access& access, const Transfer& transfer) {
  if (is_one_run(transfer)) return issue(access, transfer);
  // The target drops the rest of a call once it rejects a fragment, so all are tried out first.
  const Transfer trial{.action = wire::Action::kCheck,
                       .bytes = transfer.bytes,
                       .target = transfer.target,
                       .offset = transfer.offset};
  send_fragments(access, trial, false);
  send_fragments(access, transfer, true);
}

}  // namespace tidelock::mpi::rma
