# After a mass death, one strided put made its target unreachable

**Found by** a tester (a model).

**How it showed.** 118 ranks died, each with a shared lock and an unflushed column in one window of 16 MiB. A survivor's put of every seventh byte then took 15 to 18 s, and a bystander got hundreds of errors.

**Cause.** Every block of the put was looked up in every report's digest, in one step. The engine's heartbeats stop during a long step.

**Fix.** A digest goes through its own blocks or the put's, whichever are fewer. The tester's put then took 0.1 s with no error, in 3 runs of 3.

**Other ways.** Beating on through any step that uses the processor would hide an engine that spins. Slicing writes would touch every hot path. So a hundred dense reports over the same bytes can still make a long step, by reading.

**Cost.** Nothing unless a report is open.

**Test.** `Digests.AWriteCostsNoMoreThanTheReportsOwnBlocks`, which took 27 s without the fix.
