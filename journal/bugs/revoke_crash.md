# A revocation was lost if its caller's machine crashed

Found by a tester of recovery (a model).

**How it showed.** `MPIX_Comm_revoke` returned, the machine was killed at once, and ranks that waited for each other hung.

**Cause.** The call only queued a record for the engine. `MPIX_Win_revoke` waited for the engine, but was answered before the news was sent. In a burst, news also waited for the next tick.

**Fix.** Both calls take one path. The engine sends the news on every link of the overlay, outside the tick's allowance, and then answers.

**Other ways.** Waiting for another machine's heartbeat to confirm the news would also cover a cut just before the crash. But the call would then wait out a paused peer, and gain nothing:
nobody has heard from such a machine since before the call, so it might as well have crashed before it. That is the stated limit for a message whose packet is lost.

**A fault of the fix.** A tester (a model) found that a rank with no memory for a communicator's messages could no longer revoke it: the engine's answer lay behind a message that only the revocation would drop.
A communicator is now revoked at its caller first. A window is not, since no thread may get its error before the engine has fenced it.
If the message in the way is another communicator's, the call waits until the engine has taken its record. An error there would make a handler that revokes call itself without end.

**Cost.** A round trip to the rank's own engine in each `MPIX_Comm_revoke`, and a datagram on each link.

**Tests.** `recovery/revoke_crash`, also with `burst`; `messages/revoke_no_mem`.
