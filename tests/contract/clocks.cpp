// Clocks that stand still.
#include "stage.hpp"

using namespace test;

// The holder's request is lost, and TCP sends it again long after the holder has given up. The
// target has slept in between, so by its own clock the lease still runs.
CASE(abandoned_write_does_not_land_after_a_pause_of_the_clock) {
  StagedWindow window;
  if (me == holder) {
    CHECK_MPI(window.write_epoch(kTarget, 1, 1));  // which starts a lease
    cue("mute");
    await("muted");
    CHECK_CLASS(window.write_epoch(kTarget, 0, 1), MPIX_ERR_UNREACHABLE);
    cue("abandoned");
  } else if (me == next) {
    await("muted");
    inject(kTarget, "freeze");
    sleep_for(3.5);  // the preloaded clock skips only a gap of over 3 s
    sleep_for(await("abandoned") + kQuiet - now());
    wake(kTarget, "freeze");
    while (window.write_epoch(kTarget, 0, 2) != MPI_SUCCESS) sleep_for(0.005);
    cue("resume");
    sleep_for(await("resumed") + 1.2 - now());  // for which the old write must not land
    wake(holder, "isolate");
    take_over(window);
    CHECK_EQ(window.read(kTarget, 0), 2);
    CHECK_MPI(window.unlock(kTarget));
  }
}
