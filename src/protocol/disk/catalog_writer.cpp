#include "protocol/disk/catalog_writer.hpp"

#include <cerrno>

#include "base/format.hpp"
#include "protocol/disk/image_names.hpp"
#include "protocol/disk/repack.hpp"

namespace tidelock::protocol::disk {

namespace {

// It is copied, since only a rename from the subfolder is sure to fail once the tenure is over.
void keep_aside(Files& files, const std::string& name, const std::string& copy_name) {
  const std::vector<std::byte> bytes = read_whole(files, name);
  files.remove(copy_name);
  const auto copy = files.create(copy_name);
  copy->append(bytes);
  copy->sync();
}

}  // namespace

std::uint32_t job_that_made(const std::string& file) {
  if (const auto tenure = tenure_named(file)) return tenure->job;
  if (const auto pack = pack_named(file)) return pack->tenure.job;
  return ImageId::of(file).value_or(ImageId{}).job;
}

std::uint32_t next_job_number(Files& files) {
  std::uint32_t last = 0;
  for (const std::string& name : files.list()) last = std::max(last, job_that_made(name));
  // A file that is missing keeps its name, so that no new one is taken for it.
  const Contents contents = read_contents(files);
  for (const PackId& pack : contents.packs) last = std::max(last, pack.tenure.job);
  if (contents.catalog) {
    for (const auto& [name, image] : contents.catalog->images) last = std::max(last, image.id.job);
  }
  return last + 1;
}

// Throws if there is a later one. The last tenure's subfolder is never removed.
std::vector<Tenure> CatalogWriter::earlier_tenures() {
  std::vector<Tenure> earlier;
  for (const std::string& name : files_.list()) {
    const Tenure other = tenure_named(name).value_or(tenure_);
    if (other < tenure_) earlier.push_back(other);
    if (other <= tenure_) continue;
    right_ = std::max(right_,
                      other.job == tenure_.job ? Right::kPassedOnInJob : Right::kPassedToOtherJob);
  }
  if (right_ != Right::kHeld) throw FileError(files_.path_of(""), FileError::kTakenOver);
  require_owner(files_, owner_file_);
  return earlier;
}

// Renaming it would not do: an NFS client would go on using it under its old name.
void CatalogWriter::remove_subfolder(Tenure tenure) {
  constexpr int kTries = 8;  // its writer may be adding a file just now
  for (int tries = 1;; ++tries) {
    for (const char* copy : kCatalogNames) files_.remove(name_of(tenure) + "/" + copy);
    try {
      return files_.remove(name_of(tenure));
    } catch (const FileError& error) {
      if (error.code() != ENOTEMPTY || tries == kTries) throw;
    }
  }
}

bool CatalogWriter::lacks_subfolder() try {
  if (!catalog_ || std::ranges::count(files_.list(), name_of(tenure_)) != 0) return false;
  earlier_tenures();
  return true;
} catch (const FileError&) {
  return false;
}

void CatalogWriter::make_subfolder() try {
  files_.make_folder(name_of(tenure_));
} catch (const FileError& error) {
  if (error.code() != EEXIST) throw;
}

void CatalogWriter::open() {
  if (catalog_) return;
  earlier_tenures();
  make_subfolder();
  // Of two that open at once, one sees the other, since each has made its subfolder before it
  // looks.
  const std::vector<Tenure> earlier = earlier_tenures();
  files_.sync_names();
  for (const Tenure other : earlier) remove_subfolder(other);
  files_.sync_names();

  Contents contents = read_contents(files_);
  if (contents.is_new()) return replace({.folder = files_.random_number()});
  if (!contents.catalog) throw FileError(contents.errors.begin()->second);
  for (const auto& [name, error] : contents.errors) {
    warnings_.push_back(formatted("{}, but the other copy is whole", error.what()));
    if (error.code() == FileError::kDamaged) damaged_ = name;
    has_unread_copy_ = error.code() != FileError::kDamaged && error.code() != ENOENT;
  }
  catalog_ = std::move(contents.catalog);
  if (contents.in_both) stored_ = encode(*catalog_);
  listed_ = std::move(contents.packs);
}

std::optional<Catalog> CatalogWriter::look_from_outside() try {
  earlier_tenures();
  return read_catalog(files_);
} catch (const FileError&) {
  return std::nullopt;
}

void CatalogWriter::commit(const std::vector<Change>& changes) {
  open();
  commit_to(*catalog_, changes);
}

void CatalogWriter::commit_to(Catalog next, const std::vector<Change>& changes, bool is_forced) {
  earlier_tenures();
  next.serial = catalog_->serial;
  for (const auto& [name, entry] : changes) {
    if (entry) {
      next.add(name, {entry->save, entry->step, files_.seconds_since_1970(), entry->segments},
               keep_);
    } else {
      next.entries.erase(name);
    }
  }
  next.lists_images |= !next.images.empty();
  if (!is_forced && next == *catalog_ && is_stored()) return;
  std::erase_if(next.images, [this](const auto& each) {
    return each.second.is_drop() && each.second.id.job < tenure_.job;
  });
  repack(files_, next, {tenure_, PackId::kRepacked, ++repacked_}, unreadable_);
  next.serial = ++catalog_->serial;  // a failed one's is not used again
  try {
    replace(std::move(next));
  } catch (const FileError&) {
    earlier_tenures();  // which has the better reason, if the subfolder is gone
    throw;
  }
}

// Somebody may have deleted a copy, or put an old one back.
bool CatalogWriter::is_stored() const try {
  const auto is_same = [&](const char* copy) { return read_whole(files_, copy) == stored_; };
  return !stored_.empty() && std::ranges::all_of(kCatalogNames, is_same);
} catch (const FileError&) {
  return false;
}

// Whatever needs space comes first, so that a full disk changes neither copy.
void CatalogWriter::replace(Catalog next) {
  std::vector<std::byte> bytes = encode(next);
  const auto draft_of = [&](const char* copy) { return name_of(tenure_) + "/" + copy; };
  for (const char* copy : kCatalogNames) files_.remove(draft_of(copy));
  for (const char* copy : kCatalogNames) {
    const auto file = files_.create(draft_of(copy));
    file->append(bytes);
    file->sync();
  }
  if (damaged_) {
    const auto copy = formatted("{}{}-{}", kDamagedPrefix, tenure_.job, tenure_.term);
    keep_aside(files_, *std::exchange(damaged_, std::nullopt), copy);
  }
  stored_.clear();
  listed_.merge(next.packs());
  for (const char* copy : kCatalogNames) files_.rename(draft_of(copy), copy);
  files_.sync_names();
  stored_ = std::move(bytes);
  has_unread_copy_ = false;
  listed_ = next.packs();
  catalog_ = std::move(next);
}

void CatalogWriter::sweep(const std::function<bool(const PackId&)>& is_spent) {
  require_owner(files_, owner_file_);
  for (const std::string& name : files_.list()) {
    const auto pack = pack_named(name);
    if (!pack || listed_.contains(*pack)) continue;
    // Without a catalog, it knows only that it has listed none of its own.
    const bool unwanted = pack->tenure == tenure_
                              ? pack->source == PackId::kRepacked || is_spent(*pack)
                              : pack->tenure < tenure_ && catalog() != nullptr && !has_unread_copy_;
    if (unwanted) files_.remove(name);
  }
}

void CatalogWriter::sweep_images(std::set<ImageId>& spent) {
  if (catalog() == nullptr || stored_.empty()) return;  // a power cut might leave another catalog
  require_owner(files_, owner_file_);
  for (const std::string& name : files_.list()) {
    const bool is_draft = name.starts_with(kDraftPrefix);
    const auto id = ImageId::of(is_draft ? name.substr(kDraftPrefix.size()) : name);
    if (!id) continue;
    const ListedImage* listed = catalog_->find_image(id->name);
    if (listed != nullptr && listed->id == *id) continue;
    // The host of a window that has just been dropped may still be writing.
    const bool is_replaced = id->job < tenure_.job || (listed != nullptr && *id < listed->id &&
                                                       !(is_draft && listed->is_drop()));
    if (spent.contains(*id) || (is_replaced && catalog_->lists_images)) files_.remove(name);
  }
  spent.clear();
}

}  // namespace tidelock::protocol::disk
