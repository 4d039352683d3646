// What the files of mirrored windows are called in a checkpoint folder.
#pragma once

#include <map>
#include <optional>

#include "protocol/disk/files.hpp"
#include "wire/mirror.hpp"

namespace tidelock::protocol::disk {

// What a file's name says. Of one window's files the greatest counts, so a former host that wakes
// and writes does no harm.
struct ImageId {
  // None for any other file.
  static std::optional<ImageId> of(std::string_view file);
  std::string file() const;
  auto operator<=>(const ImageId&) const = default;

  std::string name;
  std::uint32_t job = 0;
  std::uint64_t version = 0;  // of a placement
  std::uint64_t serial = 0;
  std::optional<wire::MirrorUse> use;  // none for the empty file that marks a drop
};

// By name, without those that were dropped.
std::map<std::string, ImageId, std::less<>> list_images(Files& files);

}  // namespace tidelock::protocol::disk
