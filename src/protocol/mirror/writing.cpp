// How a window's host reads its image from the checkpoint folder, and writes new ones.
#include "protocol/checkpoint/disk.hpp"
#include "protocol/mirror/sequencer.hpp"

namespace tidelock::protocol::mirror {

using What = Entry::What;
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
  if (!around_.host.has_folder() || state_.awaits_image()) return;
  if (!state_.is_unwritten()) write_at_ = around_.now + timing::kWriteWindowEvery;
  const Urgency urgency = around_.host.urgency();
  const bool is_due =
      state_.is_unwritten() && (around_.now >= write_at_ || urgency == Urgency::kLast ||
                                (urgency == Urgency::kSoon && !has_failed_to_write_));
  if (!write_ && (is_due || state_.syncs() > 0) && around_.images.is_open()) {
    write_at_ = around_.now + timing::kWriteWindowEvery;
    write_ = {{state_.changes(), state_.syncs()}, last_, urgency == Urgency::kLast};
    if (state_.is_unwritten()) write_->image = around_.images.hold(state_.make_image(name_));
    awaited_batch_ = last_;
  }
  if (!write_ || write_->batch > replica_.committed() || std::exchange(write_->has_begun, true))
    return;
  if (!write_->image) return end_write(nullptr);
  const ImageId id{name_, 0, reign_, write_->batch, use_};
  on_disk(
      [id, image = write_->image](const Folder& folder) { folder.write(id, std::move(*image)); },
      [this](const disk::FileError* error) { end_write(error); });
}

// The last write of a job is not tried again, and fails the job.
void Sequencer::end_write(const disk::FileError* error) {
  const Write write = *std::exchange(write_, std::nullopt);
  Written written = write.covers;
  written.outcome = error == nullptr ? MirrorOutcome::kDone : outcome_of(*error);
  written.settles = error == nullptr || write.is_last;
  if (!std::exchange(has_failed_to_write_, error != nullptr) && error != nullptr)
    around_.host.checkpoint_event({.trouble = error->what()});
  if (error != nullptr && write.is_last) {
    around_.host.checkpoint_event(
        {.name = name_, .left_unwritten = true, .holders = std::vector<MachineId>()});
  }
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

MirrorOutcome outcome_of(const disk::FileError& error) {
  return checkpoint::outcome_of(error) == wire::CheckpointOutcome::kNoSpace
             ? MirrorOutcome::kNoSpace
             : MirrorOutcome::kFileError;
}

}  // namespace tidelock::protocol::mirror
