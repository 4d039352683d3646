# In an ensemble, only the first rank that gave up was heard

**Found by** a tester (a model).

**How it showed.** A receive from a rank that had finalized after an error ended in the first member, and hung in a later one.

**Cause.** All attempts shared one word for giving up. Engines pass a word on once, and to one family of worlds.

**Fix.** The word includes the family's first rank.

**Cost.** None.

**Tests.** `messages/gives_up_again`.
