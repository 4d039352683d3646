#include "protocol/disk/catalog.hpp"

#include "protocol/disk/checksum.hpp"

namespace tidelock::protocol::disk {
namespace {

constexpr std::array<char, 8> kMagic{'T', 'I', 'D', 'E', 'L', 'O', 'C', 'K'};

// Every version starts with these, and ends with the checksum of all that is before it.
struct Start {
  std::array<char, 8> magic = kMagic;
  std::uint64_t version = Catalog::kVersion;
};

struct Head {
  std::uint64_t folder = 0;
  std::uint64_t serial = 0;
  std::uint64_t entries = 0;
};

// Followed by a Location for each segment.
struct EntryHead {
  Name name;
  SaveId save;
  std::int64_t step = 0;
  std::int64_t written_at = 0;
  std::uint64_t segments = 0;
};
static_assert(sizeof(Start) == 16 && sizeof(Head) == 24 && sizeof(EntryHead) == 104);

bool is_sound(const EntryHead& head) {
  return !head.name.text().empty() && head.name == Name::of(head.name.text()) && head.save &&
         head.step >= 0 && head.segments > 0;
}

bool take_entry(Bytes& bytes, Catalog& catalog) {
  const auto head = wire::take<EntryHead>(bytes);
  if (!head || !is_sound(*head)) return false;
  Entry entry{head->save, head->step, head->written_at};
  while (entry.segments.size() < head->segments) {
    const auto segment = wire::take<Location>(bytes);
    if (!segment || !segment->is_sound()) return false;
    entry.segments.push_back(*segment);
  }
  return catalog.entries.emplace(head->name, std::move(entry)).second;
}

}  // namespace

std::set<PackId> Catalog::packs() const {
  std::set<PackId> all;
  for (const auto& [name, entry] : entries) {
    for (const Location& segment : entry.segments) all.insert(segment.pack);
  }
  return all;
}

std::vector<std::byte> encode(const Catalog& catalog) {
  std::vector<std::byte> bytes;
  const auto append = [&](const auto& value) {
    const Bytes more = wire::bytes_of(value);
    bytes.resize(bytes.size() + more.size());
    std::ranges::copy(more, bytes.end() - std::ssize(more));
  };
  append(Start{});
  append(Head{catalog.folder, catalog.serial, catalog.entries.size()});
  for (const auto& [name, entry] : catalog.entries) {
    append(EntryHead{name, entry.save, entry.step, entry.written_at, entry.segments.size()});
    for (const Location& segment : entry.segments) append(segment);
  }
  append(checksum(bytes));
  return bytes;
}

Catalog decode(Bytes bytes, const std::string& path) {
  const auto require = [&](bool sound) {
    if (!sound) throw FileError(path, FileError::kDamaged);
  };
  require(bytes.size() >= sizeof(Start) + sizeof(std::uint64_t));
  Bytes last = bytes.last(sizeof(std::uint64_t));
  bytes = bytes.first(bytes.size() - last.size());
  require(wire::take<std::uint64_t>(last) == checksum(bytes));
  const Start start = wire::take<Start>(bytes).value();
  require(start.magic == kMagic && start.version != 0);
  if (start.version > Catalog::kVersion) throw FileError(path, FileError::kLaterVersion);
  Head head;
  require(wire::take_into(head, bytes));
  Catalog catalog{.serial = head.serial, .folder = head.folder};
  while (catalog.entries.size() < head.entries) require(take_entry(bytes, catalog));
  require(bytes.empty());
  return catalog;
}

}  // namespace tidelock::protocol::disk
