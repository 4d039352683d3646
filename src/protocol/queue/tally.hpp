// How far a queue has come, from the bytes of its window.
#pragma once

#include <bit>

#include "protocol/observation.hpp"
#include "protocol/queue/layout.hpp"
#include "wire/record.hpp"

namespace tidelock::protocol::queue {

// Any rank can write anything there.
inline void count_tasks(Bytes window, MirrorSnapshot& tally) {
  Bytes rest = window;
  const Layout layout = Layout::of(wire::take<Header>(rest).value_or(Header{}));
  if (!layout.fits(0)) return;
  tally.tasks = layout.tasks;
  for (Task task = 0; task < layout.tasks; task += Masks::kTasks) {
    rest = window.subspan(std::min(layout.handed_out_mask(task), std::ssize(window)));
    const Masks masks = wire::take<Masks>(rest).value_or(Masks{});
    tally.done += std::popcount(masks.done);
    tally.begun += std::popcount(masks.handed_out & ~masks.done);
  }
}

}  // namespace tidelock::protocol::queue
