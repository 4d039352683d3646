# Restores hung, and pauses went unheard, where only UDP was blocked

**Found by** testers of checkpoints and of grey failures (models).

**How it showed.** Four of five hosts exchanged UDP only with the first. Gossip passed through it, so nobody was silent, but restores never returned.
And while two hosts had TCP and no UDP, `MPIX_Comm_rank_state` showed a stopped rank as live.

**Cause.** A machine counts as live by gossip or by a stream. But [a restore's question](minority-restore.md) needed a direct datagram, and a pause needed gossip.

**Fix.** A machine for which a question has waited 0.5 s is asked on its stream too, and from then on at once, until a datagram of its own answers.
A stream that completes a round trip carries its machine's pauses, if no gossip has come from the other end for 1.1 s.

**Not chosen.** Always asking on streams would connect each registrar to half the job, and would get one of a cut pair expelled though the two had no business with each other.

**Cost.** The first such restore waits 0.5 s, and longer in a job of over 250 machines, where questions are repeated less often. It may open connections, and so may a restore during a cut.

**Tests.** `restores/udp_pairs`, `grey/pause_without_udp` and `Standing.*`.
