#include "protocol/mirror/image.hpp"

#include <cerrno>

#include "base/format.hpp"
#include "protocol/disk/checksum.hpp"
#include "protocol/disk/contents.hpp"

namespace tidelock::protocol::mirror {
namespace {

using disk::FileError;

constexpr std::array<char, 8> kMagic{'T', 'I', 'D', 'E', 'L', 'O', 'C', 'K'};

// Every version starts with the first two fields, and ends with the checksum of all before it.
struct Head {
  std::array<char, 8> magic = kMagic;
  std::uint64_t version = Image::kVersion;
  std::int64_t written_at = 0;
  wire::CheckpointName name;
  std::int64_t size = 0;
  std::uint64_t reports = 0;
  std::uint64_t extents = 0;
};

struct ReportHead {
  std::uint64_t origin = 0;
  std::uint64_t cause = 0;
  std::uint64_t runs = 0;
};

struct ExtentHead {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};
static_assert(sizeof(Head) == 112 && sizeof(wire::Ranges) == 40);

bool lies_within(const Run& run, std::int64_t size) {
  const auto is_modest = [&](std::int64_t number) { return number >= 0 && number <= size; };
  return std::ranges::all_of(std::array{run.offset, run.length, run.count, run.stride},
                             is_modest) &&
         run.length > 0 && run.count > 0 && run.limit() <= size;
}

bool take_report(Bytes& rest, Image& image) {
  const auto head = wire::take<ReportHead>(rest);
  if (!head || head->origin >= kMostRanks || head->cause < number_of(Cause::kFailed) ||
      head->cause > number_of(Cause::kHeldTooLong)) {
    return false;
  }
  KeptReport& report = image.reports.emplace_back(
      KeptReport{static_cast<Rank>(head->origin), static_cast<Cause>(head->cause)});
  while (report.ranges.size() < head->runs) {
    const auto ranges = wire::take<wire::Ranges>(rest);
    if (!ranges || !lies_within(ranges->run, image.size)) return false;
    report.ranges.push_back(*ranges);
  }
  return true;
}

bool take_extent(Bytes& rest, Image& image) {
  const auto head = wire::take<ExtentHead>(rest);
  const auto size = static_cast<std::uint64_t>(image.size);
  if (!head || head->offset > size || head->length > std::min(size - head->offset, rest.size()))
    return false;
  image.extents.push_back({static_cast<std::int64_t>(head->offset), rest.first(head->length)});
  rest = rest.subspan(head->length);
  return true;
}

void append(Buffer& file, Bytes bytes) { std::ranges::copy(bytes, file.extend(bytes.size())); }

// Under its own name a file is always whole, for those who must salvage a folder.
void put_in_place(const Folder& folder, const ImageId& id, Bytes contents) {
  disk::Files& files = folder.files;
  const std::string draft = formatted("{}{}", disk::kDraftPrefix, id.file());
  disk::require_owner(files, folder.owner_file);
  files.remove(draft);
  try {
    const auto output = files.create(draft);
    output->append(contents);
    output->sync();
    files.rename(draft, id.file());
  } catch (const FileError&) {
    files.remove(draft);  // which may be all that fills the disk
    throw;
  }
  files.sync_names();
}

}  // namespace

Buffer Image::encode() const {
  Buffer file;
  file.reserve(size + sizeof(Head) + sizeof(ExtentHead) * (extents.size() + 1));
  append(file, wire::bytes_of(Head{.written_at = written_at,
                                   .name = name,
                                   .size = size,
                                   .reports = reports.size(),
                                   .extents = extents.size()}));
  for (const KeptReport& report : reports) {
    append(file, wire::bytes_of(
                     ReportHead{report.origin, number_of(report.cause), report.ranges.size()}));
    append(file, std::as_bytes(std::span(report.ranges)));
  }
  for (const auto& [offset, bytes] : extents) {
    append(file, wire::bytes_of(ExtentHead{static_cast<std::uint64_t>(offset), bytes.size()}));
    append(file, bytes);
  }
  return file;
}

Image Image::decode(Bytes file, const std::string& path) {
  const auto require = [&](bool holds) {
    if (!holds) throw FileError(path, FileError::kDamaged);
  };
  constexpr std::size_t kSum = sizeof(std::uint64_t);
  require(file.size() >= offsetof(Head, written_at) + kSum);
  Bytes sum = file.last(kSum);
  Bytes rest = file.first(file.size() - kSum);
  require(wire::take<std::uint64_t>(sum) == disk::checksum(rest));
  Bytes start = rest;
  require(wire::take<std::array<char, 8>>(start) == kMagic);
  if (wire::take<std::uint64_t>(start) > kVersion) throw FileError(path, FileError::kLaterVersion);
  const auto head = wire::take<Head>(rest);
  require(head && head->size >= 0 && head->size <= wire::kLargestMirror);
  Image image{head->name, head->size, head->written_at};
  while (image.reports.size() < head->reports) require(take_report(rest, image));
  while (image.extents.size() < head->extents) require(take_extent(rest, image));
  require(rest.empty());
  return image;
}

std::uint64_t Folder::write(ImageId id, Buffer image) const {
  id.job = job;
  wire::put(image.data() + offsetof(Head, written_at), files.seconds_since_1970());
  append(image, wire::bytes_of(disk::checksum(image.view())));
  put_in_place(*this, id, image.view());
  return image.size();
}

std::vector<std::byte> Folder::read(const std::string& name) const {
  const auto look_up = [&] {
    const disk::Catalog catalog = read_catalog(files);
    if (const disk::ListedImage* image = catalog.find_image(name)) return *image;
    throw FileError(files.path_of(disk::kCatalogNames[0]), FileError::kReplaced);
  };
  const disk::ListedImage listed = look_up();
  if (listed.is_drop()) return {};
  const std::string file = listed.id.file();
  std::vector<std::byte> bytes;
  try {
    bytes = disk::read_whole(files, file);
  } catch (const FileError&) {
    if (look_up() == listed) throw;
    return read(name);  // it has just been replaced
  }
  if (Image::decode(bytes, files.path_of(file)).name.text() != name)
    throw FileError(files.path_of(file), FileError::kDamaged);
  return bytes;
}

}  // namespace tidelock::protocol::mirror
