// What a window's state keeps for the sake of the checkpoint folder, and its images.
//
// An image should have only saved writes. So while one rank holds the lock, the bytes that it has
// replaced since its last flush are kept. Where that is not enough, as among several writers, the
// image has the unsaved writes too, with the report that their holder's death would leave.
#include "data/strided.hpp"
#include "protocol/mirror/window_state.hpp"

namespace tidelock::protocol::mirror {

void WindowState::note_change() {
  if (changes_++ == changes_written_) unwritten_since_ = time_;
}

void WindowState::keep_old_bytes(std::span<const Run> runs) {
  note_change();
  const Epoch* holder = server_->sole_holder(target_, kContext);
  if (holder == nullptr || !holder->writer.last_is_open) {
    undo_.owner =
        holder != nullptr ? std::optional(std::pair(holder->origin, holder->id)) : std::nullopt;
    undo_.runs.clear();
    undo_.bytes.clear();
  }
  const auto bytes = static_cast<std::size_t>(packed_bytes(runs));
  if (undo_.bytes.size() + bytes + undo_.runs.size() * sizeof(Run) > 2 * wire::kLargestMirror)
    undo_ = {};
  if (!undo_.owner) return;
  undo_.runs.insert(undo_.runs.end(), runs.begin(), runs.end());
  gather(undo_.bytes.extend(bytes), bytes_.all().data(), runs);
}

// A copy of the state meets the end of the job.
Buffer WindowState::make_image(std::string_view name) {
  Buffer snapshot;
  write_snapshot(snapshot);
  WindowState last(target_, hold_limit_, {});
  last.read_snapshot(snapshot.view());
  const Epoch* holder = server_->sole_holder(target_, kContext);
  // The ledger could not forget that a write had rewritten a report's bytes.
  const bool undoes = holder != nullptr && holder->writer.last_is_open &&
                      undo_.owner == std::pair(holder->origin, holder->id) &&
                      holder->target->ledger.reports().empty();
  const std::byte* old = undo_.bytes.data() + undo_.bytes.size();
  for (auto run = undo_.runs.rbegin(); undoes && run != undo_.runs.rend(); ++run) {
    scatter(last.bytes_.all().data(), *run, old -= run->bytes());
  }
  return Image{.name = wire::CheckpointName::of(name),
               .size = bytes_.size(),
               .reports = last.server_->last_reports(target_, kContext, undoes),
               .extents = last.bytes_.extents()}
      .encode();
}

// Its host has checked it, and has let no request in.
void WindowState::load_image() {
  storage_.awaits_image = false;
  const Buffer file = std::exchange(incoming_, {});
  if (file.empty()) return note_change();  // it has been dropped meanwhile
  const Image image = Image::decode(file.view(), "");
  bytes_.grow(image.size);
  for (const auto& [offset, bytes] : image.extents) std::ranges::copy(bytes, &bytes_.all()[offset]);
  start_server();
  for (const KeptReport& report : image.reports) server_->take_report(target_, kContext, report);
}

void WindowState::note_written(const Written& written) {
  if (written.effect == Written::Effect::kUndoes) note_change();
  if (written.effect == Written::Effect::kSettles || written.effect == Written::Effect::kGivesUp) {
    has_given_up_ = written.effect == Written::Effect::kGivesUp;
    if (std::exchange(changes_written_, written.changes) != written.changes)
      unwritten_since_ = written.time;
    last_image_ = written.serial;
  }
  for (std::uint32_t left = written.syncs; left > 0; --left, syncs_.erase(syncs_.begin())) {
    const auto [rank, call] = syncs_.front();
    wire::put(send(wire::header_for<wire::MirrorResult>(target_, rank)),
              wire::MirrorResult{call, written.outcome});
  }
}

}  // namespace tidelock::protocol::mirror
