#include "protocol/rma/digest.hpp"

#include <bit>

#include "data/strided.hpp"

namespace tidelock::protocol {
namespace {

constexpr std::int64_t kPieceBytes = 16 * 1024;

// By eight bits, the word that has ones in those bytes.
constexpr auto kByteMasks = [] {
  std::array<std::uint64_t, 256> masks{};
  for (std::size_t bits = 0; bits < masks.size(); ++bits) {
    std::array<std::uint8_t, 8> bytes{};
    for (std::size_t i = 0; i < bytes.size(); ++i) bytes[i] = (bits >> i & 1) != 0 ? 0xff : 0;
    masks[bits] = std::bit_cast<std::uint64_t>(bytes);
  }
  return masks;
}();

// Never 0, so a change of one word always shows. Changes of several cancel only by chance.
std::uint64_t weight_of(std::int64_t word) {
  constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;
  std::uint64_t weight = static_cast<std::uint64_t>(word + 1) * kOdd;
  weight = (weight ^ weight >> 29) * kOdd;
  weight = (weight ^ weight >> 32) * kOdd;
  return weight ^ weight >> 29;
}

// Calls visit(word, bits, value) for each aligned word of the block. `bits` are its bytes within
// the block, and the value is zero in the others, or in all if there are no `values`.
template <class Visit>
void for_each_word(const Stretch& block, const std::byte* values, Visit visit) {
  const auto visit_part = [&](std::int64_t at, std::int64_t length) __attribute__((always_inline)) {
    const std::int64_t into = length == 8 ? 0 : at % 8;
    std::uint64_t value = 0;
    if (values != nullptr) std::memcpy(byte_at(&value, into), values + (at - block.begin), length);
    visit(at >> 3, static_cast<std::uint8_t>(((1 << length) - 1) << into), value);
  };
  std::int64_t at = std::min((block.begin + 7) & -8, block.end);
  if (at > block.begin) visit_part(block.begin, at - block.begin);
  for (; at + 8 <= block.end; at += 8) visit_part(at, 8);
  if (at < block.end) visit_part(at, block.end - at);
}

Effort effort_to_read(std::span<const Run> runs, Memory& memory) {
  Effort effort = memory.base() != nullptr ? 100 : 3000;
  for (const Run& run : runs) effort += run.bytes() / 3 + run.count * (memory.base() ? 5 : 50);
  return effort;
}

bool holds(const Stretch& region, const Stretch& bytes) {
  return region.begin <= bytes.begin && bytes.end <= region.end;
}

bool waits_for_disk(std::span<const Run> runs, Memory& memory) {
  return memory.may_stall() && !memory.is_at_hand(runs, false);
}

}  // namespace

std::optional<Digest::Sum> Digest::Piece::read(Memory& memory) {
  std::array<std::byte, kPieceBytes> packed;
  if (memory.inspect(runs, packed.data()) != Memory::Result::kDone) return std::nullopt;
  Sum found = 0;
  const std::byte* values = packed.data();
  for_each_block(runs, [&](const Stretch& block) {
    for_each_word(block, values, [&](std::int64_t word, std::uint8_t, std::uint64_t value) {
      found += Sum{watched.empty() ? value : value & kByteMasks[bits_of(word)]} * weight_of(word);
    });
    values += block.end - block.begin;
  });
  return found;
}

// No rollback can write what is detached. What is attached but cannot be compared may be new data.
bool Digest::Piece::may_have_changed(Memory& memory) {
  const std::optional<Sum> found = was_detached ? std::nullopt : read(memory);
  if (found) return *found != sum;
  const Stretch region = memory.region_from(bytes.begin);
  return region.meets(bytes) && (was_detached || !holds(region, bytes));
}

// The block lies within `bytes`.
void Digest::Piece::take_out(const Stretch& block, const std::byte* values) {
  if (watched.empty()) {
    watched.resize((bytes.end - 1) / 8 - bytes.begin / 8 + 1);
    for_each_block(runs, [&](const Stretch& each) {
      for_each_word(each, nullptr, [&](auto word, auto bits, auto) { bits_of(word) |= bits; });
    });
  }
  for_each_word(block, values, [&](std::int64_t word, std::uint8_t bits, std::uint64_t value) {
    bits &= bits_of(word);
    bits_of(word) ^= bits;
    left -= std::popcount(bits);
    sum -= Sum{value & kByteMasks[bits]} * weight_of(word);
  });
}

void Digest::Piece::drop() { *this = {.bytes = bytes}; }

Digest::Digest(Ledger& ledger, const std::shared_ptr<Report>& report)
    : report_(report), reader_(std::in_place, ledger, report) {}

Stretch Digest::watched() const {
  if (!is_taken()) return Stretch::everything();
  return pieces_.empty() ? Stretch()
                         : Stretch{pieces_.front().bytes.begin, pieces_.back().bytes.end};
}

// Takes the bytes below `limit` from those that are in no piece yet.
std::vector<Run> Digest::cut_below(std::int64_t limit) {
  std::vector<Run> cut;
  while (!untaken_.empty() && untaken_.front().offset < limit) {
    Run& run = untaken_.front();
    const std::int64_t room = limit - run.offset - run.length;
    const std::int64_t blocks =
        room < 0 || run.count == 1 ? 1 : std::min(run.count, room / run.stride + 1);
    cut.push_back({run.offset, run.length + std::min<std::int64_t>(room, 0), blocks, run.stride});
    run.offset += blocks * run.stride;
    run.count -= blocks;
    if (run.count == 0) untaken_.pop_front();
    if (room < 0) untaken_.push_front({limit, -room});
  }
  return cut;
}

Progress Digest::take(Memory& memory, Effort& allowance) {
  if (reader_) {
    std::vector<wire::Ranges> ranges;
    const bool done = reader_->read(ranges, allowance);
    for (const auto& [run, flags] : ranges) {
      if (flags == 0) untaken_.push_back(run);
    }
    if (!done) return Progress::kNeedsTime;
    reader_.reset();
  }
  while (!is_taken()) {
    if (allowance <= 0) return Progress::kNeedsTime;
    if (!next_) {
      const std::int64_t begin = untaken_.front().offset;
      const Stretch region = memory.region_from(begin);
      const std::int64_t limit = region.begin > begin ? region.begin : region.end;
      std::vector<Run> runs = cut_below(std::min(limit, begin + kPieceBytes));
      next_ = {.bytes = {begin, runs.back().limit()}, .left = packed_bytes(runs)};
      next_->runs = std::move(runs);
    }
    if (waits_for_disk(next_->runs, memory)) return Progress::kNeedsDisk;
    allowance -= effort_to_read(next_->runs, memory);
    const auto sum = next_->read(memory);
    next_->was_detached = !sum && !holds(memory.region_from(next_->bytes.begin), next_->bytes);
    if (sum || next_->was_detached) pieces_.emplace_back(*std::move(next_)).sum = sum.value_or(0);
    next_.reset();
  }
  return Progress::kDone;
}

// The first that ends after `offset`.
std::deque<Digest::Piece>::iterator Digest::piece_from(std::int64_t offset) {
  return std::ranges::upper_bound(pieces_, offset, {}, [](const Piece& p) { return p.bytes.end; });
}

Progress Digest::compare(Memory& memory, Stretch& rest, Effort& allowance) {
  for (auto piece = piece_from(rest.begin); piece != pieces_.end() && piece->bytes.meets(rest);
       rest.begin = piece++->bytes.end) {
    if (piece->left == 0) continue;
    if (allowance <= 0) return Progress::kNeedsTime;
    if (waits_for_disk(piece->runs, memory)) return Progress::kNeedsDisk;
    allowance -= effort_to_read(piece->runs, memory);
    if (!piece->may_have_changed(memory)) continue;
    report_->is_spoiled = true;
    pieces_.clear();
    break;
  }
  return Progress::kDone;
}

void Digest::spoil(const Stretch& offsets) {
  report_->is_spoiled |= !is_taken();
  for (auto piece = piece_from(offsets.begin);
       piece != pieces_.end() && piece->bytes.meets(offsets); ++piece) {
    report_->is_spoiled |= piece->left > 0;
  }
}

// The numbers of the run's blocks that meet the report's. Nothing if the report has more there.
std::optional<std::vector<std::int64_t>> Digest::watched_blocks(const Run& run) {
  if (run.count == 1 || run.stride == 0) return std::nullopt;
  const Stretch all = run.stretch();
  const std::int64_t step = std::abs(run.stride);
  std::vector<std::int64_t> found;
  std::int64_t budget = run.count;
  std::int64_t next = 0;  // from the lowest block
  for (auto piece = piece_from(all.begin); piece != pieces_.end() && piece->bytes.meets(all);
       ++piece) {
    for (const Run& each : piece->runs) budget -= each.count;
    if (--budget <= 0) return std::nullopt;
    for_each_block(piece->runs, [&](const Stretch& block) {
      next = std::max(next, (block.begin - all.begin - run.length + step) / step);
      for (; next < run.count && all.begin + next * step < block.end; ++next)
        found.push_back(run.stride > 0 ? next : run.count - 1 - next);
    });
  }
  return found;
}

// Many reports may each hold a thin column of what one run covers.
void Digest::rewritten(Memory& memory, const Run& run, const std::byte* before) {
  const auto chosen = watched_blocks(run);
  for (std::int64_t i = 0; i < (chosen ? std::ssize(*chosen) : run.count); ++i) {
    const std::int64_t number = chosen ? (*chosen)[i] : i;
    const std::int64_t begin = run.offset + number * run.stride;
    block_rewritten(memory, {begin, begin + run.length},
                    before != nullptr ? before + number * run.length : nullptr);
  }
}

void Digest::block_rewritten(Memory& memory, const Stretch& block, const std::byte* before) {
  for (auto piece = piece_from(block.begin); piece != pieces_.end() && piece->bytes.meets(block);
       ++piece) {
    if (piece->left == 0) continue;
    const Stretch part = block.within(piece->bytes);
    if (part.begin == piece->bytes.begin && part.end == piece->bytes.end) {
      piece->drop();
      continue;
    }
    piece->take_out(part, before != nullptr ? before + (part.begin - block.begin) : nullptr);
    const auto sum = before != nullptr ? piece->sum : piece->read(memory);
    sum && piece->left > 0 ? void(piece->sum = *sum) : piece->drop();
  }
  while (!pieces_.empty() && pieces_.front().left == 0) pieces_.pop_front();
  while (!pieces_.empty() && pieces_.back().left == 0) pieces_.pop_back();
}

}  // namespace tidelock::protocol
