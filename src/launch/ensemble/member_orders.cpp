// One machine's part in `tidelock stop --member` and `tidelock resume`.
#include "base/format.hpp"
#include "launch/ensemble/ensemble.hpp"

namespace tidelock::launch {

// A request with no order only asks for the last one.
Json Ensemble::take_order(const Json& request, engine::Engine& engine) {
  const std::string name = request.at("member");
  const std::vector<ensemble::Member>& members = scheduler_->history().members;
  const auto member = std::ranges::find(members, name, &ensemble::Member::name);
  if (member == members.end() || !member->listed)
    return {{"error", formatted("the run has no member {}", name)}};
  const auto index = static_cast<std::uint32_t>(member - members.begin());
  const ensemble::MemberState state = member->state();
  if (request.contains("order")) {
    member_ordered(index, request.at("order"));
    engine.announce_member_order(index, request.at("order"));
  } else if (state == ensemble::MemberState::kDone || state == ensemble::MemberState::kFailed) {
    return {{"error", formatted("member {} {}", name, member->failed ? "has failed" : "is done")}};
  }
  return {{"last_order", holds_.last_order(index)}};
}

void Ensemble::member_ordered(std::uint32_t member, std::uint32_t order) {
  if (member >= history().members.size()) return;
  const bool was_held = holds_.is_held(member);
  holds_.take(member, order);
  if (was_held == holds_.is_held(member) || !scheduler_->is_leading()) return;
  const std::string name = member_name(member);
  add_event(was_held ? "member_resumed" : "member_held",
            formatted("member {} is {}", name, was_held ? "resumed" : "held back"))["member"] =
      name;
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
