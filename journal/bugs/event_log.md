# Event log

Found by a tester of the launcher (a model).

**How it showed.** A stuck `--events` file stopped every rank that printed, and a full one lost records unannounced.

**Cause.** An unchecked write on the launcher's only loop.

**Fix.** A thread writes it from a bounded queue. Lost records are told of once.

**Cost, and what is left.** A stuck file delays the exit by 3 s.

**Tests.** Cases `answers/event_log`.
