// How a far write is kept behind the epochs of windows that this server cannot compare with its
// own.
//
// From the first such write on, the machine's aliased windows take turns, and their gates take no
// lock and no write. A window needs the turn to grant a lock or to apply a write. With the turn it
// gets the dates of the others' uses, so its far writers are asked as holding.cpp says. It keeps
// the turn until they have answered or are overdue. A use is dated by its arrival, so one answer
// serves a whole line of windows.
//
// A call that makes an alias after that first write returns only once every server has marked it.
// So no alias is made and used between a server's check and its write.
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {

void Server::look_for_aliases() {
  for (auto& [key, target] : targets_) {
    if (!target.lost) target.memory->look_for_aliases();
  }
}

void Server::look_again() {
  std::shared_ptr<void> for_rank;
  for (auto& [key, target] : targets_) {
    if (!target.lost) target.memory->look_again(for_rank);
  }
}

// A report's flags depend on them, and a rank may have attached or mapped one unseen.
bool Server::knows_aliases(Target& target, Answer& answer) {
  if (target.ledger.reports().empty()) return true;
  Memory& memory = *target.memory;
  if (std::shared_ptr<void> for_rank; answer.look == 0) memory.look_again(for_rank);
  if (!memory.may_have_aliases() || memory.is_exposed_elsewhere()) return true;
  if (host_.aliases().were_looked_for(answer.look)) return true;
  defer(target);
  return false;
}

// Another rank may write to shared memory while it is detached here, and it may return at any time.
void Server::follow_detached(Target& target) {
  const Stretch offsets = target.memory->take_news_of_detached();
  if (offsets.empty()) return;
  shut_gate(target);
  target.ledger.lose_track(offsets);
  target.digests.spoil(target.memory->take_news_of_replaced());
}

void Server::mark_aliases() {
  for (auto& [key, target] : targets_) {
    if (target.is_aliased || !target.memory->is_exposed_elsewhere()) continue;
    shut_gate(target);
    target.is_aliased = true;
    if (target.lock.holding() > 0)
      host_.aliases().note_use(nullptr, kOwnMachine, host_.lease_time());
  }
}

// An alias may have come and gone before anybody watched.
void Server::date_unwatched_uses() {
  for (auto& [key, target] : targets_) {
    if (!target.lost && target.memory->may_have_aliases())
      target.released.note(kOwnMachine, host_.lease_time());
  }
}

bool Server::must_take_turns(Rank rank, ContextId window) {
  Target* target = find_target(rank, window);
  if (target == nullptr || !host_.aliases().are_wanted()) return false;
  target->memory->look_for_aliases();
  return target->memory->is_exposed_elsewhere();
}

bool Server::may_follow_aliases(Epoch& writer) {
  Target& target = *writer.target;
  const bool needs_them =
      writer.remote && writer.wanted_at != Time::max() && target.memory->may_have_aliases();
  return (!needs_them || host_.aliases().are_found()) && has_turn(target);
}

bool Server::ask_for_turn(Target& target) {
  if (!target.in_line.is_linked()) in_line_.push_back(target);
  target.has_turn = host_.aliases().ask(target, target.uses_of_aliases);
  target.has_turn ? target.released.cover(target.uses_of_aliases) : defer(target);
  return target.has_turn;
}

void Server::pass_turns_on() {
  const Time now = host_.lease_time();
  for (auto place = in_line_.begin(); place != in_line_.end();) {
    Target& target = *place++;
    const auto is_asked = [&](const Epoch& epoch) {
      return epoch.wanted_at < target.uses_of_aliases.latest_apart_from(epoch.source) &&
             !epoch.is_overdue(now);
    };
    if (!target.has_turn || std::ranges::any_of(target.unsure, is_asked) ||
        std::ranges::any_of(target.backed_up, is_asked)) {
      continue;
    }
    target.in_line.unlink();
    host_.aliases().pass_on(target);
  }
}

}  // namespace tidelock::protocol
