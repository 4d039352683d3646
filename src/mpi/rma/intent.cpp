#include "mpi/rma/intent.hpp"

#include <unordered_map>

#include "mpi/core/error.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/waiting.hpp"
#include "mpi/rma/access.hpp"

namespace tidelock::mpi::rma {
namespace {

using Step = wire::IntentRecord::Step;

struct Registry {
  std::unordered_map<ContextId, Intent*> intents;
  std::vector<std::uint32_t> free_slots;
  std::uint32_t slots = 0;
};
Registry& registry = *new Registry;

std::uint32_t take_slot() {
  if (registry.free_slots.empty()) {
    if (registry.slots == wire::IntentSlot::kCount) {
      throw Error(MPI_ERR_NO_MEM, "a rank can have at most {} windows", wire::IntentSlot::kCount);
    }
    registry.free_slots.reserve(std::bit_ceil(registry.slots + 1));  // so that a return cannot fail
    return registry.slots++;
  }
  const std::uint32_t slot = registry.free_slots.back();
  registry.free_slots.pop_back();
  return slot;
}

}  // namespace

Intent::Intent(ContextId window, const Group& members)
    : window_(window), slot_(take_slot()), user_(port::channel.mailbox->intents[slot_]) {
  constexpr int kPerRecord = wire::kFragmentBytes / sizeof(Rank);
  registry.intents[window] = this;
  const Rank me = port::channel.rank;
  for (int first = 0; first < members.size(); first += kPerRecord) {
    const int count = std::min(kPerRecord, members.size() - first);
    std::byte* place = wire::put(
        port::begin_record(wire::header_for<wire::IntentRecord>(me, me, count * sizeof(Rank))),
        wire::IntentRecord{.window = window, .number = slot_, .step = Step::kMembers});
    for (int i = 0; i < count; ++i) place = wire::put(place, members.job_rank(first + i));
    port::end_record();
  }
}

Intent::~Intent() {
  registry.intents.erase(window_);
  registry.free_slots.push_back(slot_);
}

void Intent::route(const wire::IntentNews& news) {
  using Of = wire::IntentNews::Of;
  const auto found = registry.intents.find(news.window);
  if (found == registry.intents.end()) return;
  Intent& intent = *found->second;
  if (news.of == Of::kOvertaking && intent.is_overtaken() &&
      Access::route_overtaking(news.window)) {
    intent.user_.stop_waiting();
  }
  if (news.of == Of::kAnswer) intent.answered_ = news.number;
  if (news.of >= Of::kAnswer && !intent.is_settled(news.number)) intent.settled_ = news.number;
}

void Intent::tell_engine() const {
  port::tell_engine(wire::IntentRecord{.window = window_, .step = Step::kLook});
}

void Intent::await_grant(const std::function<bool()>& is_in_vain) const {
  tell_engine();
  port::wait_until([&] { return user_.is_granted() || is_in_vain(); },
                   [] { return port::Awaited{port::Activity::kLock}; });
}

std::uint32_t Intent::ask(bool is_for_file) {
  port::tell_engine(wire::IntentRecord{.window = window_,
                                       .number = ++asked_,
                                       .step = Step::kQuestion,
                                       .intent = is_for_file ? kind() : wire::Intent::kNone});
  return asked_;
}

}  // namespace tidelock::mpi::rma
