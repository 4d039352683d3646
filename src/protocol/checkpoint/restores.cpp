// How a registrar has a checkpoint's bytes brought to the members of a restore or a read.
#include "protocol/checkpoint/registrar.hpp"

namespace tidelock::protocol::checkpoint {

using Verb = Order::Verb;

void Registrar::note_facts(Call& call) const {
  call.step = list_.step;
  call.facts.edition = list_.edition;
  call.facts.segments = static_cast<std::uint32_t>(list_.segments.size());
  call.facts.age_ns = (post_.now - list_.saved_at).count();
  call.facts.bytes = call.task == Task::kRead
                         ? list_.segments[call.members.at(0).excerpt.segment].size
                         : static_cast<std::int64_t>(list_.bytes());
}

// Concludes the call unless it suits a checkpoint with segments of those sizes.
bool Registrar::fits(Call& call, const std::function<std::int64_t(std::size_t)>& size,
                     std::size_t segments) {
  call.facts.segments = static_cast<std::uint32_t>(segments);
  const bool is_read = call.task == Task::kRead;
  bool fits = is_read ? call.members.at(0).excerpt.segment < segments : call.size == segments;
  for (const auto& [i, member] : call.members) {
    if (is_read || !fits || size(i) == member.size) continue;
    call.facts.misfit = i;
    fits = false;
  }
  if (!fits) conclude(serving_, Outcome::kWrongSize);
  return fits;
}

void Registrar::conclude_missing() {
  calls_.at(serving_).facts.is_lost = !list_.blank();
  conclude(serving_, Outcome::kMissing);
}

// No byte of a restore moves until every holder has shown that it is still there, or is known to
// have failed.
void Registrar::start_restore(Call& call) {
  const std::vector<Segment>& segments = list_.segments;
  if (post_.disk != nullptr && !is_in_memory()) return look_up();
  if (segments.empty()) return conclude_missing();
  const Serial edition = call.members.at(0).excerpt.edition;
  if (edition != 0 && edition != list_.edition) return conclude(serving_, Outcome::kReplaced);
  if (!fits(
          call, [&](std::size_t i) { return segments[i].size; }, segments.size()))
    return;
  const auto has_excerpt = [](const auto& each) { return each.second.excerpt.length > 0; };
  is_comparing_ = call.task == Task::kRestore && std::ranges::any_of(call.members, has_excerpt);
  want_segments(call);
  if (call.task == Task::kRestore) unsettle_all();
  settle(Phase::kFetching);
}

void Registrar::want_segments(const Call& call) {
  done_.assign(list_.segments.size(), call.task == Task::kRead);
  if (call.task == Task::kRead) done_[call.members.at(0).excerpt.segment] = false;
}

void Registrar::continue_restore() {
  Call& call = calls_.at(serving_);
  if (std::ranges::count(done_, false) == 0) {
    if (!std::exchange(is_comparing_, false)) {
      note_facts(call);
      return conclude(serving_, Outcome::kDone);
    }
    want_segments(call);
  }
  if (post_.disk != nullptr && !is_in_memory()) return look_up();
  if (list_.surviving(post_) == 0) return conclude_missing();
  start_round(Phase::kFetching);
  for (const auto& [i, member] : call.members) {
    const auto segment = call.task == Task::kRead ? member.excerpt.segment : i;
    if (done_[segment]) continue;
    done_[segment] = true;
    order_fetch(call, static_cast<std::uint32_t>(segment), member);
  }
}

void Registrar::order_fetch(const Call& call, std::uint32_t segment, const Member& member) {
  const auto& [size, copies] = list_.segments[segment];
  const auto merit = [&](const Copy& each) {
    return std::tuple(each.survives(post_), each.store.machine == member.store.machine,
                      post_.layout.is_prompt(each.store));
  };
  const Copy& copy = merit(copies[1]) > merit(copies[0]) ? copies[1] : copies[0];
  Stretch stretch{0, size};
  if (call.task == Task::kRead || is_comparing_) {
    stretch.begin = std::clamp<std::int64_t>(member.excerpt.offset, 0, size);
    stretch.end =
        stretch.begin + std::clamp<std::int64_t>(member.excerpt.length, 0, size - stretch.begin);
  }
  order(member.store, {.verb = is_comparing_ ? Verb::kCompare : Verb::kFetch,
                       .segment = segment,
                       .size = size,
                       .source_copy = copy.serial,
                       .source = copy.store,
                       .stretch = stretch});
}

}  // namespace tidelock::protocol::checkpoint
