# A loop of gathers grew the root with the job

**Found by** a tester of scale (a model).

**How it showed.** The root held up to 2 MiB for each rank.

**Cause.** Credit is for each pair, and there was no total.

**Fix.** A collective's send is synchronous once in every 128 MiB ÷ ranks to its peer. Making every direct block synchronous is one line, but costs a round trip for each, in small jobs too.

A loop of `MPI_Send` to one rank can still leave 2 MiB for each sender, which is the promised buffering.

**Cost.** Nothing up to 64 ranks. At 1,024, a round trip for each 128 KiB to a peer. Not timed.

**Tests.** `cases/scale/funnel`.
