#include "protocol/rma/operation.hpp"

#include "data/strided.hpp"

namespace tidelock::protocol {
namespace {

using Result = Memory::Result;
using wire::Action;

}  // namespace

Operation& Operation::scratch() {
  thread_local const auto operation = std::make_unique<Operation>();
  return *operation;
}

[[gnu::always_inline]] inline bool Operation::decode_runs(Bytes& body) {
  if (header_.runs == 0 || header_.runs > runs_.size()) return false;
  bytes_ = 0;
  for (Run& run : std::span(runs_).first(header_.runs)) {
    if (!wire::take_into(run, body) || !wire::is_sane(run)) return false;
    bytes_ += run.bytes();
  }
  return bytes_ <= wire::kFragmentBytes;
}

Run Operation::outline() const {
  if (header_.runs == 1) return runs_[0];
  const Stretch bytes = stretch_of(runs());
  return {bytes.begin, bytes.end - bytes.begin};
}

bool Operation::decode(Bytes body) {
  if (!wire::take_into(header_, body) || !decode_runs(body)) return false;
  operand_ = body.data();
  switch (header_.action) {
    case Action::kPut:
      return body.size() == bytes_;
    case Action::kGet:
    case Action::kCheck:
      return body.empty();
    case Action::kCompareSwap:
      return body.size() == 2 * bytes_;
    case Action::kAccumulate:
    case Action::kGetAccumulate:
      reducer_ = find_reducer(header_.op, header_.element);
      if (reducer_ == nullptr) return false;
      element_bytes_ = size_of(header_.element);
      return bytes_ % element_bytes_ == 0 &&
             body.size() == (header_.op == Operator::kNoOp ? 0 : bytes_);
  }
  return false;
}

Result Operation::read(Memory& memory, std::byte* packed) const {
  return memory.load(runs(), packed);
}

Operation::Outcome Operation::write(Memory& memory, const std::byte* packed) const {
  const auto [result, before_fault] = memory.store(runs(), packed);
  return {result, result == Result::kDone || before_fault > 0, before_fault};
}

Operation::Outcome Operation::accumulate(Memory& memory) {
  if (header_.op == Operator::kNoOp) return {};
  if (header_.op == Operator::kReplace) return write(memory, operand_);
  const std::size_t elements = bytes_ / element_bytes_;
  if (memory.base() != nullptr && header_.runs == 1 && runs_[0].count == 1) {
    reducer_(memory.base() + runs_[0].offset, operand_, elements);
    return {Result::kDone, true};
  }
  if (memory.base() != nullptr) claim_loose_words(memory.base(), runs());
  if (const Result result = read(memory, scratch_.data()); result != Result::kDone) return {result};
  reducer_(scratch_.data(), operand_, elements);
  return write(memory, scratch_.data());
}

Operation::Outcome Operation::apply(Memory& memory, std::byte* fetched) {
  if (reads()) {
    if (const Result result = read(memory, fetched); result != Result::kDone) return {result};
  }
  switch (header_.action) {
    case Action::kPut:
      return write(memory, operand_);
    case Action::kCompareSwap:
      if (std::memcmp(fetched, operand_ + bytes_, bytes_) != 0) return {};
      return write(memory, operand_);
    case Action::kAccumulate:
    case Action::kGetAccumulate:
      return accumulate(memory);
    case Action::kGet:
    case Action::kCheck:
      break;
  }
  return {};
}

}  // namespace tidelock::protocol
