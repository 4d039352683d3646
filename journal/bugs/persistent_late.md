# A persistent collective failed although the dead rank had done its part

**Found by** a tester of messages (a model).

**How it showed.** A late rank's first run failed because a quick rank's second had.

**Cause.** All runs shared the word that tells others of a failure.

**Fix.** The word names the run.

**Cost.** Other collectives do not hear of a later run's failure, and wait out their 2 s.

**Tests.** `cases/messages/persistent_late`.
