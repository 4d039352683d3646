#include "launch/machine/rank_meter.hpp"

#include <algorithm>

#include "base/proc.hpp"

namespace tidelock::launch {
namespace {

using wire::Use;

std::size_t index_of(Use use) { return std::min(static_cast<std::size_t>(use), wire::kUses - 1); }

// The kernel says how long the thread was ready without a core, but not when. A rank that yields
// between polls is ready too, although it waits for another rank. What then remains was taken from
// computing as far as that lasted longer than the thread ran, and otherwise from the ends of waits.
void set_apart_waits_for_core(Spent& spent, double running, double ready, double polled_in_vain) {
  const double plain = spent.computing + spent.waiting;
  if (plain <= 0) return;
  const double spun = std::clamp(running - (spent.total() - spent.waiting), 0.0, polled_in_vain);
  const double lacking = std::max(ready * plain / spent.total() - (polled_in_vain - spun), 0.0);
  const double from_computing = std::clamp(spent.computing - running, 0.0, lacking);
  const double from_waits = std::min(lacking - from_computing, spent.waiting);
  for (const Spent::Kind& kind : Spent::kWaits)
    spent.*kind.seconds *= from_waits > 0 ? 1 - from_waits / spent.waiting : 1;
  spent.computing -= from_computing;
  spent.waiting -= from_waits;
  spent.waiting_for_core = from_computing + from_waits;
}

}  // namespace

void RankMeter::follow(pid_t process) {
  process_ = process;
  folder_ = proc_folder(process);
  last_.thread = {};
  last_.on_core = {};
}

// The rank may be changing its account, or have written nonsense there. So no total ever falls, or
// rises faster than time passes.
RankMeter::Reading RankMeter::take_reading(const wire::TimeAccount& account, Time now) const {
  const auto bounded = [&](Time time) { return std::clamp(time, 0ns, now); };
  Reading next{.at = now,
               .polled_in_vain = bounded(account.polled_in_vain),
               .for_awaited = bounded(account.for_awaited),
               .steps = std::max(account.steps.load(), last_.steps),
               .thread = times_of_thread(folder_).value_or(last_.thread),
               .on_core = time_of_process(process_).value_or(last_.on_core)};
  const Time opened = bounded(account.opened_at);
  if (opened != Time{}) {
    for (std::size_t use = 0; use < wire::kUses; ++use)
      next.spent[use] = std::clamp(account.spent[use].load(), -now, now);
    const Use use = account.use;
    next.spent[index_of(use)] += now - bounded(account.since);
  }
  next.spent[index_of(is_replacement_ ? Use::kRecovering : Use::kComputing)] +=
      std::max((opened != Time{} ? opened : now) - began_, 0ns);
  for (std::size_t use = 0; use < wire::kUses; ++use)
    next.spent[use] =
        std::clamp(next.spent[use], last_.spent[use], std::max(now - began_, last_.spent[use]));
  return next;
}

RankMeter::Span RankMeter::read(const wire::TimeAccount& account, Time now) {
  const Reading before = std::exchange(last_, take_reading(account, now));
  const auto growth = [](Time from, Time to) { return to_seconds(std::max(to - from, 0ns)); };
  const auto in = [&](Use use) {
    return growth(before.spent[index_of(use)], last_.spent[index_of(use)]);
  };
  Spent spent{.computing = in(Use::kComputing),
              .saving = in(Use::kSaving),
              .recovering = in(Use::kRecovering),
              .for_messages = in(Use::kMessage),
              .in_collectives = in(Use::kCollective),
              .at_windows = in(Use::kLock) + in(Use::kAnswer)};
  spent.waiting =
      spent.for_messages + spent.in_collectives + spent.at_windows + in(Use::kOtherWait);
  set_apart_waits_for_core(spent, growth(before.thread.running, last_.thread.running),
                           growth(before.thread.ready, last_.thread.ready),
                           growth(before.polled_in_vain, last_.polled_in_vain));
  return {.length = now - before.at,
          .spent = spent,
          .awaited = account.awaited,
          .awaited_seconds = growth(before.for_awaited, last_.for_awaited),
          .steps = last_.steps - before.steps,
          .on_core = std::max(last_.on_core - before.on_core, 0ns)};
}

}  // namespace tidelock::launch
