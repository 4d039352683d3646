#include "protocol/checkpoint/changes.hpp"

#include <algorithm>
#include <array>

#include "data/strided.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using Word = std::uint64_t;

constexpr std::size_t kLine = 64;
constexpr std::size_t kLongestLeap = 251 * kLine;  // a prime, so that it follows no column

Word difference(const std::byte* one, const std::byte* other) {
  Word a = 0;
  Word b = 0;
  std::memcpy(&a, one, sizeof a);
  std::memcpy(&b, other, sizeof b);
  return a ^ b;
}

bool lines_differ(const std::byte* one, const std::byte* other) {
  Word any = 0;
  for (std::size_t i = 0; i < kLine; i += sizeof(Word)) any |= difference(one + i, other + i);
  return any != 0;
}

std::size_t padded(std::size_t bytes) { return (bytes + 7) & ~std::size_t{7}; }

}  // namespace

const std::byte* zeros() {
  static std::array<std::byte, kPieceBytes> piece;  // not const, which would put it in the binary
  return piece.data();
}

void compare(Bytes piece, const std::byte* before, std::vector<Patch>& patches) {
  // A stretch that filled the last piece goes on at full speed.
  const bool in_stretch = patches.size() == 1 && patches[0].length == kPieceBytes;
  patches.clear();
  const std::byte* now = piece.data();
  const std::size_t lines_end = piece.size() / kLine * kLine;
  const auto add = [&](std::size_t start, std::size_t end) {
    patches.push_back({static_cast<std::uint32_t>(start), static_cast<std::uint32_t>(end - start)});
  };
  for (std::size_t at = 0; at < lines_end; at += kLine) {
    if (!lines_differ(now + at, before + at)) continue;
    // The longer a stretch of changes has run, the further it leaps, so that a piece that has all
    // changed is hardly read. What it leaps over is sent whether it has changed or not.
    std::size_t start = at;
    const std::size_t least_leap = in_stretch && start == 0 ? kLongestLeap : kLine;
    for (std::size_t leap = least_leap; at + kLine < lines_end;
         leap = std::clamp(at + kLine - start, least_leap, kLongestLeap)) {
      const std::size_t known = at;
      at = std::min(at + leap, lines_end - kLine);
      if (lines_differ(now + at, before + at)) continue;
      while (at > known && !lines_differ(now + at, before + at)) at -= kLine;
      break;
    }
    std::size_t end = at + kLine;
    // The bounds hold even if the program stores meanwhile.
    while (end - start > sizeof(Word) && difference(now + start, before + start) == 0) {
      start += sizeof(Word);
    }
    while (end - start > sizeof(Word) &&
           difference(now + end - sizeof(Word), before + end - sizeof(Word)) == 0) {
      end -= sizeof(Word);
    }
    add(start, end);
    at += kLine;  // which is the same, or is past the end
  }
  if (!std::equal(now + lines_end, now + piece.size(), before + lines_end)) {
    add(lines_end, piece.size());
  }
}

std::size_t Changes::bytes() const {
  std::size_t bytes = 0;
  for (const Patch& patch : patches_) bytes += patch.length;
  return bytes;
}

std::size_t Changes::packed_bytes() const {
  return sizeof(Head) + patches_.size_bytes() + padded(bytes());
}

void Changes::pack(std::byte* place) const {
  wire::put(place + packed_bytes() - sizeof(Word), Word{0});
  place = wire::put(place, Head{offset_, patches_.size()});
  place = std::ranges::copy(std::as_bytes(patches_), place).out;
  for_each([&](std::int64_t, Bytes bytes) {
    copy_block(place, bytes.data(), std::ssize(bytes));
    place += bytes.size();
  });
}

std::optional<Changes> Changes::unpack(Bytes& bytes, std::int64_t segment_bytes) {
  const auto head = wire::take<Head>(bytes);
  if (!head || head->offset < 0 || head->offset >= segment_bytes ||
      head->offset % kPieceBytes != 0 || head->patches > bytes.size() / sizeof(Patch)) {
    return std::nullopt;
  }
  const std::span patches(reinterpret_cast<const Patch*>(bytes.data()), head->patches);
  bytes = bytes.subspan(patches.size_bytes());
  std::int64_t end = 0;
  for (const Patch& patch : patches) {
    if (patch.offset < end) return std::nullopt;
    end = std::int64_t{patch.offset} + patch.length;
  }
  Changes changes(head->offset, patches, bytes.data());
  changes.packed_ = true;
  const std::size_t data_bytes = padded(changes.bytes());
  if (end > std::min(kPieceBytes, segment_bytes - head->offset) || data_bytes > bytes.size()) {
    return std::nullopt;
  }
  bytes = bytes.subspan(data_bytes);
  return changes;
}

}  // namespace tidelock::protocol::checkpoint
