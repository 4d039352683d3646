#include "protocol/intent/keepers.hpp"

namespace tidelock::protocol::intent {

using Step = wire::IntentRecord::Step;

void Keepers::handle(const wire::Record& record) {
  if (!record.body.empty()) return hear(record);
  const Buffer mail = host_.take_mail();
  Bytes rest = mail.view();
  while (const auto each = wire::take_record(rest)) hear(each);
}

void Keepers::hear(const wire::Record& record) {
  const wire::Header& header = record.header;
  Bytes rest = record.body;
  const auto body = wire::take<wire::IntentRecord>(rest);
  if (!body || (body->step <= Step::kQuestion && header.source != header.destination)) return;
  if (body->step == Step::kMembers) return add_members(header.source, *body, rest);
  const auto found = keepers_.find(body->window);
  if (found == keepers_.end()) return answer_without_window(header, *body);
  found->second.hear(header.source, *body);
  if (found->second.is_busy()) busy_.insert(body->window);
}

void Keepers::add_members(Rank rank, const wire::IntentRecord& record, Bytes ranks) {
  wire::IntentSlot* slot = host_.intent_slot(record.number);
  if (slot == nullptr) return;
  rank_ = rank;
  Keeper& keeper =
      keepers_.try_emplace(record.window, member_for(rank, record), *slot).first->second;
  keeper.add_members(ranks);
}

// A side that was cut off has freed it alone. So this rank holds nothing, and cannot arbitrate.
void Keepers::answer_without_window(const wire::Header& header,
                                    const wire::IntentRecord& record) const {
  Member self = member_for(header.destination, record);
  if (record.step == Step::kRecall) {
    self.send(header.source, {.step = Step::kStatus});
  } else if (record.step == Step::kPing && record.intent == wire::Intent::kAll) {
    self.send(header.source, {.number = record.number, .step = Step::kPong});
  } else if (record.step == Step::kPing || record.wanted != wire::Intent::kNone) {
    ++self.term;
    self.send(header.source, {.step = Step::kTerm});
  }
}

void Keepers::rank_changed(Rank rank, wire::Condition condition) {
  if (rank != rank_) return;
  if (condition == wire::Condition::kFailed) host_.note_loser(rank);
  for (auto& [window, keeper] : keepers_) keeper.set_condition(condition);
  tick();
}

void Keepers::withdraw(ContextId window) {
  const auto found = keepers_.find(window);
  if (found == keepers_.end()) return;
  found->second.leave();
  keepers_.erase(found);
  busy_.erase(window);
}

void Keepers::tick() {
  for (auto next = busy_.begin(); next != busy_.end();) {
    Keeper& keeper = keepers_.at(*next);
    keeper.tick();
    next = keeper.is_busy() ? std::next(next) : busy_.erase(next);
  }
}

}  // namespace tidelock::protocol::intent
