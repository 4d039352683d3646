// A mirrored window in a checkpoint folder: docs/internals/checkpoint-format.md describes its
// files.
#pragma once

#include "base/buffer.hpp"
#include "protocol/disk/image_names.hpp"
#include "protocol/rma/kept_report.hpp"
#include "wire/mirror.hpp"

namespace tidelock::protocol::mirror {

using disk::ImageId;

struct Image {
  static constexpr std::uint64_t kVersion = 1;

  struct Extent {
    std::int64_t offset = 0;
    Bytes bytes;
  };

  // Its extents point into `file`. Throws FileError, which names `path`.
  static Image decode(Bytes file, const std::string& path);
  // All but the checksum, which Folder::write() adds.
  Buffer encode() const;

  wire::CheckpointName name;
  std::int64_t size = 0;
  std::int64_t written_at = 0;  // in seconds since 1970
  std::vector<KeptReport> reports;
  std::vector<Extent> extents;  // all other bytes are zeros
};

// One job's use of its folder. Each call may block, and throws FileError.
struct Folder {
  // It counts once the catalog lists it. Returns the file's length.
  std::uint64_t write(ImageId id, Buffer image) const;
  // The whole file that the catalog lists, which has been checked. Nothing if it lists a drop.
  std::vector<std::byte> read(const std::string& name) const;

  disk::Files& files;
  std::uint32_t job = 0;
  std::string owner_file;
};

}  // namespace tidelock::protocol::mirror
