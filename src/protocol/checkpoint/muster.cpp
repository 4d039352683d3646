#include "protocol/checkpoint/muster.hpp"

namespace tidelock::protocol::checkpoint {

void Muster::receive(MachineId from, const MusterNote& note, Time now) {
  if (note.is_call != 0) {
    call_ = {note, now};
  } else {
    reports_[from] = {note, now};
  }
}

bool Muster::is_summoned(Time now) {
  std::erase_if(reports_, [&](const auto& each) { return now - each.second.at > kLapsesAfter; });
  if (call_ && now - call_->at > kLapsesAfter) call_.reset();
  return wish_ == Wish::kSummon || (call_ && call_->note.summons != 0) ||
         std::ranges::any_of(reports_, [](const auto& each) { return each.second.note.summons; });
}

bool Muster::attends(Wish wish, Time now) {
  wish_ = wish;
  if (is_summoned(now) || wish == Wish::kJoin) {
    attends_since_ = attends_since_.value_or(now);
  } else {
    attends_since_.reset();
  }
  return attends_since_.has_value();
}

Muster::Mail Muster::look(MachineId self, std::span<const MachineId> machines, const Tally& own,
                          Time now) {
  tally_ = Tally::pending();
  if (!attends_since_ || machines.empty()) return {};
  const Tally unheard = now - *attends_since_ > kLapsesAfter ? Tally::unknown() : Tally::pending();
  tally_ = own;
  if (machines.front() != self) {
    tally_.merge(call_ ? call_->note.tally : unheard);
    return {{machines.front(), {.summons = wish_ == Wish::kSummon, .tally = own}}};
  }
  call_.reset();  // of a machine that was first before this one
  const auto others = machines.subspan(1);
  for (const MachineId machine : others) {
    const auto report = reports_.find(machine);
    tally_.merge(report != reports_.end() ? report->second.note.tally : unheard);
  }
  const MusterNote call{.is_call = 1, .summons = is_summoned(now), .tally = tally_};
  Mail mail;
  for (const MachineId machine : others) mail.emplace_back(machine, call);
  return mail;
}

}  // namespace tidelock::protocol::checkpoint
