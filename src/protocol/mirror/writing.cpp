// How a window's host reads its image from the checkpoint folder, and writes new ones. As with a
// checkpoint's packs, one counts only once the cataloguer has listed it.
#include "protocol/checkpoint/disk.hpp"
#include "protocol/mirror/sequencer.hpp"

namespace tidelock::protocol::mirror {

using What = Entry::What;
using Verb = ImageRequest::Verb;
using wire::MirrorOutcome;

// The image goes through the log, so a host that takes over midway just begins again.
void Sequencer::read_image() {
  const auto file = std::make_shared<std::vector<std::byte>>();
  on_disk([file, name = name_](const Folder& folder) { *file = folder.read(name); },
          [this, file](const disk::FileError* error) {
            if (error != nullptr) {
              around_.host.checkpoint_event({.name = name_, .trouble = error->what()});
              is_unreadable_ = true;
              return;
            }
            append({What::kImageBegins});
            for (Bytes rest = *file; !rest.empty();) {
              const Bytes part =
                  rest.first(std::min<std::size_t>(rest.size(), wire::kFragmentBytes));
              append({What::kImagePart}, part);
              rest = rest.subspan(part.size());
            }
            append({What::kImageEnds});
            for (const auto& [from, body] : std::exchange(early_, {})) receive(from, body);
          });
}

// An image is taken at once, and written when all that it has is committed.
void Sequencer::follow_writes() {
  if (!around_.host.has_folder() || state_.awaits_image() || is_dropped_) return;
  if (!write_at_) write_at_ = around_.now + timing::kWriteWindowEvery;
  if (!state_.is_unwritten()) write_at_.reset();
  const Urgency urgency = around_.host.urgency();
  const bool is_due =
      state_.is_unwritten() && (around_.now >= *write_at_ || urgency == Urgency::kLast ||
                                (urgency == Urgency::kSoon && !has_failed_to_write_));
  if (!write_ && (is_due || state_.syncs() > 0) && around_.images.is_open()) {
    write_at_ = around_.now + timing::kWriteWindowEvery;
    write_ = {{state_.changes(), state_.time(), state_.syncs()}, last_, urgency == Urgency::kLast};
    write_->covers.serial = state_.is_unwritten() ? last_ : state_.last_image();
    if (state_.is_unwritten()) write_->image = around_.images.hold(state_.make_image(name_));
    awaited_batch_ = last_;
  }
  if (!write_ || write_->batch > replica_.committed() || std::exchange(write_->has_begun, true))
    return;
  if (!write_->image) return catalog_write(Verb::kCheck, 0);
  // Committed batches are in one order, whoever the host was.
  const ImageId id{name_, 0, number_in_catalog(id_), write_->batch, use_};
  const auto bytes = std::make_shared<std::uint64_t>();
  on_disk([id, bytes, image = std::move(write_->image)](
              const Folder& folder) { *bytes = folder.write(id, std::move(*image)); },
          [this, bytes](const disk::FileError* error) {
            if (error == nullptr) return catalog_write(Verb::kAdd, *bytes);
            if (!has_failed_to_write_) around_.host.checkpoint_event({.trouble = error->what()});
            end_write(outcome_of(*error));
          });
}

void Sequencer::catalog_write(Verb verb, std::uint64_t bytes) {
  ask_cataloguer({.verb = verb, .serial = write_->covers.serial, .bytes = bytes},
                 [this, verb](const ImageReply& reply) {
                   if (reply.outcome == checkpoint::Outcome::kAbandoned) {
                     write_->covers.syncs = 0;  // they wait for the next attempt
                     write_at_ = around_.now;
                     return log_write({});
                   }
                   if (verb == Verb::kCheck && reply.outcome == checkpoint::Outcome::kFileError)
                     write_->covers.effect = Written::Effect::kUndoes;
                   end_write(outcome_of(reply.outcome));
                 });
}

void Sequencer::look_for_drop() {
  if (!around_.host.has_folder()) return;
  ask_cataloguer({.verb = Verb::kLook}, [this](const ImageReply& reply) {
    if (reply.outcome == checkpoint::Outcome::kAbandoned) look_for_drop();
  });
}

// The last write of a job is not tried again, and fails the job.
void Sequencer::end_write(MirrorOutcome outcome) {
  has_failed_to_write_ = outcome != MirrorOutcome::kDone;
  if (!has_failed_to_write_) {
    write_->covers.effect = Written::Effect::kSettles;
  } else if (write_->is_last && state_.is_unwritten()) {
    write_->covers.effect = Written::Effect::kGivesUp;
    around_.host.checkpoint_event(
        {.name = name_, .left_unwritten = true, .holders = std::vector<MachineId>()});
  }
  log_write(outcome);
}

// The entry also gives the next image a later batch, and so another name.
void Sequencer::log_write(MirrorOutcome outcome) {
  Written written = std::exchange(write_, std::nullopt)->covers;
  written.outcome = outcome;
  append({What::kWritten}, wire::bytes_of(written));
  awaited_batch_ = last_;
}

void Sequencer::on_disk(DiskTask task, DiskResult then) {
  around_.host.on_disk(std::move(task), [this, life = std::weak_ptr(life_),
                                         then = std::move(then)](const disk::FileError* error) {
    if (life.expired()) return;
    then(error);
    around_.wake(id_);
  });
}

void Sequencer::ask_cataloguer(ImageRequest request, CatalogResult then) {
  request.use = use_;
  request.window = number_in_catalog(id_);
  around_.host.ask_cataloguer(
      name_, request,
      [this, life = std::weak_ptr(life_), then = std::move(then)](const ImageReply& reply) {
        if (life.expired()) return;
        is_dropped_ |= reply.is_dropped != 0;
        if (!is_dropped_) then(reply);
        around_.wake(id_);
      });
}

MirrorOutcome outcome_of(checkpoint::Outcome of_disk) {
  return of_disk == checkpoint::Outcome::kDone      ? MirrorOutcome::kDone
         : of_disk == checkpoint::Outcome::kNoSpace ? MirrorOutcome::kNoSpace
                                                    : MirrorOutcome::kFileError;
}

MirrorOutcome outcome_of(const disk::FileError& error) {
  return outcome_of(checkpoint::outcome_of(error));
}

}  // namespace tidelock::protocol::mirror
