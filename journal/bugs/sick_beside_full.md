# A sick host hid behind its peer's full path

**Found by** a tester (a model) of [the fix for full links](full_link.md), which had caused the first half. A lock holder lost 60% of its packets while two others filled its target's link, and it still had the lock after 300 s. Where a complaint was made, the healthy full host was expelled, as it had been before that fix.

Any byte renewed the excuse. And a full host fails its trials as a sick one does, so the later host in the list went.

Since `2fbccabf`, a machine that relies on a peer's full path must keep passing trials with others, and a full machine yields only to the best grade. That costs up to eight handshakes for each neighbour every 4 s while such a link is late. A fixed cap on the excuse was rejected, since healthy links behind a full path are late for as long as the work lasts.

The tests are `cases/links/sick_holder lossy` and `cases/links/full_blamed`. The sick host went after 13 to 20 s in 24 of 24 runs.
