#include "mpi/state/contents.hpp"

#include <algorithm>
#include <array>

#include "base/format.hpp"
#include "wire/record.hpp"

namespace tidelock::mpi::state {
namespace {

constexpr std::array kMagic{'T', 'L', 'S', 'T', 'A', 'T', 'E', '1'};

struct Head {
  std::array<char, 8> magic = kMagic;
  std::uint64_t arrays = 0;
};
static_assert(sizeof(Head) == Contents::kHeadBytes);

struct Entry {
  std::array<char, kLongestLabel + 1> label{};
  std::int64_t bytes = 0;
};
static_assert(sizeof(Entry) == 72);

std::int64_t table_bytes(std::uint64_t arrays) {
  return static_cast<std::int64_t>(sizeof(Head) + arrays * sizeof(Entry));
}

}  // namespace

std::optional<std::int64_t> Contents::length_from(Bytes head) {
  const auto found = wire::take<Head>(head);
  if (!found || found->magic != kMagic || found->arrays > UINT32_MAX) return std::nullopt;
  return table_bytes(found->arrays);
}

std::optional<Contents> Contents::decode(Bytes table, std::int64_t segment_bytes) {
  if (length_from(table) != std::ssize(table)) return std::nullopt;
  std::int64_t left = segment_bytes - std::ssize(table);
  table = table.subspan(sizeof(Head));
  Contents contents;
  while (const auto entry = wire::take<Entry>(table)) {
    if (entry->label.back() != 0 || entry->bytes < 0 || entry->bytes > left) return std::nullopt;
    contents.sizes[entry->label.data()] = entry->bytes;
    left -= entry->bytes + padding_after(entry->bytes);
  }
  return left == 0 ? std::optional(std::move(contents)) : std::nullopt;
}

std::vector<std::byte> Contents::encode() const {
  std::vector<std::byte> table(table_bytes(sizes.size()));
  std::byte* place = wire::put(table.data(), Head{.arrays = sizes.size()});
  for (const auto& [label, bytes] : sizes) {
    Entry entry{.bytes = bytes};
    label.copy(entry.label.data(), kLongestLabel);
    place = wire::put(place, entry);
  }
  return table;
}

std::optional<Contents::Extent> Contents::find(std::string_view label) const {
  std::int64_t offset = table_bytes(sizes.size());
  for (const auto& [each, bytes] : sizes) {
    if (each == label) return Extent{offset, bytes};
    offset += bytes + padding_after(bytes);
  }
  return std::nullopt;
}

std::string Contents::difference_from(const Contents& saved) const {
  for (const auto& [label, bytes] : sizes) {
    const auto found = saved.sizes.find(label);
    if (found == saved.sizes.end()) return formatted("'{}' is protected, but was not saved", label);
    if (found->second != bytes)
      return formatted("'{}' has {} bytes, but was saved with {}", label, bytes, found->second);
  }
  for (const auto& [label, bytes] : saved.sizes) {
    if (!sizes.contains(label)) return formatted("'{}' was saved, but is not protected", label);
  }
  return {};
}

}  // namespace tidelock::mpi::state
