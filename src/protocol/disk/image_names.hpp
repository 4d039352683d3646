// What the files of mirrored windows are called in a checkpoint folder.
#pragma once

#include <map>
#include <optional>

#include "protocol/disk/files.hpp"
#include "wire/mirror.hpp"

namespace tidelock::protocol::disk {

// What a file's name says. A later image of a name has a greater one, so the catalog can refuse
// that of a former host that wakes and writes.
struct ImageId {
  // The numbers of images that no catalog had to list, up to release 0.6.0, are all lower.
  static constexpr std::uint64_t kFirstWindow = 1'000'000'000;

  // None for any other file.
  static std::optional<ImageId> of(std::string_view file);
  // Follows every image of that window, and of those before it.
  static ImageId drop(std::string name, std::uint32_t job, std::uint64_t window) {
    return {std::move(name), job, window, UINT64_MAX};
  }
  std::string file() const;
  auto operator<=>(const ImageId&) const = default;

  std::string name;
  std::uint32_t job = 0;
  std::uint64_t window = 0;  // in the order in which that job made them
  std::uint64_t serial = 0;
  std::optional<wire::MirrorUse> use;  // none for a drop
};

// Starts the name of a file that is being written.
inline constexpr std::string_view kDraftPrefix = "draft-";

// Those that count where the catalog is too old to list images: the greatest of each name that
// release 0.6.0 wrote, unless that is a drop.
std::vector<ImageId> unlisted_images(const std::vector<std::string>& files);

}  // namespace tidelock::protocol::disk
