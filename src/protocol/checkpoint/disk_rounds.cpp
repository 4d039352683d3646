// What a registrar does about the checkpoint folder. It has one request to the cataloguer under way
// at a time. Only a drop, and a restore that finds nothing in memory, make other calls wait for it.
#include "protocol/checkpoint/registrar.hpp"

#include "protocol/checkpoint/disk.hpp"

namespace tidelock::protocol::checkpoint {

using Verb = Order::Verb;

OnDisk Registrar::on_disk() const {
  if (post_.disk == nullptr) return OnDisk::kNo;
  return list_.save && !is_unwritten() && !post_.disk->gave_up ? OnDisk::kYes : OnDisk::kMaybe;
}

// Before any record that tells of the change, so that no job ends between the two.
void Registrar::count_unwritten() {
  if (post_.disk == nullptr || (!std::exchange(counted_, is_unwritten()) && !counted_)) return;
  if (!counted_) return post_.disk->unwritten.clear(this);
  post_.disk->unwritten.note(
      this, {.name = std::string(name_.text()), .step = list_.step, .is_told_here = leading_});
}

// Whoever holds a part of a save keeps the job from ending until that is written or replaced.
SaveId Registrar::awaited_by(StoreId store, const Order& order) {
  if (phase_ == Phase::kSaving) return next_.save;
  if (!is_unwritten()) return {};
  if (list_.lost) former_holders_.emplace(store, order.segment);
  return list_.lost || order.keep != 0 || order.verb != Verb::kSettle ? list_.save : SaveId{};
}

void Registrar::set_written(SaveId save) {
  const bool was_unwritten = is_unwritten();
  written_ = save;
  if (is_unwritten() == was_unwritten) return;
  replicate();
  if (!was_unwritten) return;
  update_notices();
  std::set<Holder> told = std::exchange(former_holders_, {});
  told.merge(holders());
  for (const auto& [store, segment] : told) {
    if (!post_.failed(store))
      post_.send(store, name_, Written{list_.save, segment, post_.disk->gave_up});
  }
}

// Returns whether it has started a round.
bool Registrar::follow_up_on_disk() {
  if (post_.disk == nullptr || asked_) return false;
  const bool closing = post_.disk->closing;
  if (is_unwritten() && is_in_memory()) {
    // On the second, so that a machine writes the saves of many names together.
    if (!write_at_) {
      write_at_ = post_.now + timing::kWriteEvery - post_.host.shared_time() % timing::kWriteEvery;
    }
    const bool is_due = post_.now >= retry_at_ && (post_.now >= *write_at_ || post_.disk->hurried);
    if (!is_due && !closing && syncs_.empty()) return false;
    start_write();
    return true;
  }
  if (!syncs_.empty() || (is_unwritten() && closing)) ask(Request::Verb::kCheck);
  return false;
}

void Registrar::ask(Request::Verb verb) {
  asked_ = {
      {post_.next_serial(name_), verb, post_.cataloguer_term()}, list_.save, post_.disk->closing};
  post_.send(post_.cataloguer(asked_->request.term), name_, asked_->request);
}

void Registrar::start_write() {
  start_round(Phase::kIdle);
  write_at_.reset();
  asked_ = {
      {round_, Request::Verb::kCheck, post_.cataloguer_term()}, list_.save, post_.disk->closing};
  asked_->moment = {list_.step, list_.saved_at};
  asked_->follows_full_disk = std::exchange(found_disk_full_, false);
  Part part{.serial = round_,
            .save = list_.save,
            .step = list_.step,
            .segments = static_cast<std::uint32_t>(list_.segments.size()),
            .term = asked_->request.term};
  for (; part.segment < part.segments; ++part.segment) {
    const auto& [first, second] = list_.segments[part.segment].copies;
    const bool takes_second =
        !first.survives(post_) || (second.survives(post_) && post_.layout.is_away(first.store));
    const StoreId writer = (takes_second ? second : first).store;
    asked_->writers.insert(writer);
    order(writer,
          {.verb = syncs_.empty() ? Verb::kWrite : Verb::kWriteNow, .segment = part.segment},
          wire::bytes_of(part));
  }
}

bool Registrar::is_writing_at(MachineId machine) const {
  return asked_ && std::ranges::count(asked_->writers, machine, &StoreId::machine) > 0;
}

void Registrar::forget_request_to_the_failed() {
  if (!asked_ ||
      (asked_->request.term == post_.cataloguer_term() &&
       std::ranges::none_of(asked_->writers, [&](StoreId each) { return post_.failed(each); }))) {
    return;
  }
  asked_.reset();
  if (phase_ != Phase::kAsking) return;
  if (serving_ != 0) queue_.push_front(std::exchange(serving_, 0));
  phase_ = Phase::kIdle;
}

void Registrar::receive(StoreId /*from*/, const Reply& reply, Bytes locations) {
  if (reply.serial == Reply::kUnasked && leading_ && post_.disk != nullptr &&
      !post_.disk->gave_up && reply.save == written_) {
    set_written({});
  }
  if (!asked_ || reply.serial != asked_->request.serial) return;
  while (const auto location = wire::take<disk::Location>(locations)) {
    asked_->locations.push_back(*location);
  }
  if (reply.more != 0) return;
  const Asked asked = *std::exchange(asked_, std::nullopt);
  if (reply.outcome == Outcome::kDone) set_written(reply.save);
  if (reply.outcome == Outcome::kDone && !asked.writers.empty() && reply.save == asked.save)
    last_written_ = asked.moment;
  if (reply.outcome == Outcome::kFileError && asked.request.verb == Request::Verb::kCheck)
    set_written({});
  const bool failed = reply.outcome != Outcome::kDone || reply.save != asked.save;
  if (!asked.writers.empty()) retry_at_ = failed ? post_.now + timing::kWriteAgainAfter : Time{};
  if (failed && std::exchange(writes_first_, false)) review_at_ = post_.now;
  found_disk_full_ = !asked.writers.empty() && reply.outcome == Outcome::kNoSpace;
  // The packs of a write that was abandoned may have taken the room, and are gone now.
  if (found_disk_full_ && !asked.follows_full_disk) return;
  answer_syncs(asked, reply);
  if (asked.closing && is_unwritten() && (!is_in_memory() || (failed && !asked.writers.empty()))) {
    post_.host.checkpoint_event(
        {.name = std::string(name_.text()), .step = list_.step, .left_unwritten = true});
    post_.disk->gave_up = true;
    set_written(list_.save);
  }
  if (phase_ != Phase::kAsking) return;
  if (asked.request.verb == Request::Verb::kLookUp) return start_load(reply, asked.locations);
  finish_drop(reply.outcome);
}

void Registrar::finish_drop(Outcome outcome) {
  const Drop drop = std::exchange(dropping_, std::nullopt).value();
  if (outcome != Outcome::kDone) {
    // A successor that had not heard of this would carry out a drop that was said to have failed.
    replicate();
    refusal_ = outcome;
    phase_ = Phase::kRefusing;
    return;
  }
  if (drop.call != 0 && !post_.failed(drop.store)) drops_.emplace(drop.call, drop.store);
  last_written_ = {};
  commit({});
  phase_ = Phase::kDropping;
}

void Registrar::answer_syncs(const Asked& asked, const Reply& reply) {
  const bool is_durable = reply.outcome == Outcome::kDone && reply.save;
  for (const auto& [id, sync] : std::map(syncs_)) {
    const bool began_later = sync.since < asked.request.serial;
    if (is_durable && (reply.save == sync.save || (began_later && reply.save == asked.save))) {
      conclude(id, Outcome::kDone);
    } else if (began_later && reply.outcome != Outcome::kDone) {
      conclude(id, reply.outcome);
    } else if (began_later && !is_in_memory()) {
      // An earlier job's is as synced as can be. One that this job has lost unwritten is not. A
      // registrar far down the line may never have heard of such a one.
      const bool is_unsaved = list_.blank() && !post_.layout.may_have_lost_list(name_);
      conclude(id, is_durable && is_unsaved ? Outcome::kDone : Outcome::kMissing);
    }
  }
}

}  // namespace tidelock::protocol::checkpoint
