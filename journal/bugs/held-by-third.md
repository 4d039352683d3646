# One machine's pause held up a rank's operations to the others

**Found by** a tester of epochs (a model).

**How it showed.** A flush to a healthy machine took 0.9 s.

**Cause.** An outbox is one queue, and it stopped at the first record for a congested link until that link counted as stalled.

**Fix.** Records for a link on which nothing was acknowledged for a tick are set aside in the engine. They keep their order, and their rank's place in that link's line.

**Other ways.** Letting such a link queue more would also do it on a slow path, whose backlog would then delay reclaims.

**Cost.** A copy, and up to 8 MiB for each engine. Beyond that, ranks wait as they did.

**Tests.** `epochs/held_by_third`.
