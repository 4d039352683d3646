# Puts landed in a revoked window

**Found by** testers of late writes and of the library (a model).

**How it showed.** With no fault, puts under way at a revocation overwrote a later saved write. A holder that was cut short also passed its lock on, and the next epoch read half an update with success.

**Cause.** A revocation reached only ranks, never the targets.

**Fix.** The engine ends the epochs of the window and removes its gates before it tells any rank. `MPIX_Win_revoke` waits for that. Links carry the revocation, so it precedes the release of a holder that was told.

**Other ways.** See [Ends travel ahead of the news](../ends-before-news.md).

**Cost.** `MPIX_Win_revoke` waits for one answer from its own engine.

**Tests.** `late/revoked_refill`, `late/revoked_put`, `late/revoked_holder`, `late/revoked_by_owner`, `ServerTest.NothingLandsInARevokedWindow`.
