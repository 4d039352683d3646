#include "protocol/checkpoint/cataloguer.hpp"

#include <cerrno>

#include "protocol/checkpoint/disk.hpp"
#include "protocol/checkpoint/member_saves.hpp"
#include "protocol/disk/catalog_writer.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using disk::CatalogWriter;
using disk::PackId;

constexpr Time kTidyEvery = 100ms;
constexpr std::size_t kLocationsAtOnce = 1024;
static_assert(kLocationsAtOnce * sizeof(disk::Location) < wire::kMaxBodyBytes - 1024);

}  // namespace

struct Cataloguer::Batch {
  Outcome attempt(const std::function<void()>& action) try {
    action();
    return Outcome::kDone;
  } catch (const disk::FileError& error) {
    if (trouble.empty()) trouble = error.what();
    return outcome_of(error);
  }

  std::vector<Item> items;
  std::vector<ImageItem> images;
  std::set<PackId> spent;       // no later batch will list these
  std::set<MachineId> failed;   // nor any pack of these
  std::set<PackId> assembling;  // but for these

  CatalogWriter::Right right{};
  bool has_catalog = false;
  bool lacks_pack = false;
  std::vector<std::string> warnings;
  std::string trouble;
};

// What the disk thread keeps between batches.
struct Cataloguer::Books {
  void work(Batch& batch) {
    const std::lock_guard lock(shared.catalog_mutex);
    if (is_unused(batch)) return shared.members->note_catalog(nullptr);
    serve(batch);
    const bool is_tidy = shared.members != nullptr && drop_spent(batch);
    sweep(batch);
    const disk::Catalog* catalog = has_resigned ? nullptr : writer.catalog();
    shared.catalogued = catalog != nullptr ? disk::JobsSaves(*catalog, job) : disk::JobsSaves();
    if (shared.members != nullptr) shared.members->note_catalog(is_tidy ? catalog : nullptr);
  }

  // Most ensembles save nothing, and need hear of no trouble with this folder.
  bool is_unused(const Batch& batch) const {
    return shared.members != nullptr && batch.items.empty() && batch.images.empty() &&
           writer.catalog() == nullptr && !shows_packs(files);
  }

  // Returns false if that has failed.
  bool drop_spent(Batch& batch) {
    const auto drop = [&] {
      std::vector<CatalogWriter::Change> drops;
      for (const Name& name : shared.members->spent_in(*writer.catalog())) drops.push_back({name});
      if (!drops.empty()) writer.commit(drops);
    };
    return writer.catalog() != nullptr && batch.attempt(drop) == Outcome::kDone;
  }

  void serve(Batch& batch) {
    const Outcome outcome = batch.attempt([&] { commit(batch); });
    // A drop that is said to have failed may have got as far as the renaming.
    if (outcome != Outcome::kDone && writer.catalog() != nullptr)
      batch.attempt([&] { writer.commit({}); });
    // A restore needs no room on the disk.
    const auto seen = writer.catalog() == nullptr ? writer.look_from_outside() : std::nullopt;
    const disk::Catalog* catalog = seen ? &*seen : writer.catalog();
    disk::PackCheck packs(files);
    for (Item& item : batch.items) {
      const bool is_check = item.outcome == Outcome::kDone && !item.entry &&
                            item.request.verb == Request::Verb::kCheck;
      if (item.outcome == Outcome::kDone || writer.catalog() == nullptr) item.outcome = outcome;
      item.entry = listed(catalog, item.name);
      if (is_check) check(packs, item, batch);
    }
    for (ImageItem& item : batch.images) conclude(item, outcome, batch);
    if (batch.lacks_pack && catalog != nullptr) add_damaged(*catalog, packs, batch);
    batch.right = writer.right();
    batch.has_catalog = catalog != nullptr;
    batch.warnings = writer.take_warnings();
  }

  void conclude(ImageItem& item, Outcome outcome, Batch& batch) {
    const disk::ImageId& id = item.image.id;
    if (item.request.verb == ImageRequest::Verb::kAdd) spent_images.insert(id);
    if (item.outcome == Outcome::kDone) item.outcome = outcome;
    if (writer.catalog() == nullptr) return;
    const disk::ListedImage* image = writer.catalog()->find_image(id.name);
    item.is_dropped = image != nullptr && image->id >= disk::ImageId::drop(id.name, job, id.window);
    if (item.outcome != Outcome::kDone || item.request.verb != ImageRequest::Verb::kCheck ||
        item.is_dropped)
      return;
    item.outcome = batch.attempt([&] {
      if (image == nullptr || image->is_drop() || (id.serial != 0 && image->id < id))
        throw disk::FileError(files.path_of(id.file()), ENOENT);
      disk::PackCheck(files).require(*image);
    });
  }

  std::optional<disk::Entry> listed(const disk::Catalog* catalog, const Name& name) const {
    const disk::Entry* entry =
        catalog == nullptr ? nullptr : catalog->to_restore(name, job, shared.restore_before);
    return entry == nullptr ? std::nullopt : std::optional(*entry);
  }

  // A save whose file goes meanwhile is taken back. The last one's files have not been swept yet.
  void commit(Batch& batch) {
    writer.open();
    std::vector<Item*> changing;
    disk::PackCheck before(files);
    for (Item& item : batch.items) {
      if (!item.entry && item.request.verb != Request::Verb::kDrop) continue;
      // An expelled registrar may not know that its successor has saved.
      const SaveId date = item.entry ? item.entry->save : SaveId{job, item.request.serial};
      if (const auto last = listed(writer.catalog(), item.name); last && last->save > date)
        item.outcome = Outcome::kFileError;
      check(before, item, batch);
      if (item.outcome == Outcome::kDone) changing.push_back(&item);
    }
    check_images(before, batch);
    const disk::Catalog last = writer.catalog() != nullptr ? *writer.catalog() : disk::Catalog{};
    const auto commit_changes = [&] {
      std::vector<CatalogWriter::Change> changes;
      changes.reserve(changing.size());
      for (const Item* item : changing) changes.push_back({item->name, item->entry});
      disk::Catalog next = last;
      for (const ImageItem& item : batch.images) {
        if (item.outcome == Outcome::kDone && item.request.verb >= ImageRequest::Verb::kAdd)
          next.add(item.image);
      }
      writer.commit_to(std::move(next), changes,
                       std::ranges::any_of(batch.images, [](const ImageItem& item) {
                         return item.request.verb == ImageRequest::Verb::kTry;
                       }));
    };
    commit_changes();
    disk::PackCheck after(files);
    for (Item* item : changing) check(after, *item, batch);
    const auto is_gone = [](const Item* item) { return item->outcome != Outcome::kDone; };
    if (std::erase_if(changing, is_gone) + check_images(after, batch) > 0) commit_changes();
  }

  // Returns how many more of the new ones are gone.
  std::size_t check_images(disk::PackCheck& check, Batch& batch) const {
    std::size_t gone = 0;
    for (ImageItem& item : batch.images) {
      if (item.request.verb != ImageRequest::Verb::kAdd || item.outcome != Outcome::kDone) continue;
      const disk::ListedImage* last =
          writer.catalog() != nullptr ? writer.catalog()->find_image(item.image.id.name) : nullptr;
      if (last != nullptr && last->id > item.image.id) continue;  // so it may have been swept
      item.outcome = batch.attempt([&] { check.require(item.image); });
      gone += item.outcome != Outcome::kDone ? 1 : 0;
    }
    return gone;
  }

  static void check(disk::PackCheck& packs, Item& item, Batch& batch) {
    if (!item.entry) return;
    const Outcome outcome = batch.attempt([&] { packs.require(*item.entry); });
    if (outcome == Outcome::kDone) return;
    item.outcome = outcome;
    batch.lacks_pack = true;
  }

  // Names share packs, so the registrars of others must hear of it too.
  void add_damaged(const disk::Catalog& catalog, disk::PackCheck& packs, Batch& batch) const {
    for (const auto& [name, saves] : catalog.entries) {
      Item item{name, {.serial = Reply::kUnasked}, listed(&catalog, name)};
      check(packs, item, batch);
      if (item.outcome != Outcome::kDone) batch.items.push_back(std::move(item));
    }
  }

  void sweep(Batch& batch) {
    spent.merge(batch.spent);
    const auto is_spent = [&](const PackId& pack) {
      return spent.erase(pack) != 0 ||
             (batch.failed.contains(pack.source - 1) && !batch.assembling.contains(pack));
    };
    batch.attempt([&] { writer.sweep(is_spent); });
    if (!batch.images.empty()) batch.attempt([&] { writer.sweep_images(spent_images); });
  }

  Disk& shared;
  disk::Files& files;
  std::uint32_t job;
  CatalogWriter writer;
  std::set<PackId> spent;
  std::set<disk::ImageId> spent_images;
  std::atomic<bool> has_resigned = false;
};

Cataloguer::Cataloguer(Post& post, std::uint32_t term)
    : post_(post),
      books_(new Books{*post.disk, post.disk->files, post.disk->job,
                       CatalogWriter(post.disk->files, {post.disk->job, term},
                                     post.disk->owner_file, post.disk->keep)}) {
  if (post.disk->members != nullptr) post.disk->members->await_catalog();
  start_batch();
}

// Whatever a registrar asks ends what it had asked before, unless that is complete.
bool Cataloguer::supersedes(const Name& name, Serial serial) {
  Serial& latest = latest_[name];
  if (serial <= latest) return false;
  latest = serial;
  assembling_.erase(name);
  return true;
}

void Cataloguer::receive(const Name& name, const Request& request) {
  if (!supersedes(name, request.serial)) return;
  waiting_.push_back({name, request});
  start_batch();
}

void Cataloguer::receive(StoreId from, const Name& name, const ImageRequest& request) {
  if (name.text().empty() || request.use >= wire::MirrorUse::kAny) return;
  disk::ImageId id{std::string(name.text()), post_.disk->job, request.window, request.serial,
                   request.use};
  if (request.verb == ImageRequest::Verb::kDrop)
    id = disk::ImageId::drop(id.name, id.job, id.window);
  waiting_images_.push_back({from, name, request, {id, request.bytes}});
  start_batch();
}

// A save that has failed also waits for all its parts, so its packs are gone when it is tried
// again.
void Cataloguer::receive(const Name& name, const Part& part) {
  const bool ends_pack =
      --unheard_parts_.try_emplace(part.location.pack, part.parts_in_pack).first->second == 0;
  if (part.segments <= post_.layout.ranks() && supersedes(name, part.serial)) {
    const disk::Entry entry{part.save, part.step, 0, std::vector<disk::Location>(part.segments)};
    assembling_[name] = {{name, {.serial = part.serial}, entry}, part.segments};
  }
  const auto found = assembling_.find(name);
  if (found == assembling_.end() || part.serial != latest_[name]) {
    if (ends_pack) start_batch();
    return;
  }
  auto& [item, missing] = found->second;
  if (part.outcome != Outcome::kDone || part.segment >= item.entry->segments.size()) {
    item.outcome = part.outcome == Outcome::kDone ? Outcome::kFault : part.outcome;
  } else {
    item.entry->segments[part.segment] = part.location;
  }
  if (--missing > 0) return;
  if (item.outcome != Outcome::kDone) item.entry.reset();
  waiting_.push_back(std::move(item));
  assembling_.erase(found);
  start_batch();
}

void Cataloguer::start_batch() {
  is_batch_due_ = busy_;
  if (post_.failed(post_.self) || std::exchange(busy_, true)) return;
  const auto batch = std::make_shared<Batch>(Batch{.items = std::exchange(waiting_, {}),
                                                   .images = std::exchange(waiting_images_, {}),
                                                   .failed = post_.layout.failed_machines()});
  for (const auto& [name, assembly] : assembling_) {
    for (const auto& segment : assembly.item.entry->segments)
      batch->assembling.insert(segment.pack);
  }
  std::erase_if(unheard_parts_, [&](const auto& each) {
    const auto& [pack, parts] = each;
    if (parts > 0 || batch->assembling.contains(pack))
      return batch->failed.contains(pack.source - 1);
    batch->spent.insert(pack);
    return true;
  });
  run(batch);
}

// What it has catalogued may be replaced, and must not be missed at the job's end.
void Cataloguer::resign() {
  books_->has_resigned = true;
  post_.disk->run(post_.host, [&shared = *post_.disk]() -> std::function<void()> {
    const std::lock_guard lock(shared.catalog_mutex);
    shared.catalogued = {};
    if (shared.members != nullptr) shared.members->note_catalog(nullptr);
    return [] {};
  });
}

bool Cataloguer::has_stale_saves() const {
  return post_.disk->members != nullptr && post_.disk->members->has_stale();
}

bool Cataloguer::wants_tick() const { return held_back_ != nullptr || has_stale_saves(); }

void Cataloguer::tick() {
  if (!busy_ && post_.now >= tidy_at_ && has_stale_saves()) {
    tidy_at_ = post_.now + kTidyEvery;
    start_batch();
  }
  if (held_back_ && !books_->has_resigned && post_.host.is_settled(question_))
    run(std::exchange(held_back_, nullptr));
}

void Cataloguer::run(const std::shared_ptr<Batch>& batch) {
  post_.disk->run(post_.host, [this, books = books_, batch]() -> std::function<void()> {
    // If this machine is still a member afterwards, any successor will find the new one.
    if (books->writer.lacks_subfolder()) {
      batch->attempt([&] { books->writer.make_subfolder(); });
      if (!books->writer.lacks_subfolder()) {
        return [this, batch] {
          held_back_ = batch;
          question_ = post_.host.question_membership();
          tick();
        };
      }
    }
    books->work(*batch);
    return [this, batch] { finish(*batch); };
  });
}

void Cataloguer::finish(const Batch& batch) {
  // This machine has been expelled. Registrars will hear of that, and ask its successor.
  if (batch.right == CatalogWriter::Right::kPassedOnInJob || books_->has_resigned) return;
  for (const std::string& warning : batch.warnings)
    post_.host.checkpoint_event({.trouble = warning});
  if (std::exchange(trouble_, batch.trouble) != batch.trouble && !batch.trouble.empty()) {
    post_.host.checkpoint_event({.trouble = batch.trouble});
  }
  for (const Item& item : batch.items) reply(item, batch.has_catalog);
  for (const ImageItem& item : batch.images) {
    if (post_.failed(item.from)) continue;
    post_.send(item.from, item.name,
               ImageReply{item.request.number, item.outcome, item.is_dropped});
  }
  busy_ = false;
  if (is_batch_due_) start_batch();
}

void Cataloguer::reply(const Item& item, bool is_known) {
  Reply note{.serial = item.request.serial, .outcome = item.outcome, .is_known = is_known};
  std::span<const disk::Location> rest;
  if (item.entry) {
    note.save = item.entry->save;
    note.step = item.entry->step;
    if (item.request.verb == Request::Verb::kLookUp) rest = item.entry->segments;
  }
  do {
    const Bytes part = std::as_bytes(rest.first(std::min(rest.size(), kLocationsAtOnce)));
    rest = rest.subspan(part.size() / sizeof(disk::Location));
    note.more = rest.size();
    std::ranges::copy(part, post_.send(post_.registrar(item.name), item.name, note, part.size()));
  } while (!rest.empty());
}

}  // namespace tidelock::protocol::checkpoint
