#include "protocol/disk/catalog.hpp"

#include "protocol/disk/checksum.hpp"

namespace tidelock::protocol::disk {
namespace {

constexpr std::array<char, 8> kMagic{'T', 'I', 'D', 'E', 'L', 'O', 'C', 'K'};

// Every version starts with these, and ends with the checksum of all that is before it.
struct Start {
  std::array<char, 8> magic = kMagic;
  std::uint64_t version = 0;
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

constexpr std::uint64_t kFirstWithImages = 3;

struct ImageRow {
  static constexpr std::uint64_t kDrop = 2;

  Name name;
  std::uint64_t kind = 0;  // or a MirrorUse
  std::uint64_t job = 0;
  std::uint64_t window = 0;
  std::uint64_t serial = 0;
  std::uint64_t bytes = 0;
};
static_assert(sizeof(ImageRow) == 104 && ImageRow::kDrop == number_of(wire::MirrorUse::kAny));

bool is_sound(const Name& name) { return !name.text().empty() && name == Name::of(name.text()); }

bool is_sound(const EntryHead& head) {
  return is_sound(head.name) && head.save && head.step >= 0 && head.segments > 0;
}

bool take_image(Bytes& bytes, Catalog& catalog) {
  const auto row = wire::take<ImageRow>(bytes);
  if (!row || !is_sound(row->name) || row->kind > ImageRow::kDrop || row->job > UINT32_MAX)
    return false;
  ImageId id{std::string(row->name.text()), static_cast<std::uint32_t>(row->job), row->window,
             row->serial};
  if (row->kind != ImageRow::kDrop) id.use = static_cast<wire::MirrorUse>(row->kind);
  return catalog.images.emplace(id.name, ListedImage{id, row->bytes}).second;
}

bool take_entry(Bytes& bytes, Catalog& catalog, std::uint64_t version) {
  const auto head = wire::take<EntryHead>(bytes);
  if (!head || !is_sound(*head)) return false;
  Entry entry{head->save, head->step, head->written_at};
  while (entry.segments.size() < head->segments) {
    const auto segment = wire::take<Location>(bytes);
    if (!segment || !segment->is_sound()) return false;
    entry.segments.push_back(*segment);
  }
  Saves& saves = catalog.entries[head->name];
  if (!saves.empty() && (version == 1 || saves.back().save <= entry.save)) return false;
  saves.push_back(std::move(entry));
  return true;
}

template <class Predicate>
const Entry* newest(const Catalog& catalog, const Name& name, Predicate is_wanted) {
  const auto saves = catalog.entries.find(name);
  if (saves == catalog.entries.end()) return nullptr;
  const auto found = std::ranges::find_if(saves->second, is_wanted);
  return found == saves->second.end() ? nullptr : &*found;
}

}  // namespace

void Catalog::add(const Name& name, const Entry& entry, std::size_t keep) {
  Saves& saves = entries[name];
  const auto place = std::ranges::lower_bound(saves, entry.save, std::greater{}, &Entry::save);
  if (place != saves.end() && place->save == entry.save) {
    *place = entry;
    return;
  }
  saves.insert(place, entry);
  saves.resize(std::min(saves.size(), keep));
}

void Catalog::add(const ListedImage& image) {
  ListedImage& listed = images[image.id.name];
  if (listed.id < image.id) listed = image;
}

const ListedImage* Catalog::find_image(std::string_view name) const {
  const auto found = images.find(name);
  return found == images.end() ? nullptr : &found->second;
}

const Entry* Catalog::find(const Name& name, SaveId save) const {
  return newest(*this, name, [&](const Entry& each) { return each.save == save; });
}

const Entry* Catalog::to_restore(const Name& name, std::uint32_t job,
                                 std::optional<std::int64_t> before) const {
  return newest(*this, name, [&](const Entry& each) {
    return each.save.job == job || !before || each.step < *before;
  });
}

std::set<PackId> Catalog::packs() const {
  std::set<PackId> all;
  for (const auto& [name, saves] : entries) {
    for (const Entry& entry : saves) {
      for (const Location& segment : entry.segments) all.insert(segment.pack);
    }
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
  std::uint64_t entries = 0;
  for (const auto& [name, saves] : catalog.entries) entries += saves.size();
  // The lowest that will do, so that an old folder stays as it is, even on a full disk.
  append(Start{.version = catalog.lists_images                ? kFirstWithImages
                          : entries == catalog.entries.size() ? 1
                                                              : 2});
  append(Head{catalog.folder, catalog.serial, entries});
  for (const auto& [name, saves] : catalog.entries) {
    for (const Entry& entry : saves) {
      append(EntryHead{name, entry.save, entry.step, entry.written_at, entry.segments.size()});
      for (const Location& segment : entry.segments) append(segment);
    }
  }
  if (catalog.lists_images) {
    append(std::uint64_t{catalog.images.size()});
    for (const auto& [name, image] : catalog.images) {
      const ImageId& id = image.id;
      append(ImageRow{Name::of(name), id.use ? number_of(*id.use) : ImageRow::kDrop, id.job,
                      id.window, id.serial, image.bytes});
    }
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
  for (std::uint64_t i = 0; i < head.entries; ++i)
    require(take_entry(bytes, catalog, start.version));
  catalog.lists_images = start.version >= kFirstWithImages;
  std::uint64_t images = 0;
  require(!catalog.lists_images || wire::take_into(images, bytes));
  while (catalog.images.size() < images) require(take_image(bytes, catalog));
  require(bytes.empty());
  return catalog;
}

}  // namespace tidelock::protocol::disk
