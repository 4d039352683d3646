// The way of records. calls.cpp has the names, and moves.cpp the placements.
#include "protocol/mirror/mirrors.hpp"

namespace tidelock::protocol::mirror {

Mirrors::Mirrors(const Directory& directory, MachineId self, Host& host, const Time& now)
    : directory_(directory),
      self_(self),
      host_(host),
      pings_(*this, machines_, now),
      around_{host,
              *this,
              machines_,
              images_,
              now,
              [this](Rank rank) {
                return host_.has_failed(rank) || (is_user(rank) && host_.is_dying(rank));
              },
              [this](Id id) { review(windows_[id]); }} {}

Mirrors::Window* Mirrors::find(std::string_view name) {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? nullptr : &windows_[found->second];
}

Mirrors::Window* Mirrors::find(Rank target) {
  const Id id = target - wire::kFirstMirror;
  return id < windows_.size() ? &windows_[id] : nullptr;
}

void Mirrors::mark(Window& window) {
  if (!std::exchange(window.is_due, true)) due_.push_back(window.id);
  if (window.rests_with) wake(window);
}

void Mirrors::wake(Window& window) {
  for (const MachineId machine :
       std::exchange(window.rests_with, std::nullopt).value_or(std::vector<MachineId>())) {
    if (--partners_at_rest_[machine] == 0) partners_at_rest_.erase(machine);
  }
  awake_.insert(window.id);
}

std::byte* Mirrors::space_for(MachineId to, const wire::Header& header) {
  if (to != self_) return host_.send(to, header);
  return wire::start_record(own_notes_.extend(wire::record_bytes(header.body_bytes)), header);
}

bool Mirrors::request(const wire::Record& record) {
  Window* window = find(record.header.destination);
  if (window == nullptr) return false;
  if (!window->is_held() || is_out_) return true;  // the rank is being told
  mark(*window);
  return window->sender && window->sender->take(record);
}

void Mirrors::user_changed(Rank rank, wire::Condition condition) {
  const auto used = used_by_.find(rank);
  if (used == used_by_.end()) return;
  const bool has_ended = condition == wire::Condition::kFailed;
  for (const Id id : used->second) {
    Window& window = windows_[id];
    if (!window.sender) continue;
    window.sender->say_of(rank, wire::OriginState{condition});
    if (has_ended) window.sender->users.erase(rank);
    mark(window);
  }
  if (!has_ended) return;
  used_by_.erase(used);
  have_wishes_changed_ |= std::erase_if(calls_, [&](const Call& c) { return c.rank == rank; }) > 0;
}

void Mirrors::receive(MachineId from, const wire::Record& note) {
  if (is_out_) return;
  const Note kind{note.header.destination};
  if (kind == Note::kPing || kind == Note::kPong) {
    is_review_due_ |= pings_.receive(from, kind);
    return;
  }
  if (note.header.source >= windows_.size()) return;
  Window& window = windows_[note.header.source];
  if (!window.is_held() || note.as<Reign>() != window.reign) return;
  mark(window);
  if (kind == Note::kAnswers) {
    if (window.sender) window.sender->receive(note.body);
  } else if (kind == Note::kRequests) {
    if (window.copy && window.copy->sequencer) window.copy->sequencer->receive(from, note.body);
  } else if (kind == Note::kDemand) {
    if (window.copy && window.copy->sequencer)
      window.copy->sequencer->receive(from, note.as<Demand>().value_or(Demand{}));
  } else if (kind == Note::kDismissal) {
    if (!window.is_held_by(self_)) drop_copy(window);
  } else {
    const auto piece = kind == Note::kPiece ? note.as<Piece>() : std::nullopt;
    if (!window.copy && piece && piece->offset == 0) make_copy(window);
    if (!window.copy) return;
    window.copy->replica.receive(from, kind, note.body);
    if (kind == Note::kHeld && !window.is_held_by(from) && !wishes_.contains(window.id))
      review(window);
  }
}

std::vector<MachineId> Mirrors::partners_of(const Window& window) const {
  if (!window.copy) return {};
  const std::vector<MachineId>& holders = window.placement.holders;
  if (holders.front() != self_) return {holders.front()};
  std::vector<MachineId> partners = window.copy->replica.recruits();
  partners.insert(partners.end(), holders.begin() + 1, holders.end());
  return partners;
}

void Mirrors::tick() {
  if (is_out_) return;
  if (failures_ && *failures_ != host_.failures()) {
    failures_.reset();
    for (const Id id : in_use_) {
      if (windows_[id].copy && windows_[id].copy->sequencer) wake(windows_[id]);
    }
  }
  for (const Id id : std::vector(awake_.begin(), awake_.end())) tick(windows_[id]);
  for (const auto& [machine, windows] : partners_at_rest_) pings_.watch(machine);
  is_review_due_ |= pings_.tick();
}

void Mirrors::tick(Window& window) {
  if (window.sender && window.sender->tick()) mark(window);
  std::vector<MachineId> partners = partners_of(window);
  for (const MachineId machine : partners) pings_.watch(machine);
  note_standing(window);
  if (window.deposed_at && around_.now - *window.deposed_at >= timing::kHarmless) {
    window.deposed_at.reset();
    review(window);
  }
  if (window.copy && window.copy->sequencer) {
    if (!failures_) failures_ = host_.failures();
    window.copy->sequencer->tick();
    if (!window.copy->replica.recruits().empty()) review(window);
    if (!window.copy->sequencer->is_at_rest()) mark(window);
  }
  if (window.is_due || window.deposed_at) return;
  for (const MachineId machine : partners) ++partners_at_rest_[machine];
  window.rests_with = std::move(partners);
  awake_.erase(window.id);
}

void Mirrors::flush() {
  if (std::exchange(is_review_due_, false)) {
    for (Window& window : windows_) review(window);
    have_wishes_changed_ = true;
  }
  if (is_out_) due_.clear();
  while (!due_.empty()) {
    for (const Id id : std::exchange(due_, {})) {
      Window& window = windows_[id];
      window.is_due = false;
      if (window.sender) window.sender->flush(directory_.machines());
      if (!window.copy) continue;
      // Before any answer leaves, or an end that followed it could find nothing to wait for.
      note_standing(window);
      window.copy->sequencer ? window.copy->sequencer->flush() : window.copy->replica.flush(false);
    }
    const Buffer notes = std::exchange(own_notes_, {});
    for (Bytes rest = notes.view(); const auto note = wire::take_record(rest);)
      receive(self_, note);
  }
  if (std::exchange(have_wishes_changed_, false)) send_wishes();
}

bool Mirrors::are_holders_gone(const Window& window) const {
  return std::ranges::all_of(window.placement.holders,
                             [this](MachineId id) { return is_final(machines_.state(id)); });
}

// Only its holders knew whether a window that is lost was written, so it counts as not.
void Mirrors::note_standing(Window& window) {
  if (!host_.has_folder()) return;
  Standing now;
  if (window.placement.fate == Placement::Fate::kLost) {
    now = {true, true, machines_.is_lowest_live(self_)};
  } else if (window.copy && window.copy->replica.is_unwritten()) {
    const std::vector<MachineId>& holders = window.placement.holders;
    const auto speaker = std::ranges::find_if(holders, [this](MachineId id) {
      return id == self_ || machines_.state(id) == MachineState::kLive;
    });
    now = {true, is_out_, speaker != holders.end() && *speaker == self_};
    const WindowState& state = window.copy->state;
    if (const Time since = state.unwritten_since(); since != window.unwritten_since.first)
      window.unwritten_since = {since, around_.now - (state.time() - since)};
  } else if (window.copy && window.copy->state.has_given_up()) {
    now = {true, true, false};  // its host has said so
  } else if (!is_out_) {
    now.is_unwritten = window.is_held() && are_holders_gone(window);  // until a placement says more
  }
  if (is_final(machines_.state(self_))) now = {};
  if (std::exchange(window.standing, now) == now) return;
  if (!now.is_unwritten) return host_.unwritten().clear(&window);
  host_.unwritten().note(&window, {.name = window.placement.name,
                                   .is_mirror = true,
                                   .is_lost = now.is_lost,
                                   .is_told_here = now.is_told_here});
}

void Mirrors::describe(Snapshot& snapshot) const {
  for (const Id id : in_use_) {
    const Window& window = windows_[id];
    if (!window.copy || !window.copy->sequencer || is_out_) continue;
    const Placement& now = window.placement;
    WindowState& state = window.copy->state;
    snapshot.mirrors.push_back(
        {now.name, now.use == number_of(wire::MirrorUse::kQueue), state.bytes().size(), now.holders,
         state.describe_lock(), state.is_unwritten(),
         state.is_unwritten() ? around_.now - window.unwritten_since.second : 0s});
  }
}

void Mirrors::for_each_copy(wire::MirrorUse use,
                            const std::function<void(const Placement&, Bytes)>& visit) const {
  for (const Id id : in_use_) {
    const Window& window = windows_[id];
    if (window.copy && window.is_held_by(self_) && window.placement.use == number_of(use))
      visit(window.placement, window.copy->state.bytes());
  }
}

}  // namespace tidelock::protocol::mirror
