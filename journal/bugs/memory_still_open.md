# Three bugs of window memory that are still open

A tester of one machine's memory (a model) wrote a case for each, in `tests/cases/local`. All are expected to fail. No fix was built, for lack of time.

| Case | What happens | Cause | Way to a fix |
|---|---|---|---|
| `file_limit_reuse` | Under `ulimit -f`, shared and dynamic windows end up failing with `MPI_ERR_NO_MEM`, though few are live | Offsets in the arena are never reused, so that a stopped process can hurt nobody | Reuse a block whose free was agreed with no failure or revocation. Only the rank that reserved it may then punch it. Boards need the same |
| `oom_order` | In a job started with `oom_score_adj` at 1000, the engine can be the kernel's first choice | Ranks cannot be put above it, and the window pages that it has touched count as its own | When its score passes its ranks', let it drop those pages from its mappings |
| `store_after_report` | An owner ignores a report and stores into its range. The range keeps flags 0, and a later rollback undoes the store | The library cannot see a plain store | Keep a hash of each reported range across direct epochs. That still misses a store of the same bytes |
