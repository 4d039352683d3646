# A waiting writer's claim held each reader for 3 s

Found by a tester of the clients (a model).

**How it showed.** In atomic mode a reader was stopped in its lock, and a writer waited. Other reads conflicted with no lock, yet took 3 s each.

**Cause.** An access stopped giving way to a claim only once the bytes had lain free for 0.1 s.

**Fix.** Time in which a holder of the file is known to be stopped counts too. Behind a holder of another job, or one not yet known to be stopped, an access still gives way for up to 3 s: it may be a long, healthy read, and the writer would starve.

**Test.** `clients/readers_behind_claim`.
