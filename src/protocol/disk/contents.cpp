#include "protocol/disk/contents.hpp"

#include <algorithm>
#include <cerrno>

namespace tidelock::protocol::disk {
namespace {

bool has_saves(Files& files, const Catalog& catalog, const JobsSaves& saves) try {
  PackCheck packs(files);
  for (const auto& [name, save] : saves.by_name) {
    const auto found = catalog.entries.find(name);
    if (found == catalog.entries.end() || found->second.front().save < save) return false;
    packs.require(found->second.front());
  }
  for (const ImageId& image : saves.images) {
    const ListedImage* listed = catalog.find_image(image.name);
    if (listed == nullptr || listed->id < image) return false;
    packs.require(*listed);
  }
  return true;
} catch (const FileError& error) {
  if (!error.is_loss()) throw;
  return false;
}

}  // namespace

Contents read_contents(Files& files) {
  // Before the copies are read, since a folder's first pack or image comes after both.
  const std::vector<std::string> names = files.list();
  const bool is_used = std::ranges::any_of(names, [](const std::string& name) {
    return pack_named(name) || ImageId::of(name).value_or(ImageId{}).use;
  });
  Contents contents;
  for (const char* name : kCatalogNames) {
    try {
      Catalog copy = decode(read_whole(files, name), files.path_of(name));
      contents.packs.merge(copy.packs());
      if (contents.catalog && contents.catalog->folder != copy.folder) {
        // Nothing tells which is the stranger, and going by the wrong one would delete every pack.
        for (const char* each : kCatalogNames)
          contents.errors.emplace(each, FileError(files.path_of(each), FileError::kUnmatched));
        contents.catalog.reset();
        return contents;
      }
      contents.in_both = contents.catalog == copy;
      if (!contents.catalog || copy.serial > contents.catalog->serial) {
        contents.catalog = std::move(copy);
      }
    } catch (const FileError& error) {
      if (error.code() == FileError::kLaterVersion) throw;
      contents.errors.emplace(name, error);
    }
  }
  if (contents.catalog && !contents.catalog->lists_images) {
    for (const ImageId& image : unlisted_images(names)) contents.catalog->add({image});
  }
  // The job that began the folder may have been killed before it had made both.
  if (contents.catalog ? contents.catalog->serial == Catalog::kFirstSerial : !is_used) {
    std::erase_if(contents.errors, [](const auto& each) { return each.second.code() == ENOENT; });
  }
  return contents;
}

Catalog read_catalog(Files& files) {
  Contents contents = read_contents(files);
  if (contents.is_new()) throw FileError(files.path_of(kCatalogNames[0]), ENOENT);
  if (!contents.catalog) throw FileError(contents.errors.begin()->second);
  return std::move(*contents.catalog);
}

void require_owner(Files& files, const std::string& owner_file) {
  if (!owner_file.empty()) files.require_in_place(owner_file);
}

// It is opened, since a list of names may come from a cache.
void PackCheck::require(const std::string& file, std::uint64_t bytes) {
  if (files_.open(file)->size() < bytes) throw FileError(files_.path_of(file), FileError::kDamaged);
}

void PackCheck::require(const Entry& entry) {
  for (const Location& segment : entry.segments) {
    if (found_.contains(segment.pack)) continue;
    require(name_of(segment.pack), segment.pack_bytes);
    found_.insert(segment.pack);
  }
}

void PackCheck::require(const ListedImage& image) {
  if (!image.is_drop()) require(image.id.file(), image.bytes);
}

JobsSaves::JobsSaves(const Catalog& catalog, std::uint32_t its_job)
    : folder(catalog.folder), job(its_job) {
  for (const auto& [name, saves] : catalog.entries) {
    if (saves.front().save.job == job) by_name.emplace(name, saves.front().save);
  }
  for (const auto& [name, image] : catalog.images) {
    if (image.id.job == job && !image.is_drop()) images.push_back(image.id);
  }
}

bool JobsSaves::is_lacking_in(Files& files) const {
  if (empty()) return false;
  const Contents contents = read_contents(files);
  const auto is_loss = [](const auto& each) { return each.second.is_loss(); };
  if (!contents.catalog) return std::ranges::all_of(contents.errors, is_loss);
  if (contents.catalog->folder != folder) return true;
  const auto is_later = [this](const std::string& name) {
    return tenure_named(name).value_or(Tenure{}).job > job;
  };
  return !has_saves(files, *contents.catalog, *this) &&
         std::ranges::none_of(files.list(), is_later);
}

std::vector<std::string> verify(Files& files, const Entry& entry) {
  std::map<PackId, std::string> errors;
  for (const Location& segment : entry.segments) {
    try {
      SegmentReader(files, segment).for_each_extent([](Bytes) {});
    } catch (const FileError& error) {
      errors.emplace(segment.pack, error.what());
    }
  }
  std::vector<std::string> texts;
  texts.reserve(errors.size());
  for (const auto& [pack, text] : errors) texts.push_back(text);
  return texts;
}

}  // namespace tidelock::protocol::disk
