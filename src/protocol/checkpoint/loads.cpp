// How a registrar has a checkpoint brought in from the folder, one copy of each segment. As in a
// save, that goes to the member's own store, or to any other machine if memory is short there.
#include "protocol/checkpoint/disk.hpp"
#include "protocol/checkpoint/registrar.hpp"

namespace tidelock::protocol::checkpoint {

void Registrar::look_up() {
  ask(Request::Verb::kLookUp);
  phase_ = Phase::kAsking;
}

// The segments become a checkpoint in memory, from which the restore then goes on as any other.
void Registrar::start_load(const Reply& reply, const std::vector<disk::Location>& locations) {
  if (reply.is_known == 0) return conclude(serving_, Outcome::kFileError);
  if (locations.empty()) return conclude_missing();
  // The cataloguer may have moved a segment while it was being read.
  if (!unreadable_.empty() && locations == loading_) {
    for (const auto& [pack, code] : unreadable_) {
      const disk::FileError error(post_.disk->files.path_of(name_of(pack)), code);
      post_.host.checkpoint_event(
          {.name = std::string(name_.text()), .step = reply.step, .trouble = error.what()});
    }
    return conclude(serving_, Outcome::kFileError);
  }
  Call& call = calls_.at(serving_);
  const auto size = [&](std::size_t i) { return static_cast<std::int64_t>(locations[i].size); };
  if (!fits(call, size, locations.size())) return;
  start_round(Phase::kLoading);
  loading_ = locations;
  unreadable_.clear();
  full_.clear();
  had_rival_ = has_one_copy_ = false;
  is_modest_ = true;
  next_ = {.step = reply.step, .saved_at = post_.now, .save = reply.save, .edition = round_};
  for (std::size_t i = 0; i < locations.size(); ++i) next_.segments.push_back({size(i)});
}

// The machines that are away, except those which the call cannot do without.
std::set<MachineId> Registrar::shunned_by_load() const {
  std::set<MachineId> shunned = away_;
  for (const auto& [i, member] : calls_.at(serving_).members) shunned.erase(member.store.machine);
  return shunned;
}

void Registrar::load_elsewhere() {
  const std::set<MachineId> shunned = shunned_by_load();
  for (std::uint32_t i = 0; i < next_.segments.size(); ++i) {
    Copy& copy = next_.segments[i].copies[0];
    if (copy.serial == 0 || !shunned.contains(copy.store.machine)) continue;
    awaited_.erase({copy.store, i});
    copy = {};
  }
}

// One that is not `passed_over`. A read brings it all in, for the reads that follow.
std::optional<StoreId> Registrar::loader_of(std::uint32_t segment,
                                            const std::set<MachineId>& passed_over) const {
  const Call& call = calls_.at(serving_);
  const Member& member = call.members.at(call.task == Task::kRead ? 0 : segment);
  const bool is_open = !passed_over.contains(member.store.machine);
  if (is_open && (call.task != Task::kRead || member.excerpt.segment == segment))
    return member.store;
  const auto other = post_.layout.draw_partner(name_, member.store, segment, passed_over);
  return other || !is_open ? other : member.store;
}

// A modest load claims all that its segment could take, and leaves room for the ranks to fill their
// arrays. Once every machine has refused that, loads just try. They then go one at a time on each
// machine, or they would fail together.
void Registrar::continue_load() {
  if (!unreadable_.empty()) return look_up();
  start_round(Phase::kLoading);
  std::set<MachineId> closed = full_;
  closed.merge(shunned_by_load());
  std::set<MachineId> busy;
  bool is_whole = true;
  for (std::uint32_t i = 0; i < next_.segments.size(); ++i) {
    Copy& copy = next_.segments[i].copies[0];
    if (copy.survives(post_)) continue;
    is_whole = false;
    copy = {};
    const auto store = loader_of(i, closed);
    if (!store && !std::exchange(is_modest_, false)) return lack_memory();
    if (!store) return full_.clear();
    if (!is_modest_ && !busy.insert(store->machine).second) continue;
    copy = {round_, *store};
    order(*store, {.verb = Order::Verb::kLoad, .segment = i, .size = next_.segments[i].size},
          wire::bytes_of(loading_[i]));
  }
  if (is_whole) finish_load();
}

void Registrar::note_refused_load(StoreId store, const Answer& answer) {
  full_.insert(store.machine);
  had_rival_ |= answer.shortage == Shortage::kBesideRivals;
  next_.segments[answer.segment].copies[0] = {};
}

void Registrar::finish_load() {
  written_ = next_.save;
  last_written_ = {next_.step, next_.saved_at};
  commit(std::exchange(next_, {}));
  full_.clear();
  is_fresh_from_disk_ = true;
  review_at_ = post_.now;
  phase_ = Phase::kChecking;
}

}  // namespace tidelock::protocol::checkpoint
