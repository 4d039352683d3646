# A note in an archived member's place ended the run

Found by a tester (a model).

**How it showed.** A done member was moved away during a run, and a file took its place. When the first machine crashed, the run started no more members, and exited with 75.

**Cause.** The new leader lists each done member's folder to see whether its link is missing. Only the start of a run excused `ENOTDIR`.

**Fix.** Every listing of a done member's folder does.

**Cost.** None.

**Test.** `test_a_note_in_a_members_place_does_not_hold_up_the_next_leader`.

A later tester (a model) showed that a note in a failed member's place had every later command refused. That is excused too now (`ensemble/note_for_failed`).
