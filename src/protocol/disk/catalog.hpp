// The catalog lists every checkpoint of a folder with the places of its segments, and the image of
// every mirrored window. Replacing it is what stores or drops one.
// docs/internals/checkpoint-format.md describes the bytes, and every release must read them.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/disk/image_names.hpp"
#include "protocol/disk/pack.hpp"
#include "wire/checkpoint.hpp"

namespace tidelock::protocol::disk {

using Name = wire::CheckpointName;

// Tells one save from every other. Later saves of a name have higher ones.
struct SaveId {
  std::uint64_t job = 0;
  std::uint64_t serial = 0;

  explicit operator bool() const { return serial != 0; }
  auto operator<=>(const SaveId&) const = default;
};

struct Entry {
  SaveId save;
  std::int64_t step = 0;
  std::int64_t written_at = 0;     // in seconds since 1970
  std::vector<Location> segments;  // by rank in the window

  bool operator==(const Entry&) const = default;
};

// Those that a folder keeps of one name, the newest first. There is at least one.
using Saves = std::vector<Entry>;

// Or a drop, which has no file. That stays listed while its job could write an older image.
struct ListedImage {
  ImageId id;
  std::uint64_t bytes = 0;  // of the file; 0 if it is older than the list

  bool is_drop() const { return !id.use; }
  bool operator==(const ListedImage&) const = default;
};

struct Catalog {
  static constexpr std::uint64_t kVersion = 3;
  static constexpr std::uint64_t kFirstSerial = 1;  // of the empty one that a folder starts with

  std::uint64_t serial = kFirstSerial;
  std::map<Name, Saves> entries;
  std::uint64_t folder = 0;  // drawn for its first catalog, so that another folder's is told apart
  std::map<std::string, ListedImage, std::less<>> images;
  bool lists_images = false;  // or else its version is earlier, and they are those of the folder

  // A save that is listed already only gets the new entry. Any other pushes out all but the newest
  // `keep` of its name.
  void add(const Name& name, const Entry& entry, std::size_t keep);
  // Unless a later one is listed.
  void add(const ListedImage& image);
  // These two give null if it is not listed.
  const ListedImage* find_image(std::string_view name) const;
  const Entry* find(const Name& name, SaveId save) const;
  // The one that a restore in that job gets: its own last, or else the newest below that step.
  const Entry* to_restore(const Name& name, std::uint32_t job,
                          std::optional<std::int64_t> before) const;
  std::set<PackId> packs() const;
  bool operator==(const Catalog&) const = default;
};

std::vector<std::byte> encode(const Catalog& catalog);
// Throws FileError, which names `path`.
Catalog decode(Bytes bytes, const std::string& path);

}  // namespace tidelock::protocol::disk
