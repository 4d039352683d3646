// One machine's part in `tidelock stop --member` and `tidelock resume`.
#include "base/format.hpp"
#include "launch/ensemble/ensemble.hpp"

namespace tidelock::launch {

Json Ensemble::take_order(const Json& request) {
  const std::string name = request.at("member");
  const std::vector<ensemble::Member>& members = scheduler_->history().members;
  const auto member = std::ranges::find(members, name, &ensemble::Member::name);
  if (member == members.end() || !member->listed)
    return {{"error", formatted("the run has no member {}", name)}};
  const ensemble::MemberState state = member->state();
  if (state == ensemble::MemberState::kDone || state == ensemble::MemberState::kFailed) {
    return {{"error", formatted("member {} {}", name, member->failed ? "has failed" : "is done")}};
  }
  const protocol::AttemptId last{static_cast<std::uint32_t>(member - members.begin()),
                                 member->last_number()};
  const bool was_held = holds_.is_held(last.member);
  const std::string order = request.at("order");
  if (order == "stop") holds_.stop(last, state == ensemble::MemberState::kRunning);
  if (order == "spare") holds_.spare(last);
  if (order == "resume") holds_.resume(last);
  if (was_held != holds_.is_held(last.member) && scheduler_->is_leading()) {
    add_event(was_held ? "member_resumed" : "member_held",
              formatted("member {} is {}", name, was_held ? "resumed" : "held back"))["member"] =
        name;
  }
  return {{"was_held", was_held}};
}

Strings Ensemble::held_members() const {
  Strings names;
  const std::vector<ensemble::Member>& members = scheduler_->history().members;
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    if (is_held(index) && members[index].state() != ensemble::MemberState::kDone)
      names.push_back(members[index].name);
  }
  return names;
}

}  // namespace tidelock::launch
