#include "mpi/rma/transfer.hpp"

#include "mpi/port/listeners.hpp"
#include "mpi/rma/guard.hpp"

namespace tidelock::mpi::rma {
namespace {

constexpr std::int64_t kPieceBytes = LocalGate::kPlainBytes;

alignas(wire::kCacheLine) std::array<std::byte, kPieceBytes> aside;  // a packed operand

struct Fragment {
  std::span<const Run> runs;
  std::int64_t bytes = 0;
  std::int64_t later = 0;  // bytes of the call
  bool continued = false;
  std::optional<const std::byte*> mirror;  // see mirror_of()
};

Cursor cursor_over(const TypedBuffer& buffer) {
  return buffer.type != nullptr ? Cursor(*buffer.type, buffer.count) : Cursor();
}

std::int64_t element_bytes(const Transfer& transfer) {
  const Datatype* basic = transfer.target.type->basic;
  return basic != nullptr ? basic->size : 1;
}

std::size_t operand_bytes(const Transfer& transfer, const Fragment& fragment) {
  const std::size_t copies = transfer.action == wire::Action::kCompareSwap ? 2 : 1;
  return transfer.operand.type != nullptr ? copies * fragment.bytes : 0;
}

// Returns the place for the operand.
[[gnu::always_inline]] inline std::byte* begin_body(std::byte* place, wire::EpochId epoch,
                                                    const Transfer& transfer,
                                                    const Fragment& fragment) {
  place = wire::put(place, wire::Operation{epoch, static_cast<std::uint32_t>(fragment.runs.size()),
                                           transfer.action, transfer.target.type->element,
                                           transfer.op, fragment.continued});
  for (const Run& run : fragment.runs) place = wire::put(place, run);
  return place;
}

template <class Pack, class Expect>
[[gnu::always_inline]] inline void send(Access& access, const Transfer& transfer,
                                        const Fragment& fragment, Pack pack, Expect expect) {
  const bool reads = wire::reads(transfer.action);
  const std::size_t operand = operand_bytes(transfer, fragment);
  const wire::Header header =
      wire::header_for<wire::Operation>(0, access.peer, fragment.runs.size_bytes() + operand);
  access.spend(wire::record_bytes(header.body_bytes), reads ? fragment.bytes : 0, fragment.later);
  std::byte* place = begin_body(port::begin_record(header), access.id(), transfer, fragment);
  if (operand != 0) {
    pack(MutableBytes(place, operand));
    access.epoch.wrote();
  }
  if (reads) access.expect({transfer.result.address, transfer.result.type->share(), expect()});
  port::end_record();
}

// Other threads may reuse the place of the operand while this one waits, so it takes a copy.
[[gnu::noinline]] void send_instead(Access& access, const Transfer& transfer,
                                    const Fragment& fragment, const std::byte* packed,
                                    const Cursor& result, LocalGate::Answer answer) {
  const std::vector operand(packed, packed + operand_bytes(transfer, fragment));
  send(
      access, transfer, fragment, [&](MutableBytes out) { std::ranges::copy(operand, out.data()); },
      [&] { return result; });
  // The engine empties the log when it comes, and the gate can then take the next fragment.
  if (answer != LocalGate::Answer::kLogFull) return;
  access.has_filled_log = true;
  access.reach(wire::Purpose::kProgress);
}

// For a get or an accumulate, whose first elements the gate may have taken. It has fetched `done`.
[[gnu::noinline]] void send_remainder(Access& access, const Transfer& transfer, Fragment fragment,
                                      Bytes done, const std::byte* packed, Cursor result,
                                      LocalGate::Answer answer) {
  if (!done.empty()) access.wrote_in_gate();
  if (wire::reads(transfer.action)) result.unpack(transfer.result.address, done);
  const std::vector<Run> rest = slice(fragment.runs, std::ssize(done), fragment.bytes);
  fragment.runs = rest;
  fragment.bytes -= std::ssize(done);
  send_instead(access, transfer, fragment, byte_at(packed, std::ssize(done)), result, answer);
}

// If the operand has the target's shape: the address that stands for the window's base.
std::optional<const std::byte*> mirror_of(const Transfer& transfer) {
  const auto& [address, count, type] = transfer.operand;
  const Datatype& other = *transfer.target.type;
  if (type == nullptr || type->dense || count != transfer.target.count) return {};
  const std::int64_t shift = type->true_lb - other.true_lb;
  const auto alike = [&](const Run& one, const Run& two) {
    return one.offset == two.offset + shift && one.length == two.length && one.count == two.count &&
           one.stride == two.stride;
  };
  const Layout& layout = type->layout;
  if (type != &other &&
      ((count > 1 && type->extent != other.extent) || !layout.parts.empty() ||
       layout.repeats != other.layout.repeats || layout.period != other.layout.period ||
       !std::ranges::equal(layout.runs, other.layout.runs, alike))) {
    return {};
  }
  return byte_at(address, shift - transfer.offset);
}

// Where a fragment's bytes are, in a buffer with no gaps.
std::byte* place_in(const TypedBuffer& dense, const Transfer& transfer, const Fragment& fragment) {
  const std::int64_t before = transfer.bytes - fragment.later - fragment.bytes;
  return byte_at(dense.address, dense.type->true_lb + before);
}

bool is_one_block(const Fragment& fragment) { return fragment.runs[0].length == fragment.bytes; }

template <class Pack>
[[gnu::always_inline]] inline void put_in_gate(Access& access, const Transfer& transfer,
                                               const Fragment& fragment, Pack& pack) {
  const wire::EpochId epoch = access.epoch.id_in_gate();
  const bool dense = transfer.operand.type->dense;
  Source source{aside.data()};
  if (dense) {
    source = {place_in(transfer.operand, transfer, fragment)};
  } else if (fragment.mirror) {
    source = {*fragment.mirror, false};
  } else {
    pack(MutableBytes(aside).first(fragment.bytes));
  }
  const bool is_mixed = transfer.target.type->basic == nullptr;
  const std::int64_t element = is_mixed ? kMixedElements : element_bytes(transfer);
  const LocalGate::Answer answer =
      dense && !is_mixed && is_one_block(fragment)
          ? access.gate->put_block(epoch, fragment.runs[0].offset, fragment.bytes, source.start,
                                   element)
          : access.gate->put(epoch, fragment.runs, source, element);
  if (answer == LocalGate::Answer::kYes) return access.wrote_in_gate();
  send_rest(access, fragment.runs, source, answer, fragment.later, fragment.continued);
}

template <class Pack, class Expect>
[[gnu::always_inline]] inline void pass_gate(Access& access, const Transfer& transfer,
                                             const Fragment& fragment, Pack pack, Expect expect) {
  if (transfer.action == wire::Action::kPut) return put_in_gate(access, transfer, fragment, pack);
  alignas(wire::kCacheLine) static std::array<std::byte, wire::kFragmentBytes> fetched;
  const wire::EpochId epoch = access.epoch.id_in_gate();
  const std::size_t operand = operand_bytes(transfer, fragment);
  const std::byte* packed = nullptr;
  LocalGate::Answer answer{};
  if (operand == 0) {
    if (is_one_block(fragment) && transfer.result.type->dense &&
        get_plainly(access, fragment.runs[0], place_in(transfer.result, transfer, fragment))) {
      return;
    }
    answer = access.gate->get(epoch, fragment.runs, fetched.data());
  } else {
    const bool dense = transfer.operand.type->dense;
    if (!dense) pack(MutableBytes(aside).first(operand));
    packed = dense ? place_in(transfer.operand, transfer, fragment) : aside.data();
    LocalGate::Update update{.op = transfer.op,
                             .type = transfer.target.type->element,
                             .element = element_bytes(transfer),
                             .operand = packed,
                             .compares = transfer.action == wire::Action::kCompareSwap};
    if (wire::reads(transfer.action)) update.fetched = fetched.data();
    if (update.reducer == nullptr && !update.compares) [[unlikely]] {
      return send_instead(access, transfer, fragment, packed, expect(), LocalGate::Answer::kNo);
    }
    answer = access.gate->update(epoch, fragment.runs, update);
  }
  if (answer != LocalGate::Answer::kYes) [[unlikely]] {
    const Bytes done(fetched.data(), operand != 0 ? LocalGate::written() : 0);
    return send_remainder(access, transfer, fragment, done, packed, expect(), answer);
  }
  operand != 0 ? access.wrote_in_gate() : access.epoch.use();
  if (!wire::reads(transfer.action)) return;
  const auto& [address, count, type] = transfer.result;
  if (type->dense) {
    copy_cached(place_in(transfer.result, transfer, fragment), fetched.data(), fragment.bytes);
  } else {
    expect().unpack(address, Bytes(fetched.data(), fragment.bytes));
  }
  read_in_gate = true;
}

// The most bytes of a fragment in a gate. One that is copied straight need not fit `aside`.
std::int64_t piece_bytes(const Transfer& transfer) {
  const bool puts = transfer.action == wire::Action::kPut;
  const bool straight = (puts || (transfer.action == wire::Action::kGet && kWidestMove >= 32)) &&
                        transfer.target.type->dense &&
                        (puts ? transfer.operand : transfer.result).type->dense;
  return straight ? wire::kFragmentBytes : kPieceBytes;
}

// A death between two stores must split no element.
bool can_store_whole(const Transfer& transfer) {
  const auto& [address, count, type] = transfer.target;
  if (type->basic != nullptr) {
    const std::int64_t size = type->basic->size;
    return fits_a_store(size) || (fits_a_masked_store(size) && transfer.bytes % size == 0);
  }
  const std::int64_t largest = type->largest_aligned;
  const std::int64_t shifts = transfer.offset | (count > 1 ? type->extent : 0);
  return largest != 0 && largest <= kLargestMixed && (shifts & (largest - 1)) == 0;
}

// The engine moves a long block of another program's own memory, by one copy where a delegation
// takes two.
bool suits_gate(const Access& access, const Transfer& transfer) {
  if (transfer.bytes > kPieceBytes && transfer.target.type->dense && access.gate &&
      access.gate->delegates() && access.peer != port::channel.rank) {
    return false;
  }
  return access.gate &&
         (transfer.operand.type == nullptr || (can_store_whole(transfer) && can_guard()));
}

// A long call on this machine is worth a wait for the records before it, to get back to the gate.
bool can_pass(Access& access, const Transfer& transfer, bool starts) {
  if (!suits_gate(access, transfer) || transfer.action == wire::Action::kCheck) return false;
  if (starts && transfer.bytes >= static_cast<std::int64_t>(wire::kEagerCredit) &&
      !access.epoch.may_use_gate() && access.gate->reaches_window()) {
    access.reach(wire::Purpose::kProgress);
    access.check();
  }
  return access.may_use_gate();
}

// Fragments end on element boundaries, so an element is applied wholly or not at all. Past the end
// of its operand, a fetching accumulate turns into one that only fetches.
[[gnu::noinline]] void send_fragments(Access& access, Transfer& transfer, bool continued) {
  constexpr std::size_t kRunsPerElement = 2;
  const std::int64_t element = element_bytes(transfer);
  Cursor target = cursor_over(transfer.target);
  Cursor operand = cursor_over(transfer.operand);
  Cursor result = cursor_over(transfer.result);
  const std::int64_t given = operand.remaining();
  std::int64_t done = 0;      // bytes
  std::int64_t boundary = 0;  // between two elements of a mixed type, and no fragment crosses it
  static std::vector<Run> spare;  // taken, because another thread may come while this one waits
  std::vector<Run> runs = std::move(spare);
  const auto mirror = mirror_of(transfer);
  const auto pack = [&](MutableBytes out) {
    const auto& [address, count, type] = transfer.operand;
    if (mirror) return gather(out.data(), *mirror, runs);
    if (!type->dense) return void(operand.pack(address, out));
    copy_cached(out.data(), byte_at(address, type->true_lb + done), std::ssize(out));
  };
  const auto expect = [&] { return result; };
  for (std::int64_t left = transfer.bytes; left > 0; continued = true) {
    port::serve_delegations();
    done = transfer.bytes - left;
    if (transfer.action == wire::Action::kGetAccumulate && done == given) {
      transfer.op = Operator::kNoOp;
      transfer.operand = {};
    }
    const bool passes = can_pass(access, transfer, done == 0);
    std::int64_t limit =
        (passes ? piece_bytes(transfer) : wire::kFragmentBytes) / element * element;
    limit = std::min({limit, left, done < given ? given - done : left});
    if (transfer.target.type->basic == nullptr) {
      if (done == boundary || done + limit < boundary) {
        boundary =
            limit == left ? transfer.bytes : element_start(*transfer.target.type, done + limit);
      }
      limit = std::min(limit, boundary - done);
    }
    std::int64_t bytes = 0;
    runs.clear();
    while (bytes < limit) {
      Run run = target.next(limit - bytes);
      run.offset += transfer.offset;
      runs.emplace_back().assign(run);
      bytes += run.bytes();
      if (runs.size() + kRunsPerElement == wire::kFragmentRuns) {
        limit = std::min(limit, (bytes + element - 1) / element * element);
      }
    }
    left -= bytes;
    const Fragment fragment{runs, bytes, left, continued, mirror};
    passes ? pass_gate(access, transfer, fragment, pack, expect)
           : send(access, transfer, fragment, pack, expect);
    while (left > 0 && bytes > 0 && !result.done()) bytes -= result.next(bytes).bytes();
  }
  spare = std::move(runs);
}

// The buffer's first `bytes`, if one run plainly holds them. Otherwise its length is 0.
[[gnu::always_inline]] inline Run as_one_run(const TypedBuffer& buffer, std::int64_t bytes) {
  const Datatype& type = *buffer.type;
  if (type.dense) return {type.true_lb, bytes};
  return type.size == bytes && type.layout.single_run() ? type.layout.runs[0] : Run{};
}

// The same for the target's, if the call needs only one fragment of `most_bytes`.
[[gnu::always_inline]] inline Run only_run(const Transfer& transfer, std::int64_t most_bytes) {
  const auto& [address, count, type] = transfer.operand;
  const bool short_operand = transfer.action == wire::Action::kGetAccumulate && type != nullptr &&
                             count * type->size != transfer.bytes;
  return transfer.bytes > most_bytes || short_operand ? Run{}
                                                      : as_one_run(transfer.target, transfer.bytes);
}

}  // namespace

void send_rest(Access& access, std::span<const Run> runs, Source source, LocalGate::Answer answer,
               std::int64_t later, bool continued) {
  const Access::UnderWay under_way(access);
  const std::int64_t written = LocalGate::written();
  if (written > 0) access.wrote_in_gate();
  const std::vector<Run> rest = slice(runs, written, packed_bytes(runs));
  if (!source.is_packed) gather(aside.data(), source.start, rest);
  const TypedBuffer bytes{.type = &datatype_of(MPI_BYTE)};
  send_instead(access, {wire::Action::kPut, Operator::kReplace, 0, bytes, {}, bytes},
               {rest, packed_bytes(rest), later, continued},
               source.is_packed ? source.start + written : aside.data(), {}, answer);
}

void issue(Access& access, Transfer& transfer, bool is_checked) {
  const bool passes = suits_gate(access, transfer) && access.may_use_gate() &&
                      (is_checked || transfer.bytes <= piece_bytes(transfer));
  Run run = only_run(transfer, passes ? piece_bytes(transfer) : wire::kFragmentBytes);
  if (run.length == 0) return send_fragments(access, transfer, false);
  run.offset += transfer.offset;
  const auto pack = [&](MutableBytes out) {
    const auto& [address, count, type] = transfer.operand;
    if (type->dense)
      return copy_cached(out.data(), byte_at(address, type->true_lb), std::ssize(out));
    const Run from = as_one_run(transfer.operand, transfer.bytes);
    from.length != 0 ? gather(out.data(), address, from)
                     : void(Cursor(*type, count).pack(address, out));
  };
  const auto expect = [&] { return cursor_over(transfer.result); };
  if (!passes) return send(access, transfer, {{&run, 1}, transfer.bytes}, pack, expect);
  const Fragment fragment{
      .runs = {&run, 1}, .bytes = transfer.bytes, .mirror = mirror_of(transfer)};
  pass_gate(access, transfer, fragment, pack, expect);
}

void issue_unchecked(Access& access, Transfer& transfer) {
  if (only_run(transfer, wire::kFragmentBytes).length != 0) return issue(access, transfer, false);
  // The target drops the rest of a call once it rejects a fragment, so all are tried out first.
  Transfer trial = transfer;
  trial.action = wire::Action::kCheck;
  trial.operand = trial.result = {};
  send_fragments(access, trial, false);
  send_fragments(access, transfer, true);
}

}  // namespace tidelock::mpi::rma
